package dev.weir.gateway.row;

import java.util.Optional;
import java.util.function.Supplier;

/**
 * Thrown when the store lacks data that an answer needs, since it never answers from part of the
 * data.
 */
public final class UnanswerableException extends RuntimeException {

  private static final long serialVersionUID = 1L;

  /**
   * How often a question may read old rows. Its range may move on meanwhile, each end may need a
   * rollup and rows, and each query and version reads its own.
   */
  private static final int MOST_READS = 16;

  /** Whether asking again can help. */
  public enum Why {
    CATCHING_UP,
    FORGOTTEN,
    TOO_LARGE
  }

  private final Why why;
  private final transient Runnable read;

  public UnanswerableException(Why why, String message) {
    this(why, message, null);
  }

  public UnanswerableException(Why why, String message, Runnable read) {
    super(message, null, false, false);
    this.why = why;
    this.read = read;
  }

  public Why why() {
    return why;
  }

  /** Whether what is needed can be read from Kafka again. */
  public boolean needsRead() {
    return read != null;
  }

  /**
   * Reads what is needed, which may take seconds, on the calling thread.
   *
   * @return nothing if the question is now worth asking again, and otherwise the reason why not
   */
  public Optional<UnanswerableException> read() {
    if (read == null) {
      return Optional.of(this);
    }
    try {
      read.run();
      return Optional.empty();
    } catch (UnanswerableException refusal) {
      return Optional.of(refusal);
    }
  }

  /** Answers a question, and reads what it needs on the calling thread, or throws why it cannot. */
  public static <T> T afterReads(Supplier<T> question) {
    for (int reads = 0; ; reads++) {
      try {
        return question.get();
      } catch (UnanswerableException notYet) {
        Optional<UnanswerableException> failure =
            reads < MOST_READS ? notYet.read() : Optional.of(notYet);
        if (failure.isPresent()) {
          throw failure.get();
        }
      }
    }
  }
}
