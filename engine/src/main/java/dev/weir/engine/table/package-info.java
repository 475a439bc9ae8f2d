/**
 * Lookup tables that follow a topic. One node copies the topic's changes into a history of Weir's
 * own, and every reader, recount and replay takes its rows from that.
 */
package dev.weir.engine.table;
