package dev.weir.gateway.health;

import java.util.List;
import java.util.Map;

/**
 * All that {@link TroubleDetector} goes by.
 *
 * @param firstWindowMs the start of the first window of the job as it is now
 * @param current whether the observer has been able to read the job's topics lately
 * @param windows the recent ones of the job's most frequent query, oldest first
 * @param ownEndsMs for each query that is composed or has low priority, the end of its latest
 *     window if it has one
 * @param deadLetters the most recent first
 * @param unused by query
 */
public record HealthEvidence(
    long nowMs,
    long firstWindowMs,
    boolean current,
    KafkaHealthReport kafka,
    List<SilentSource> silentSources,
    List<ClusterState.Member> nodes,
    List<WindowHealth> windows,
    Map<String, Long> ownEndsMs,
    List<RecentMessagesByKind.Entry<DeadLetter>> deadLetters,
    Map<String, RecentUnusedEvents> unused,
    boolean auditAlarm) {}
