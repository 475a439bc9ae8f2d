package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

/**
 * Says whether this process should peek with vector instructions. Both ways find the same values,
 * so the answer may change at any time.
 *
 * <p>Until the optimising compiler has compiled it, the Vector API takes a thousand times as long
 * as it does afterwards. So no event waits for it: it is {@linkplain #practise practised} on
 * made-up bytes, and used only while it is seen to be fast. See journal/peek.md.
 */
public final class VectorApiSwitch {

  private static final int FEWEST_LANES = 32;
  private static final int SCANS_AT_A_TIME = 32;

  /**
   * A scan is fast if it takes less than this. A compiled one takes about 50 ns, and any other
   * takes tens of microseconds.
   */
  private static final long FAST_NS = 400;

  private static final long SLOW_NS = 10_000;

  /** A single slow scan may only mean that the thread was descheduled. */
  private static final int SLOW_SCANS_IN_A_ROW = 3;

  private static final int SCANS_BETWEEN_TIMINGS = 128;

  private static final byte[] SAMPLE =
      "%100s\"name\"%100s\\u%300s".formatted("", "", "").getBytes(US_ASCII);

  private static volatile boolean fast;

  private VectorApiSwitch() {}

  /** Whether the JVM has the module, and the processor has wide enough vectors. */
  public static boolean areAvailable() {
    try {
      return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && VectorScan.LANES >= FEWEST_LANES;
    } catch (LinkageError changed) {
      return false;
    }
  }

  public static boolean areFast() {
    return fast;
  }

  /**
   * Runs a few scans, which take some milliseconds while they are slow. They leave the loop in
   * every way that an event can, so that no event makes the compiler start again. Vectors must be
   * {@linkplain #areAvailable available}.
   */
  public static void practise() {
    int end = SAMPLE.length - VectorScan.LANES - 1;
    int calls = 0;
    long startNs = System.nanoTime();
    for (int scan = 0; scan < SCANS_AT_A_TIME; scan++) {
      int from = scan == 0 ? end : Long.BYTES + scan;
      do {
        from = VectorScan.next(SAMPLE, from, end, "name".length(), (byte) 'e') + 1;
        calls++;
      } while (from <= end);
    }
    fast = System.nanoTime() - startNs < FAST_NS * calls;
  }

  /** Times some of one thread's scans, in case the JVM throws the compiled code away. */
  static final class Watch {
    private int untilTiming;
    private int slowScans;

    int next(byte[] buffer, int from, int end, int length, byte lastLetter) {
      if (--untilTiming > 0) {
        return VectorScan.next(buffer, from, end, length, lastLetter);
      }
      long startNs = System.nanoTime();
      int found = VectorScan.next(buffer, from, end, length, lastLetter);
      long allowedNs = SLOW_NS + Math.max(0, found - from); // An event may be a megabyte long.
      slowScans = System.nanoTime() - startNs > allowedNs ? slowScans + 1 : 0;
      // The interval varies, so that it does not always time the same kind of call.
      untilTiming = SCANS_BETWEEN_TIMINGS + (found & 1);
      if (slowScans >= SLOW_SCANS_IN_A_ROW) {
        slowScans = 0;
        fast = false;
      }
      return found;
    }
  }
}
