/** Notices that the input has lost its tail, even if every node that had read it died as well. */
package dev.weir.engine.loss;
