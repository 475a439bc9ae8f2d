package dev.weir.gateway.store;

/** A query's results from a window on, which no rollup has, and when Kafka may delete the first. */
public record ExpiringResults(String query, long fromMs, long expiresAtMs) {}
