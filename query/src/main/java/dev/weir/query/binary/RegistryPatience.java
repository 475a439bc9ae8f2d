package dev.weir.query.binary;

import dev.weir.core.job.Decoder;
import java.util.concurrent.TimeUnit;

/** How long a process waits for a silent registry, about an id of which it has no copy. */
public enum RegistryPatience {
  ENDLESS(Long.MAX_VALUE),

  /**
   * A node's, for an address that the job no longer names. The id then counts as one with no
   * schema, so its windows are corrected if the registry gives one after all.
   */
  OF_NODE(TimeUnit.MINUTES.toNanos(10)),

  /** The schema then counts as unreadable. Only for a command that refuses to answer after that. */
  OF_COMMAND(TimeUnit.MILLISECONDS.toNanos(Decoder.SCHEMA_LAG_MS));

  final long nanos;

  RegistryPatience(long nanos) {
    this.nanos = nanos;
  }
}
