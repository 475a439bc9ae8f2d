package dev.weir.gateway.health;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.gateway.store.ExpiringResults;
import java.time.Instant;
import java.util.Locale;

/**
 * One thing that whoever is on call should know.
 *
 * @param subject the node, broker, topic or field that it is about; empty if it is the whole job
 * @param detail what was seen, and what it means for results
 * @param advice what to do
 */
public record Trouble(
    Cause cause, Severity severity, String subject, String headline, String detail, String advice) {

  public static Trouble of(ExpiringResults unsaved) {
    return new Trouble(
        Cause.RESULTS,
        Severity.ALARM,
        "unsaved rollups",
        "Results will expire before they are rolled up",
        "No rollup has the windows of %s from %s. Kafka may delete them from %s, and they are then in no total."
            .formatted(
                unsaved.query(),
                Instant.ofEpochMilli(unsaved.fromMs()),
                Instant.ofEpochSecond(unsaved.expiresAtMs() / 1000)),
        "Run a gateway. If one runs, its log says why it cannot save. Nodes keep results meanwhile, on Kafka's disks, unless you or the cluster have limited their retention.");
  }

  /** Which part of the system is at fault. Each cause can explain those after it. */
  public enum Cause {
    KAFKA,
    NODE,
    NO_INPUT,
    BAD_INPUT,
    /** A query leaves out more late or invalid events than the job tolerates. */
    UNUSED_INPUT,
    /** A window had more groups than there was memory for. */
    TOO_MANY_GROUPS,
    /** Weir is sampling, as it is designed to. */
    OVERLOAD,
    /** What clients see: results that are overdue, late, short of input or failing their audit. */
    RESULTS,
    /** A setting that may be a mistake, though it harms no result. */
    SETUP;

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The worst comes first. */
  public enum Severity {
    /** Act now. */
    ALARM,
    /** Results are still good, but something needs to be fixed. */
    WARNING,
    /** Nothing is broken. */
    NOTICE;

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
