/** {@code weir demo}: a broker, nodes and a load on this machine. */
package dev.weir.cli.demo;
