package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.function.IntSupplier;

/**
 * Says whether this process should use one of its loops of vector instructions. The code without
 * them finds the same values, so the answer may change at any time.
 *
 * <p>Until the optimising compiler has compiled it, the Vector API takes a thousand times as long
 * as it does afterwards. So no event waits for it: a loop is {@linkplain #practise practised} on
 * made-up bytes, and used only while it is seen to be fast. That also keeps it off a processor or a
 * JDK that only imitates one of its instructions. See journal/peek.md.
 */
public final class VectorLoop {
  private static final int RUNS_AT_A_TIME = 32;

  /**
   * A run over the sample is fast if it takes less than this. A compiled one takes 50 to 100 ns,
   * and any other takes tens of microseconds.
   */
  private static final long FAST_NS = 400;

  private static final long SLOW_NS = 10_000;

  /** A single slow run may only mean that the thread was descheduled. */
  private static final int SLOW_RUNS_IN_A_ROW = 3;

  private static final int RUNS_BETWEEN_TIMINGS = 128;

  private static final int SAMPLE_BYTES = 448;
  private static final byte[] SAMPLE =
      ("\"key\":12,".repeat(11) + "\"name\"" + "\"a\":[\"text\"],".repeat(8) + "\\u")
          .concat("\"key\":\"value\",".repeat(30))
          .getBytes(US_ASCII);

  public static final VectorLoop PEEK = new VectorLoop("Peeks", 17, VectorLoop::peekAtSample);
  public static final VectorLoop VALIDATION = new VectorLoop("Decodes", 21, new SampleValidation());
  public static final List<VectorLoop> ALL = List.of(VALIDATION, PEEK);

  private final String users;
  private final int oldestJdk;

  /** Runs the loop some times, and says how many. */
  private final IntSupplier practice;

  private volatile boolean fast;

  private VectorLoop(String users, int oldestJdk, IntSupplier practice) {
    this.users = users;
    this.oldestJdk = oldestJdk;
    this.practice = practice;
  }

  /** Whether the JVM has the module, and the processor has vectors of a useful width. */
  public static boolean areAvailable() {
    try {
      return ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
          && (VectorOperations.LANES == 32 || VectorOperations.LANES == 64);
    } catch (LinkageError changed) {
      return false;
    }
  }

  public boolean mayBecomeFast() {
    return Runtime.version().feature() >= oldestJdk && areAvailable();
  }

  public boolean isFast() {
    return fast;
  }

  /** Makes a few runs, which take some milliseconds while they are slow. It must be available. */
  public synchronized void practise() {
    long startNs = System.nanoTime();
    int runs = practice.getAsInt();
    fast = System.nanoTime() - startNs < FAST_NS * runs;
  }

  @Override
  public String toString() {
    return users;
  }

  /** Leaves the loop in every way that an event can, so that none makes the compiler start again. */
  private static int peekAtSample() {
    int calls = 0;
    for (int scan = 0; scan < RUNS_AT_A_TIME; scan++) {
      int from = scan == 0 ? SAMPLE_BYTES : Long.BYTES + scan;
      do {
        from = VectorScan.next(SAMPLE, from, SAMPLE_BYTES, "name".length(), (byte) 'e') + 1;
        calls++;
      } while (from <= SAMPLE_BYTES);
    }
    return calls;
  }

  private static final class SampleValidation implements IntSupplier {
    private final NameFilter names = new NameFilter(List.of("name"));
    private final BytePlanes bytes = new BytePlanes();
    private final TokenPlanes tokens = new TokenPlanes();

    @Override
    public int getAsInt() {
      for (int run = 0; run < RUNS_AT_A_TIME; run++) {
        bytes.fill(SAMPLE, run, run == 0 ? 1 : SAMPLE_BYTES, names);
        tokens.fill(bytes.words, bytes.rows);
      }
      return RUNS_AT_A_TIME;
    }
  }

  /** Times some of one thread's runs, in case the JVM throws the compiled code away. */
  final class Watch {
    private int untilTiming;
    private int slowRuns;
    private long startNs;

    /** Whether the run that follows is timed, and so must be ended. */
    boolean begin() {
      if (--untilTiming > 0) {
        return false;
      }
      startNs = System.nanoTime();
      return true;
    }

    void end(int bytes) {
      long allowedNs = SLOW_NS + Math.max(0, bytes); // An event may be a megabyte long.
      slowRuns = System.nanoTime() - startNs > allowedNs ? slowRuns + 1 : 0;
      // The interval varies, so that it does not always time the same kind of call.
      untilTiming = RUNS_BETWEEN_TIMINGS + (bytes & 1);
      if (slowRuns >= SLOW_RUNS_IN_A_ROW) {
        slowRuns = 0;
        fast = false;
      }
    }
  }
}
