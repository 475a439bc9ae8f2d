package dev.weir.engine.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.NumberOutput;
import java.util.Arrays;

/**
 * Builds one JSON record from ready-made pieces. Nine tenths of a row's text is the same in every
 * row, so copying it is several times cheaper than using a generator. Jackson still formats strings
 * and numbers, and its way of writing doubles gives the same digits on every JDK.
 */
final class JsonRecordBuilder {

  private static final int LONGEST_LONG = 20;
  private static final byte[] NULL = "null".getBytes(UTF_8);
  private static final byte[] QUOTE = {'"'};

  private byte[] bytes = new byte[1024];
  private int size;

  // An exact measure's estimate, low and high are one number, which is formatted only once.
  private double lastFraction = Double.NaN;
  private byte[] lastFractionText;

  /** Text that is JSON already. */
  JsonRecordBuilder raw(byte[] piece) {
    reserve(piece.length);
    System.arraycopy(piece, 0, bytes, size, piece.length);
    size += piece.length;
    return this;
  }

  JsonRecordBuilder raw(String piece) {
    return raw(piece.getBytes(UTF_8));
  }

  JsonRecordBuilder string(String value) {
    if (value == null) {
      return raw(NULL);
    }
    raw(QUOTE);
    if (!copyIfPlain(value)) {
      raw(JsonStringEncoder.getInstance().quoteAsUTF8(value));
    }
    return raw(QUOTE);
  }

  /** Writes text that is ASCII and needs no escape, and otherwise writes nothing. */
  private boolean copyIfPlain(String text) {
    reserve(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c > '~' || c == '"' || c == '\\') {
        return false;
      }
      bytes[size + i] = (byte) c;
    }
    size += text.length();
    return true;
  }

  JsonRecordBuilder number(long value) {
    reserve(LONGEST_LONG);
    size = NumberOutput.outputLong(value, bytes, size);
    return this;
  }

  /** Whole numbers have no fraction, and what is undefined or unbounded is null. */
  JsonRecordBuilder number(double value) {
    if (!Double.isFinite(value)) {
      return raw(NULL);
    }
    if (value == Math.rint(value) && Math.abs(value) < 0x1p62) {
      return number((long) value);
    }
    if (value != lastFraction) {
      lastFraction = value;
      lastFractionText = NumberOutput.toString(value, true).getBytes(UTF_8);
    }
    return raw(lastFractionText);
  }

  /** What has been written since the last take. */
  byte[] take() {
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
