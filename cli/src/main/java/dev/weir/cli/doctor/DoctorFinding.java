package dev.weir.cli.doctor;

import dev.weir.gateway.health.Trouble;

/**
 * One setting that is worth changing, a limit, or an outage.
 *
 * @param subject the topic or the brokers that have it
 */
public record DoctorFinding(Cost cost, String subject, String setting, String why, String fix) {

  /** What it costs to leave the setting as it is, the worst first. */
  public enum Cost {
    /** A broker is down now. No setting mends that. */
    OUTAGE,
    /** Weir cannot run. */
    FATAL,
    /** Events or results can be lost. */
    SAFETY,
    /** Results stay right, but a fault makes more of them late. */
    TIME,
    /** A limit of the cluster's, which Weir works within. */
    LIMIT
  }

  public static DoctorFinding of(Trouble outage) {
    return new DoctorFinding(
        Cost.OUTAGE, "cluster", outage.headline(), outage.detail(), outage.advice());
  }

  public String text() {
    return "%-6s  %s: %s%n        %s%n        Fix: %s".formatted(cost, subject, setting, why, fix);
  }
}
