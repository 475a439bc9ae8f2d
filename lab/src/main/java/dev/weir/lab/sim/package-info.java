/** {@code weir simulate}. See docs/simulator.md. */
package dev.weir.lab.sim;
