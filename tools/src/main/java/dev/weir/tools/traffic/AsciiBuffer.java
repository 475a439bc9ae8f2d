package dev.weir.tools.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.Stream;

/** A reusable buffer of text. It does not grow, and one thread owns it. */
final class AsciiBuffer {

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;

  private final byte[] buffer;
  private int length;

  AsciiBuffer(int capacity) {
    buffer = new byte[capacity];
  }

  static byte[] bytes(String text) {
    return text.getBytes(US_ASCII);
  }

  static byte[][] table(Stream<String> texts) {
    return texts.map(AsciiBuffer::bytes).toArray(byte[][]::new);
  }

  AsciiBuffer add(byte[] bytes) {
    System.arraycopy(bytes, 0, buffer, length, bytes.length);
    length += bytes.length;
    return this;
  }

  /** Allocates, so it is for the odd event. */
  AsciiBuffer add(String text) {
    return add(bytes(text));
  }

  AsciiBuffer add(char character) {
    buffer[length++] = (byte) character;
    return this;
  }

  /** Adds a number that is not negative. */
  AsciiBuffer decimal(long value) {
    return decimal(value, 1);
  }

  /** Adds a number that is not negative, with zeros in front to fill {@code width}. */
  AsciiBuffer decimal(long value, int width) {
    int digits = 1;
    for (long limit = 10; limit <= value; limit *= 10) {
      digits++;
    }
    int start = length;
    length += Math.max(digits, width);
    long rest = value;
    for (int i = length - 1; i >= start; i--) {
      buffer[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    return this;
  }

  /** Adds the lowest {@code digits} hexadecimal digits of {@code bits}, at most sixteen. */
  AsciiBuffer hex(long bits, int digits) {
    WORDS.set(buffer, length, eightHexDigits(bits));
    WORDS.set(buffer, length + 8, eightHexDigits(bits >>> 32));
    length += digits;
    return this;
  }

  AsciiBuffer uuid(long high, long low) {
    hex(high, 8).add('-').hex(high >>> 32, 4).add('-').hex(high >>> 48, 4);
    return add('-').hex(low, 4).add('-').hex(low >>> 16, 12);
  }

  /** Spreads the lowest eight nibbles over eight bytes, and turns them all into digits at once. */
  private static long eightHexDigits(long bits) {
    long nibbles = bits & 0xFFFFFFFFL;
    nibbles = (nibbles | (nibbles << 16)) & 0x0000FFFF0000FFFFL;
    nibbles = (nibbles | (nibbles << 8)) & 0x00FF00FF00FF00FFL;
    nibbles = (nibbles | (nibbles << 4)) & 0x0F0F0F0F0F0F0F0FL;
    long letters = ((nibbles + 6 * ONES) >>> 4) & ONES;
    return nibbles + '0' * ONES + ('a' - '0' - 10) * letters;
  }

  int length() {
    return length;
  }

  void truncate(int newLength) {
    length = newLength;
  }

  byte[] copy() {
    return Arrays.copyOf(buffer, length);
  }

  /** A table of some words that spaces separate, each after a prefix. */
  static byte[][] starting(String prefix, String words) {
    return table(Stream.of(words.split(" ", -1)).map(word -> prefix + word));
  }
}
