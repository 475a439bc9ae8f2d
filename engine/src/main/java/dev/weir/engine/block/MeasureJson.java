package dev.weir.engine.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.produce.RowText;
import dev.weir.kafka.produce.RowText.Passage;
import dev.weir.kafka.produce.RowText.Phrase;
import java.util.ArrayList;
import java.util.List;

/** Writes some members of one measure for a {@link RowJson}, and leaves its object open. */
abstract sealed class MeasureJson {
  /** A builder that it may clear. */
  final JsonRecordBuilder digits;

  private MeasureJson(JsonRecordBuilder digits) {
    this.digits = digits;
  }

  /** All of a measure, in order. Takes all the text before its estimate, and its columns. */
  static List<MeasureJson> of(Phrase estimate, double[][] columns, JsonRecordBuilder digits) {
    List<MeasureJson> all = new ArrayList<>(List.of(new OfBound(estimate, columns, digits)));
    for (int part = OfBound.COLUMNS; part < columns.length; part++) {
      if (columns[part] != null) {
        all.add(new IfPresent(member(part), columns[part], digits));
      }
    }
    return all;
  }

  private static Phrase member(int part) {
    return new Phrase((",\"" + BlockEncoder.PARTS_OF_BOUND.get(part) + "\":").getBytes(UTF_8));
  }

  abstract void write(int row, RowText text);

  /** Whether it is sure to write the same for two rows. */
  abstract boolean isSame(int row, int other);

  private static long difference(double[] values, int row, int other) {
    return Double.doubleToRawLongBits(values[row]) ^ Double.doubleToRawLongBits(values[other]);
  }

  final void writeNumber(Phrase name, double value, RowText text) {
    digits.clear();
    digits.number(value);
    text.put(name);
    text.putValue(digits.buffer(), 0, digits.size());
  }

  /** The estimate and its two ends. */
  private static final class OfBound extends MeasureJson {
    static final int COLUMNS = 3;

    private static final int SMALL_COUNTS = 256;

    private final Phrase estimate;
    private final Phrase low = member(1);
    private final Phrase high = member(2);
    private final Passage number = new Passage();

    /** By value, the whole text of a small exact count. */
    private final Passage[] smallCounts = new Passage[SMALL_COUNTS];

    private final double[] estimates;
    private final double[] lows;
    private final double[] highs;

    OfBound(Phrase estimate, double[][] columns, JsonRecordBuilder digits) {
      super(digits);
      this.estimate = estimate;
      estimates = columns[0];
      lows = columns[1];
      highs = columns[2];
    }

    @Override
    boolean isSame(int row, int other) {
      long ofEnds = difference(lows, row, other) | difference(highs, row, other);
      return (difference(estimates, row, other) | ofEnds) == 0;
    }

    @Override
    void write(int row, RowText text) {
      double value = estimates[row];
      int count = (int) value;
      boolean isSmall = count >= 0 && count < SMALL_COUNTS && count == value;
      if (!isSmall || lows[row] != value || highs[row] != value) {
        writeBound(row, text);
      } else if (smallCounts[count] == null || !text.repeat(smallCounts[count])) {
        long start = text.position();
        writeBound(row, text);
        if (smallCounts[count] == null) {
          smallCounts[count] = new Passage();
        }
        text.remember(smallCounts[count], start);
      }
    }

    private void writeBound(int row, RowText text) {
      writeNumber(estimate, estimates[row], text);
      text.remember(number, text.position() - digits.size());
      if (lows[row] != estimates[row]) {
        writeNumber(low, lows[row], text);
        writeNumber(high, highs[row], text);
        return;
      }
      writeAgain(low, text);
      if (highs[row] == estimates[row]) {
        writeAgain(high, text);
      } else {
        writeNumber(high, highs[row], text);
      }
    }

    private void writeAgain(Phrase name, RowText text) {
      text.put(name);
      text.putValue(digits.buffer(), digits.size(), number);
    }
  }

  /** A number that only some rows have. */
  private static final class IfPresent extends MeasureJson {
    private final Phrase name;
    private final double[] values;
    private final Passage last = new Passage();
    private double lastValue = Double.NaN;

    IfPresent(Phrase name, double[] values, JsonRecordBuilder digits) {
      super(digits);
      this.name = name;
      this.values = values;
    }

    @Override
    boolean isSame(int row, int other) {
      return difference(values, row, other) == 0;
    }

    @Override
    void write(int row, RowText text) {
      if (!Double.isNaN(values[row]) && !(values[row] == lastValue && text.repeat(last))) {
        long start = text.position();
        lastValue = values[row];
        writeNumber(name, lastValue, text);
        text.remember(last, start);
      }
    }
  }
}
