package dev.weir.engine.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.Arrays;

/**
 * Builds one JSON record from ready-made pieces. Nine tenths of a row's text is the same in every
 * row, so copying it is several times cheaper than using a generator. Jackson still formats strings
 * and numbers, and its way of writing doubles gives the same digits on every JDK.
 */
public final class JsonRecordBuilder {

  private static final int LONGEST_LONG = 20;
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte QUOTE = '"';

  /** A whole number of these parts of 1 is written without Jackson, at a tenth of the cost. */
  private static final int SHORT_FRACTION = 100_000;

  // Outside this range, Jackson writes an exponent.
  private static final double LEAST_PLAIN = 1e-3;
  private static final double MOST_PLAIN = 1e7;

  private byte[] bytes = new byte[1024];
  private int size;

  /** Text that is JSON already. */
  public JsonRecordBuilder raw(byte[] piece) {
    return raw(piece, 0, piece.length);
  }

  JsonRecordBuilder raw(byte[] from, int start, int length) {
    reserve(length);
    System.arraycopy(from, start, bytes, size, length);
    size += length;
    return this;
  }

  JsonRecordBuilder raw(byte one) {
    reserve(1);
    bytes[size++] = one;
    return this;
  }

  /** Repeats some of what it has written. */
  JsonRecordBuilder again(int start, int length) {
    return raw(bytes, start, length);
  }

  /** Begins any member but an object's first. */
  public JsonRecordBuilder member(String name) {
    return raw(",").string(name).raw(":");
  }

  public JsonRecordBuilder raw(String piece) {
    return raw(piece.getBytes(UTF_8));
  }

  public JsonRecordBuilder string(String value) {
    return value == null
        ? raw(NULL)
        : raw(QUOTE).raw(JsonStringEncoder.getInstance().quoteAsUTF8(value)).raw(QUOTE);
  }

  /** Text that is ASCII and needs no escape is copied as it is. */
  JsonRecordBuilder string(byte[] utf8, int start, int length) {
    for (int i = start; i < start + length; i++) {
      if (utf8[i] < ' ' || utf8[i] == '"' || utf8[i] == '\\') {
        return string(new String(utf8, start, length, UTF_8));
      }
    }
    return raw(QUOTE).raw(utf8, start, length).raw(QUOTE);
  }

  public JsonRecordBuilder number(long value) {
    reserve(LONGEST_LONG);
    size = NumberOutput.outputLong(value, bytes, size);
    return this;
  }

  /** Whole numbers have no fraction, and what is undefined or unbounded is null. */
  public JsonRecordBuilder number(double value) {
    if (!Double.isFinite(value)) {
      return raw(NULL);
    }
    if (value == Math.rint(value) && Math.abs(value) < 0x1p62) {
      return number((long) value);
    }
    double magnitude = Math.abs(value);
    double units = Math.rint(magnitude * SHORT_FRACTION);
    return magnitude >= LEAST_PLAIN && magnitude < MOST_PLAIN && units / SHORT_FRACTION == magnitude
        ? shortFraction(value < 0, (long) units)
        : raw(NumberOutput.toString(value, true));
  }

  /** With so few digits, no shorter decimal stands for the same double. */
  private JsonRecordBuilder shortFraction(boolean isNegative, long units) {
    if (isNegative) {
      raw((byte) '-');
    }
    int point = number(units / SHORT_FRACTION).size();
    // The leading 1 keeps the fraction's first zeros, and the point then takes its place.
    number(SHORT_FRACTION + units % SHORT_FRACTION);
    bytes[point] = '.';
    while (bytes[size - 1] == '0') {
      size--;
    }
    return this;
  }

  /** What it has written is at the start of this. */
  byte[] buffer() {
    return bytes;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  /** What has been written since the last take. */
  public byte[] take() {
    byte[] taken = Arrays.copyOf(bytes, size);
    size = 0;
    return taken;
  }

  private void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + more));
    }
  }
}
