/** The baseline: uniform load shedding on a stock consumer. */
package dev.weir.lab.bench.uniform;
