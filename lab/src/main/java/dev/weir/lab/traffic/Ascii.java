package dev.weir.lab.traffic;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** A reusable buffer of text. It does not grow, and one thread owns it. */
final class Ascii {

  private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  private final byte[] buffer;
  private int length;

  Ascii(int capacity) {
    buffer = new byte[capacity];
  }

  /** Adds a string of ASCII. The deprecated call is the only one that copies without encoding. */
  @SuppressWarnings("deprecation")
  Ascii add(String text) {
    text.getBytes(0, text.length(), buffer, length);
    length += text.length();
    return this;
  }

  Ascii add(char character) {
    buffer[length++] = (byte) character;
    return this;
  }

  Ascii repeat(char character, int times) {
    Arrays.fill(buffer, length, length + times, (byte) character);
    length += times;
    return this;
  }

  /** Adds a number that is not negative. */
  Ascii decimal(long value) {
    return decimal(value, 1);
  }

  /** Adds a number that is not negative, with zeros in front to fill {@code width}. */
  Ascii decimal(long value, int width) {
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

  /** Adds the lowest {@code digits} hexadecimal digits of {@code bits}. */
  Ascii hex(long bits, int digits) {
    for (int i = 0; i < digits; i++) {
      buffer[length + i] = HEX_DIGITS[(int) (bits >>> 4 * i) & 15];
    }
    length += digits;
    return this;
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
}
