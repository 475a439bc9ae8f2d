/** Compares published results with the exact answers. It does no I/O. */
package dev.weir.tools.verify.audit;
