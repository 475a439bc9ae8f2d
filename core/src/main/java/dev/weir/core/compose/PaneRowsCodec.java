package dev.weir.core.compose;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.SketchBytes;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/** Writes a pane's rows from columns, and reads them into columns. */
final class PaneRowsCodec {

  /** Each is written as its place in the list. */
  private static final List<Result.Basis> BASES =
      List.of(
          Result.Basis.EXACT,
          Result.Basis.SAMPLED,
          Result.Basis.EXTRAPOLATED,
          Result.Basis.SKETCHED);

  // The ways in which a bound is written.
  private static final int WHOLE_NUMBER = 0;
  private static final int IN_FULL = 1;
  private static final int WITH_SKETCH = 2;

  // The name that was last read.
  private byte[] name = new byte[64];
  private int nameLength;

  private PaneRowsCodec() {}

  static void write(List<Result.Row> given, WireWriter out) {
    ResultRows rows = columnsOf(given);
    int[] reasons =
        rows.distinctFlags().stream().mapToInt(each -> PaneResult.bitsOf(each.reasons())).toArray();
    out.number(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      writeName(rows.names(), row, out);
      out.number(rows.measures());
      for (int measure = 0; measure < rows.measures(); measure++) {
        writeBound(rows, row, measure, out);
      }
      out.number(BASES.indexOf(rows.flags(row).basis())).number(reasons[rows.flagCode(row)]);
    }
  }

  static ResultRows columnsOf(List<Result.Row> rows) {
    return ResultRows.of(rows.isEmpty() ? 0 : rows.get(0).measures().size(), rows);
  }

  private static void writeName(GroupNames names, int row, WireWriter out) {
    byte[] buffer = names.buffer();
    int values = 0;
    for (int at = names.start(row); at < names.start(row + 1); at++) {
      values += endsValue(buffer[at]) ? 1 : 0;
    }
    out.number(values);
    for (int from = names.start(row), at = from; at < names.start(row + 1); at++) {
      if (endsValue(buffer[at])) {
        out.flag(buffer[at] == GroupNames.END);
        if (buffer[at] == GroupNames.END) {
          out.bytes(buffer, from, at - from);
        }
        from = at + 1;
      }
    }
  }

  static boolean endsValue(byte ofName) {
    return ofName == GroupNames.END || ofName == GroupNames.NULL;
  }

  /** Whether a measure of a row is just one number, or surely null. */
  static boolean isPoint(ResultRows rows, int row, int measure) {
    if (rows.hasSketches(measure)) {
      return false;
    }
    double estimate = rows.estimate(row, measure);
    return rows.isExact(measure)
        || (Double.compare(estimate, rows.low(row, measure)) == 0
            && Double.compare(estimate, rows.high(row, measure)) == 0);
  }

  private static void writeBound(ResultRows rows, int row, int measure, WireWriter out) {
    double estimate = rows.estimate(row, measure);
    long whole = (long) estimate;
    if (Double.compare(estimate, (double) whole) == 0
        && isPoint(rows, row, measure)
        && Double.isNaN(rows.standardError(row, measure))) {
      out.number(WHOLE_NUMBER).number(whole);
    } else {
      SketchBytes sketch = rows.sketch(row, measure);
      out.number(sketch == null ? IN_FULL : WITH_SKETCH)
          .real(estimate)
          .real(rows.low(row, measure));
      out.real(rows.high(row, measure)).real(rows.standardError(row, measure));
      if (sketch != null) {
        out.bytes(sketch.bytes());
      }
    }
  }

  static List<Result.Row> read(WireReader in) {
    int count = in.count();
    return count == 0 ? List.of() : new PaneRowsCodec().readRows(count, in);
  }

  private ResultRows readRows(int count, WireReader in) {
    readName(in);
    int measures = in.count();
    require((long) measures * count <= in.remaining());
    ResultRows rows = new ResultRows(measures, count);
    double[] wholes = new double[measures];
    Bound[] others = new Bound[measures];
    int basis = -1;
    int reasons = 0;
    int flagCode = 0;
    for (int row = 0; row < count; row++) {
      if (row > 0) {
        readName(in);
        require(in.count() == measures);
      }
      for (int m = 0; m < measures; m++) {
        long form = in.number();
        boolean isWhole = form == WHOLE_NUMBER;
        wholes[m] = isWhole ? (double) in.number() : 0;
        others[m] = isWhole ? null : new Bound(in.real(), in.real(), in.real(), in.real());
        if (form == WITH_SKETCH) {
          others[m] = others[m].withSketch(new SketchBytes(in.bytes()));
        }
      }
      int nextBasis = in.integer();
      int nextReasons = in.integer();
      if (row == 0 || nextBasis != basis || nextReasons != reasons) {
        basis = nextBasis;
        reasons = nextReasons;
        flagCode =
            rows.codeOf(new ResultRows.Flags(BASES.get(basis), PaneResult.reasonsIn(reasons)));
      }
      rows.append(name, 0, nameLength, flagCode);
      for (int m = 0; m < measures; m++) {
        if (others[m] == null) {
          rows.setExact(row, m, wholes[m]);
        } else {
          rows.setBound(row, m, others[m]);
        }
      }
    }
    return rows;
  }

  private static void require(boolean isWellFormed) {
    if (!isWellFormed) {
      throw new IllegalArgumentException("The rows are not of one query");
    }
  }

  private void readName(WireReader in) {
    nameLength = 0;
    for (int left = in.count(); left > 0; left--) {
      boolean isPresent = in.flag();
      int length = isPresent ? in.count() : 0;
      if (nameLength + length >= name.length) {
        name = Arrays.copyOf(name, 2 * (nameLength + length));
      }
      System.arraycopy(in.bytes(length), 0, name, nameLength, length);
      nameLength += length;
      name[nameLength++] = isPresent ? GroupNames.END : GroupNames.NULL;
    }
  }
}
