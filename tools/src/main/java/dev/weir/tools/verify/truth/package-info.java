/** Computes the exact answers, sharing no sampling or merging code with the engine. */
package dev.weir.tools.verify.truth;
