package dev.weir.gateway.store;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The store does not hold what an answer needs, and will not answer from less. */
public final class Unanswerable extends RuntimeException {

  private static final long serialVersionUID = 1L;

  /** Whether asking again can help. */
  public enum Why {
    CATCHING_UP,
    FORGOTTEN
  }

  private final Why why;
  private final transient CompletableFuture<Void> read;

  Unanswerable(Why why, String message) {
    this(why, message, null);
  }

  Unanswerable(Why why, String message, CompletableFuture<Void> read) {
    super(message, null, false, false);
    this.why = why;
    this.read = read;
  }

  public Why why() {
    return why;
  }

  /**
   * Present if what is needed is being read from Kafka. It completes when that is over: with
   * nothing if the question can now be answered, and otherwise with the reason why not.
   */
  public Optional<CompletableFuture<Optional<Unanswerable>>> retryAfter() {
    return Optional.ofNullable(read)
        .map(
            pending ->
                pending.handle((none, failure) -> Optional.ofNullable(failure).map(this::of)));
  }

  private Unanswerable of(Throwable failure) {
    return failure.getCause() instanceof Unanswerable refusal
        ? refusal
        : new Unanswerable(why, "This gateway cannot read old windows from Kafka. Try again soon.");
  }
}
