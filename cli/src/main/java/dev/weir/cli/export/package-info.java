/** {@code weir export}: results as flat rows with keys, for a database. */
package dev.weir.cli.export;
