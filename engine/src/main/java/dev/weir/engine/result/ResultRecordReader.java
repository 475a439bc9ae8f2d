package dev.weir.engine.result;

import dev.weir.core.estimate.Bound;
import dev.weir.core.merge.Result.Basis;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Reads rows in place, and the {@code window} records among them. Members may come in any order, so
 * a row's values are held by the places of their names in the lists that it was given. It passes
 * over other names and kinds. One thread owns an instance.
 */
public final class ResultRecordReader {

  /**
   * Takes what a record holds. During a call about a row, the reader's getters describe that row.
   */
  public interface Handler {

    /** A row, with what lies between its window's cuts. */
    void row(String query);

    /**
     * Beside an unsound cut this comes first: the same row, with bounds that allow for the doubt.
     */
    default void widenedRow(String query) {}

    default void window(ShardWindowRecord window) throws IOException {}
  }

  /** In place of a window's start or a shard that a row does not name. */
  static final int ABSENT = Integer.MIN_VALUE;

  private static final byte[] WINDOW_START = JsonRecordScanner.name("window_start");
  private static final byte[] WINDOW_END = JsonRecordScanner.name("window_end");
  private static final byte[] SHARD = JsonRecordScanner.name("shard");
  private static final byte[] LATE = JsonRecordScanner.name("late");
  private static final byte[] KIND = JsonRecordScanner.name("kind");
  private static final byte[] QUERY = JsonRecordScanner.name("query");
  private static final byte[] GROUP = JsonRecordScanner.name("group");
  private static final byte[] MEASURES = JsonRecordScanner.name("measures");
  private static final byte[] REASONS = JsonRecordScanner.name("reasons");
  private static final byte[] BASIS = JsonRecordScanner.name("basis");
  private static final byte[] UNCERTAIN = JsonRecordScanner.name("uncertain");
  private static final byte[] AS_CUT = JsonRecordScanner.name("as_cut");
  private static final byte[] ESTIMATE = JsonRecordScanner.name("estimate");
  private static final byte[] LOW = JsonRecordScanner.name("low");
  private static final byte[] HIGH = JsonRecordScanner.name("high");
  private static final byte[] STD_ERROR = JsonRecordScanner.name("std_error");
  private static final byte[] REPLICATES = JsonRecordScanner.name("replicates");

  private final JsonRecordScanner in = new JsonRecordScanner();
  private final byte[][] fieldNames;
  private final byte[][] measureNames;

  // The row in hand.
  private final String[] fields;
  private final double[] estimates;
  private final double[] lows;
  private final double[] highs;
  private final double[] standardErrors;
  private final double[] replicates;
  private final List<String> reasons = new ArrayList<>();
  private Basis basis;
  private boolean isUncertain;
  private long startMs;
  private long endMs;
  private int shard;
  private boolean isLate;

  // Null unless it is to read the names that it was not given.
  private BiConsumer<String, ResultRow.GroupValue> otherFields;
  private BiConsumer<String, Bound> otherMeasures;

  public ResultRecordReader(List<String> groupFields, List<String> measures) {
    fieldNames = groupFields.stream().map(JsonRecordScanner::name).toArray(byte[][]::new);
    measureNames = measures.stream().map(JsonRecordScanner::name).toArray(byte[][]::new);
    fields = new String[groupFields.size()];
    int places = measures.size() + 1; // The last is for a measure of any other name.
    estimates = new double[places];
    lows = new double[places];
    highs = new double[places];
    standardErrors = new double[places];
    replicates = new double[places];
  }

  void collectOtherNames(
      BiConsumer<String, ResultRow.GroupValue> ofGroup, BiConsumer<String, Bound> ofMeasures) {
    otherFields = ofGroup;
    otherMeasures = ofMeasures;
  }

  /** The row in hand, given what was collected of it. */
  ResultRow row(String query, Map<String, ResultRow.GroupValue> group, Map<String, Bound> bounds) {
    return new ResultRow(
        query, startMs, endMs, shard, isLate, group, bounds, List.copyOf(reasons), isUncertain);
  }

  /**
   * Reads one record.
   *
   * @throws IOException if it is junk
   */
  public void read(byte[] buffer, int start, int length, Handler handler) throws IOException {
    Arrays.fill(fields, null);
    Arrays.fill(estimates, Double.NaN);
    Arrays.fill(lows, 0);
    Arrays.fill(highs, Double.POSITIVE_INFINITY);
    Arrays.fill(standardErrors, Double.NaN);
    Arrays.fill(replicates, Double.NaN);
    reasons.clear();
    basis = null;
    isUncertain = false;
    startMs = ABSENT;
    shard = ABSENT;
    try {
      readMembers(buffer, start, length, handler);
    } catch (UncheckedIOException | NumberFormatException e) {
      throw JsonRecordScanner.malformed();
    }
  }

  /** A record's query, if it is a row that is not exact between its cuts. Junk is none. */
  public Optional<String> queryOfEstimatedRow(byte[] record) {
    String[] estimated = {null};
    try {
      if (record != null) {
        read(
            record,
            0,
            record.length,
            query -> estimated[0] = basis == null || !basis.isSettled() ? query : null);
      }
      return Optional.ofNullable(estimated[0]);
    } catch (IOException junk) {
      return Optional.empty();
    }
  }

  private void readMembers(byte[] buffer, int start, int length, Handler handler)
      throws IOException {
    String kind = null;
    String query = null;
    in.open(buffer, start, length);
    while (in.nextField()) {
      if (in.nameIs(KIND)) {
        kind = in.text();
      } else if (in.nameIs(QUERY)) {
        query = in.text();
      } else if (in.nameIs(GROUP)) {
        readGroup();
      } else if (in.nameIs(MEASURES)) {
        readMeasures();
      } else if (in.nameIs(BASIS)) {
        basis = basisNamed(in.text());
      } else if (in.nameIs(UNCERTAIN)) {
        isUncertain = "true".equals(in.text());
      } else if (in.nameIs(REASONS)) {
        readReasons();
      } else if (in.nameIs(AS_CUT) && query != null && "row".equals(kind)) {
        // It is the last member, and a whole row, which this loop goes on to read.
        handler.widenedRow(query);
        isUncertain = false;
        reasons.clear();
      } else if (otherFields != null) {
        readHeading();
      } else {
        in.skipValue();
      }
    }
    if (query != null && "row".equals(kind)) {
      handler.row(query);
    } else if (query != null && ShardWindowRecord.kindOf(query).equals(kind)) {
      handler.window(
          ShardWindowRecord.bind(Arrays.copyOfRange(buffer, start, start + length))
              .orElseThrow(JsonRecordScanner::malformed));
    }
  }

  private void readHeading() throws IOException {
    if (in.nameIs(WINDOW_START)) {
      startMs = (long) in.number(ABSENT);
    } else if (in.nameIs(WINDOW_END)) {
      endMs = (long) in.number(0);
    } else if (in.nameIs(SHARD)) {
      shard = (int) in.number(ABSENT);
    } else if (in.nameIs(LATE)) {
      isLate = "true".equals(in.text());
    } else {
      in.skipValue();
    }
  }

  private static Basis basisNamed(String name) {
    return switch (String.valueOf(name)) {
      case "exact" -> Basis.EXACT;
      case "sketched" -> Basis.SKETCHED;
      case "sampled" -> Basis.SAMPLED;
      case "extrapolated" -> Basis.EXTRAPOLATED;
      default -> null;
    };
  }

  private void readGroup() throws IOException {
    while (in.nextField()) {
      int field = in.nameAmong(fieldNames);
      if (field >= 0) {
        fields[field] = in.text();
      } else if (otherFields != null) {
        boolean isNumber = in.isAtNumber();
        otherFields.accept(
            in.name(), new ResultRow.GroupValue(String.valueOf(in.text()), isNumber));
      } else {
        in.skipValue();
      }
    }
  }

  private void readMeasures() throws IOException {
    while (in.nextField()) {
      int measure = in.nameAmong(measureNames);
      if (measure >= 0) {
        readBound(measure);
      } else if (otherMeasures != null) {
        String name = in.name();
        int spare = measureNames.length;
        readBound(spare);
        double high = Double.isNaN(lows[spare]) ? Double.NaN : highs[spare];
        otherMeasures.accept(name, new Bound(estimates[spare], lows[spare], high));
      } else {
        in.skipValue();
      }
    }
  }

  private void readBound(int measure) throws IOException {
    double estimate = Double.NaN;
    double low = Double.NaN;
    double high = Double.POSITIVE_INFINITY;
    while (in.nextField()) {
      if (in.nameIs(ESTIMATE)) {
        estimate = in.number(estimate);
      } else if (in.nameIs(LOW)) {
        low = in.number(low);
      } else if (in.nameIs(HIGH)) {
        high = in.number(high);
      } else if (in.nameIs(STD_ERROR)) {
        double error = in.number(Double.NaN);
        standardErrors[measure] = error >= 0 && Double.isFinite(error) ? error : Double.NaN;
      } else if (in.nameIs(REPLICATES)) {
        replicates[measure] = in.number(Double.NaN);
      } else {
        in.skipValue();
      }
    }
    boolean isOrdered = Double.isFinite(low) && low <= high && !Double.isInfinite(estimate);
    boolean isNull = Double.isNaN(estimate) && Double.isNaN(low);
    if (!isOrdered && !isNull) {
      throw JsonRecordScanner.malformed();
    }
    estimates[measure] = estimate;
    lows[measure] = low;
    highs[measure] = high;
  }

  private void readReasons() throws IOException {
    while (in.nextElement()) {
      reasons.add(String.valueOf(in.text()));
    }
  }

  /** A group field's text, or its number as it is written; null for null. */
  public String groupValue(int field) {
    return fields[field];
  }

  /** NaN for null. */
  public double estimate(int measure) {
    return estimates[measure];
  }

  /** NaN for null, and 0 if the row leaves the measure out. */
  public double low(int measure) {
    return lows[measure];
  }

  /** Infinite for null. */
  public double high(int measure) {
    return highs[measure];
  }

  /** NaN if it has none. */
  public double standardError(int measure) {
    return standardErrors[measure];
  }

  /** NaN if it has none. */
  public double replicates(int measure) {
    return replicates[measure];
  }

  /** Null if it names none that is known. */
  public Basis basis() {
    return basis;
  }

  public boolean isUncertain() {
    return isUncertain;
  }

  /** The list is reused for the next row. */
  public List<String> reasons() {
    return reasons;
  }
}
