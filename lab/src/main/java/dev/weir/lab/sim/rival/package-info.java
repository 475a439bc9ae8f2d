/** Controllers and allocations that lost a comparison, kept so that it can be made again. */
package dev.weir.lab.sim.rival;
