/** The commands that load, check and measure Weir from the outside. See docs/lab.md. */
package dev.weir.lab;
