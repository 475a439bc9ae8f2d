/** {@code weir simulate}. See docs/internals/testing.md. */
package dev.weir.lab.sim;
