package dev.weir.core.failover;

import java.util.OptionalLong;

/**
 * What {@link Leadership} needs from a log that lets only the last replica to claim it commit.
 *
 * <p>At most one request is outstanding. Any method may throw, and so may a {@link Reply}. The
 * request may then have taken effect or not, and the host tells its replica that it failed.
 */
public interface FencedLog {

  /**
   * The answer to a request. An implementation that blocks returns a reply that is already
   * complete.
   */
  interface Reply {
    /** Empty until the answer has come. */
    OptionalLong value();

    static Reply of(long value) {
      return () -> OptionalLong.of(value);
    }
  }

  /** The time by the log's clock, as well as this node knows it. */
  long nowMs();

  /**
   * False once it has dropped the last claim of its own accord. It does so when another broker
   * comes to lead its topics, since a new claim is quicker than an old client's timeouts, and when
   * a copy of a commit or an abort may still be on its way.
   */
  boolean holdsClaim();

  /** It fails rather than ask again for an unmarked result's commit after its deadline. */
  Reply commit();

  /**
   * After a commit, writes the {@linkplain AwaitedReceipts receipt} of a result that is not marked
   * late. If that is not readable within a moment, later polls write it.
   */
  default void confirm() {}

  Reply abort();

  /** Forgets the claim and any open transaction. The next request must be a new claim. */
  void resign();
}
