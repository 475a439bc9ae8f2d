/**
 * Ad traffic as a pure function of a seed: no cluster, threads or wall clock. The generator plays
 * it in real time and the simulator in virtual time.
 */
package dev.weir.tools.traffic;
