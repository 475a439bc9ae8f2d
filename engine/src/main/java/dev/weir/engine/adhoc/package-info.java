/** Reads a past range for {@code weir query}. It needs no node, and writes nothing to Kafka. */
package dev.weir.engine.adhoc;
