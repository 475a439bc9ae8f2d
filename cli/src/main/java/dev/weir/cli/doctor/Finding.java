package dev.weir.cli.doctor;

/**
 * One setting that is worth changing.
 *
 * @param subject the topic or the brokers that have it
 */
public record Finding(Cost cost, String subject, String setting, String why, String fix) {

  /** What it costs to leave the setting as it is, the worst first. */
  public enum Cost {
    /** Weir cannot run. */
    FATAL,
    /** Events or results can be lost. */
    SAFETY,
    /** Results stay right, but a fault makes more of them late. */
    TIME
  }

  public String text() {
    return "%-6s  %s: %s%n        %s%n        Fix: %s".formatted(cost, subject, setting, why, fix);
  }
}
