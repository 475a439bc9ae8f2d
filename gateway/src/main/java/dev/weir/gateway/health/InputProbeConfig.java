package dev.weir.gateway.health;

/**
 * The input topic that a probe watches.
 *
 * @param byArrival whether the job's windows are by arrival, so that producers may stamp it
 */
public record InputProbeConfig(String topic, boolean byArrival) {}
