/** Percentiles and distinct counts: summaries that merge exactly, and their bounds. */
package dev.weir.core.sketch;
