/** The composers of results and of recounts, on Kafka. Their logic is in {@code core.compose}. */
package dev.weir.engine.compose;
