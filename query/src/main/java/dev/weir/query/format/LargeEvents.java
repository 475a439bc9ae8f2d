package dev.weir.query.format;

import java.util.function.Supplier;

/**
 * Lets a process work on one large event at a time. Decoding and computing copy its texts several
 * times over, and the heap has no room for every thread to do that at once.
 */
public final class LargeEvents {

  private static final int MOST_USUAL_BYTES = 1 << 20;
  private static final Object TURN = new Object();

  private LargeEvents() {}

  public static boolean isLarge(int bytes) {
    return bytes > MOST_USUAL_BYTES;
  }

  /** The work must wait for nothing, and keep no copy that it can let go of. */
  public static String inTurn(Supplier<String> work) {
    synchronized (TURN) {
      return work.get();
    }
  }
}
