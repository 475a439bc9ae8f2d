/** The pacing query on Flink, as a baseline. See journal/flink-baseline.md. */
package dev.weir.lab.flink;
