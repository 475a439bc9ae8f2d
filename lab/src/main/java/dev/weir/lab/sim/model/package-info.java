/**
 * The traffic model's events in eight bytes each, with the blocks and the decoder through which the
 * real sampling code reads them, and the truth about them.
 */
package dev.weir.lab.sim.model;
