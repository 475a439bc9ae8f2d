package dev.weir.core.sketch;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;

/**
 * Counts distinct hashes. A few hundred are kept one by one, as hash4j's tokens, and are counted
 * all but exactly. More go into its UltraLogLog.
 */
final class SeenItems {
  private static final int MOST_TOKENS = 448;

  /** The estimator's relative standard error, times the root of the number of registers. */
  private static final double ERROR_FACTOR = 0.783;

  /** The chance that two items have the same token. */
  private static final double COLLISION = 0x1p-26 / 3;

  private int precision = 12;
  private int[] tokens = {};
  private int size;

  /** Null while the tokens fit. */
  private UltraLogLog registers;

  void add(long hash) {
    if (registers == null) {
      addToken(UltraLogLog.computeToken(hash));
    } else {
      registers.add(hash);
    }
  }

  private void addToken(int token) {
    if (registers != null) {
      registers.addToken(token);
      return;
    }
    int at = -Arrays.binarySearch(tokens, 0, size, token) - 1;
    if (at >= 0 && size == MOST_TOKENS) {
      registers().addToken(token);
    } else if (at >= 0) {
      if (size == tokens.length) {
        tokens = Arrays.copyOf(tokens, Math.min(MOST_TOKENS, 2 * size + 2));
      }
      System.arraycopy(tokens, at, tokens, at + 1, size++ - at);
      tokens[at] = token;
    }
  }

  private UltraLogLog registers() {
    if (registers == null) {
      registers = UltraLogLog.create(precision);
      Arrays.stream(tokens, 0, size).forEach(registers::addToken);
      tokens = new int[0];
      size = 0;
    }
    return registers;
  }

  /** Keeps at most 2 to this power registers. It is as if it had never had more. */
  void limitPrecision(int most) {
    if (most < precision) {
      precision = most;
      registers = registers == null ? null : registers.downsize(most);
    }
  }

  void merge(SeenItems other) {
    limitPrecision(other.precision);
    if (other.registers != null) {
      registers().add(other.registers);
    }
    for (int i = 0; i < other.size; i++) {
      addToken(other.tokens[i]);
    }
  }

  boolean isEmpty() {
    return registers == null && size == 0;
  }

  Bound bound(ConfidenceConstants constants) {
    if (registers == null) {
      // Even if no collision is likely, one is possible, so this must not look exact.
      double collisions = constants.poissonLimit(COLLISION * size * size / 2);
      return new Bound(size, size, size + Math.max(collisions, size / 1000.0));
    }
    double estimate = Math.max(MOST_TOKENS + 1, Math.rint(registers.getDistinctCountEstimate()));
    double z = constants.z() * Math.sqrt(constants.factorIfNormal());
    double factor = StrictMath.exp(z * ERROR_FACTOR / Math.sqrt(1 << precision));
    return new Bound(estimate, Math.rint(estimate / factor), Math.floor(estimate * factor));
  }

  long heapBytes() {
    return 48 + (registers == null ? 8L * size : 32 + (1L << precision));
  }

  void write(WireWriter out) {
    out.flag(registers != null);
    if (registers != null) {
      out.bytes(registers.getState());
      return;
    }
    out.number(size);
    for (int i = 0; i < size; i++) {
      out.number((long) tokens[i] - (i == 0 ? Integer.MIN_VALUE : tokens[i - 1]));
    }
  }

  void read(WireReader in) {
    if (in.flag()) {
      registers = UltraLogLog.wrap(in.bytes());
      precision = registers.getP();
      return;
    }
    size = in.count();
    tokens = new int[size];
    for (int i = 0; i < size; i++) {
      tokens[i] = Math.toIntExact(in.number() + (i == 0 ? Integer.MIN_VALUE : tokens[i - 1]));
    }
  }
}
