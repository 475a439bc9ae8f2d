/** The commands that load, check and measure Weir from the outside. See docs/how-to/verify.md. */
package dev.weir.lab;
