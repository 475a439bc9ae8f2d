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
    return value == null
        ? raw(NULL)
        : raw(QUOTE).raw(JsonStringEncoder.getInstance().quoteAsUTF8(value)).raw(QUOTE);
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
    return value == Math.rint(value) && Math.abs(value) < 0x1p62
        ? number((long) value)
        : raw(NumberOutput.toString(value, true));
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
