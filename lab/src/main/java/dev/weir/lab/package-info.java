/** The commands that load, check and measure Weir from the outside. See docs/verifying.md. */
package dev.weir.lab;
