/** The {@code weir} command, with one class for each subcommand. */
package dev.weir.cli;
