/** Totals by step of time, as {@code weir export --step} keeps them up to date in a table. */
package dev.weir.gateway.step;
