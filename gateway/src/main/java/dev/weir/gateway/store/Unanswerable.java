package dev.weir.gateway.store;

/** The store does not hold what an answer needs, and will not answer from less. */
public final class Unanswerable extends RuntimeException {

  private static final long serialVersionUID = 1L;

  /** Whether asking again can help. */
  public enum Why {
    CATCHING_UP,
    FORGOTTEN
  }

  private final Why why;

  Unanswerable(Why why, String message) {
    super(message, null, false, false);
    this.why = why;
  }

  public Why why() {
    return why;
  }
}
