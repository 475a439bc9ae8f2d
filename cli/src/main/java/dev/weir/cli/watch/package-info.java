/** What {@code weir tail} and {@code weir status} read and print. */
package dev.weir.cli.watch;
