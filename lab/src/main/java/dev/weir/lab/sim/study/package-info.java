/** Experiments on the real sampling and control code. Each prints a table and says if it passed. */
package dev.weir.lab.sim.study;
