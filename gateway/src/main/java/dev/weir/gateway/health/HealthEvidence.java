package dev.weir.gateway.health;

import java.util.List;

/**
 * All that {@link TroubleDetector} goes by.
 *
 * @param firstWindowMs the start of the job's first window
 * @param current whether the observer has been able to read the job's topics lately
 * @param windows the recent ones, oldest first
 * @param deadLetters the most recent first
 */
public record HealthEvidence(
    long nowMs,
    long firstWindowMs,
    boolean current,
    KafkaState kafka,
    List<ClusterState.Member> nodes,
    List<WindowHealth> windows,
    List<DistinctMessageLog.Entry<DeadLetter>> deadLetters,
    boolean auditAlarm) {}
