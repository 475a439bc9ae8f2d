/**
 * Reads the records of the results, recounts and corrections topics, for nodes, gateways and
 * commands alike. {@code weir verify} has its own parser, so that it shares no mistake.
 */
package dev.weir.engine.result;
