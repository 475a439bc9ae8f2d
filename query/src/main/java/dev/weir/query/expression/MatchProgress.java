package dev.weir.query.expression;

/**
 * Lets a thread show that it is not stuck while it matches patterns, which can take minutes for one
 * event.
 */
public final class MatchProgress {

  static final int CHARACTERS_BETWEEN_NOTES = 1 << 12;

  private static final ThreadLocal<Runnable> LISTENER = ThreadLocal.withInitial(() -> () -> {});

  private MatchProgress() {}

  /** Sets what the calling thread runs, again and again, as it works through a long text. */
  public static void reportTo(Runnable listener) {
    LISTENER.set(listener);
  }

  static void note() {
    LISTENER.get().run();
  }

  /** For a text that is about to be read a few times at most. */
  static String noted(String text) {
    if (text.length() >= CHARACTERS_BETWEEN_NOTES) {
      note();
    }
    return text;
  }
}
