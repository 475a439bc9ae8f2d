/**
 * Mergers on Kafka Streams, and the comparison with the fencing standby that Weir uses instead. The
 * figures are in journal/merger.md.
 */
package dev.weir.lab.alternatives.merger;
