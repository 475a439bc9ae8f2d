/** Shows the answer of {@code weir query}: as CSV, and on a terminal as it narrows. */
package dev.weir.cli.adhoc;
