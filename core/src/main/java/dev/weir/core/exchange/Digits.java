package dev.weir.core.exchange;

/**
 * Splits a word of a name into a <i>template</i>, in which each digit is '0', and the number that
 * the digits spell. Ids mostly differ in their digits alone, so a run has few templates. Any word
 * comes back exactly, whatever its bytes. All eight bytes are handled at once, with no branch.
 */
enum Digits {
  /** The last digit counts ones, and any other byte between two digits counts as a zero. */
  DECIMAL {
    @Override
    void split(long[] words, int cells, long[] templates, long[] numbers) {
      for (int cell = 0; cell < cells; cell++) {
        long marks = between(words[cell], '0', '9');
        long digits = words[cell] & ((marks >>> 3) - (marks >>> 7));
        templates[cell] = words[cell] ^ digits;
        numbers[cell] = digits << Long.numberOfLeadingZeros(marks);
      }
      for (int cell = 0; cell < cells; cell++) {
        long pairs = ((numbers[cell] * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
        long fours = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
        numbers[cell] = (fours * (1 + (10_000L << 32))) >>> 32;
      }
    }

    @Override
    void join(long[] templates, int cells, long[] numbers) {
      // Each loop divides by multiplying, and is short enough for the compiler to use vectors.
      for (int cell = 0; cell < cells; cell++) {
        long high = (numbers[cell] * 109_951_163) >>> 40;
        numbers[cell] = (numbers[cell] << 32) + high * (1 - (10_000L << 32));
      }
      for (int cell = 0; cell < cells; cell++) {
        long high = ((numbers[cell] * 10_486) >>> 20) & 0x0000007F0000007FL;
        numbers[cell] = (numbers[cell] << 16) + high * (1 - (100 << 16));
      }
      for (int cell = 0; cell < cells; cell++) {
        long high = ((numbers[cell] * 103) >>> 10) & 0x000F000F000F000FL;
        numbers[cell] = (numbers[cell] << 8) + high * (1 - (10 << 8));
      }
      for (int cell = 0; cell < cells; cell++) {
        long marks = between(templates[cell], '0', '9');
        templates[cell] |= numbers[cell] >>> Long.numberOfLeadingZeros(marks);
      }
    }
  },

  /** In lower case, as in a UUID. Each byte of the word has four bits of the number. */
  HEX {
    @Override
    void split(long[] words, int cells, long[] templates, long[] numbers) {
      for (int cell = 0; cell < cells; cell++) {
        long letters = between(words[cell], 'a', 'f') >>> 7;
        long all = letters | between(words[cell], '0', '9') >>> 7;
        long low = words[cell] & ((all << 4) - all);
        templates[cell] = words[cell] - low - letters * (('a' & 0xF0) - '0');
        numbers[cell] = low + 9 * letters;
      }
      for (int cell = 0; cell < cells; cell++) {
        long pairs = (numbers[cell] | numbers[cell] >>> 4) & 0x00FF00FF00FF00FFL;
        long fours = (pairs | pairs >>> 8) & 0x0000FFFF0000FFFFL;
        numbers[cell] = (fours | fours >>> 16) & 0xFFFFFFFFL;
      }
    }

    @Override
    void join(long[] templates, int cells, long[] numbers) {
      for (int cell = 0; cell < cells; cell++) {
        long fours = (numbers[cell] | numbers[cell] << 16) & 0x0000FFFF0000FFFFL;
        long pairs = (fours | fours << 8) & 0x00FF00FF00FF00FFL;
        numbers[cell] = (pairs | pairs << 4) & (0x0F * EACH_BYTE);
      }
      for (int cell = 0; cell < cells; cell++) {
        long letters = ((numbers[cell] + 6 * EACH_BYTE) >>> 4) & EACH_BYTE;
        templates[cell] += numbers[cell] + letters * ('a' - '0' - 10);
      }
    }
  };

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  abstract void split(long[] words, int cells, long[] templates, long[] numbers);

  /** Turns the templates back into words, and overwrites the numbers. */
  abstract void join(long[] templates, int cells, long[] numbers);

  /** What stands for it in a run, where 0 stands for none. */
  int code() {
    return this == DECIMAL ? 1 : 2;
  }

  /** Null for 0. */
  static Digits withCode(int code) {
    return switch (code) {
      case 0 -> null;
      case 1 -> DECIMAL;
      case 2 -> HEX;
      default -> throw new IllegalArgumentException("No digits have the code " + code);
    };
  }

  static boolean anyIn(long[] words, int cells) {
    long marks = 0;
    for (int cell = 0; cell < cells; cell++) {
      marks |= between(words[cell], '0', '9');
    }
    return marks != 0;
  }

  /** The high bit of each byte that lies in a range of ASCII. */
  private static long between(long word, char least, char most) {
    long low = word & ~HIGH_BITS;
    return (low + (0x80 - least) * EACH_BYTE)
        & ~(word | (low + (0x7F - most) * EACH_BYTE))
        & HIGH_BITS;
  }
}
