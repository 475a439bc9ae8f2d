package dev.weir.tools.common;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of {@code count} equal shares of some work, numbered from 0 and written {@code I/N}. */
public record WorkShare(int index, int count) {

  public static final WorkShare WHOLE = new WorkShare(0, 1);

  public WorkShare {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException("no part " + index + " of " + count);
    }
  }

  /** Where this share of the range [from, to) begins. */
  public long start(long from, long to) {
    return from + (to - from) * index / count;
  }

  /** Where this share of the range [from, to) ends, which is where the next begins. */
  public long end(long from, long to) {
    return from + (to - from) * (index + 1) / count;
  }

  /** Reads {@code --part I/N}. */
  public static final class Converter implements ITypeConverter<WorkShare> {
    @Override
    public WorkShare convert(String text) {
      int slash = text.indexOf('/');
      try {
        return new WorkShare(
            Integer.parseInt(text.substring(0, Math.max(0, slash))),
            Integer.parseInt(text.substring(slash + 1)));
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException("write I/N with I from 0 to N-1, such as 0/4");
      }
    }
  }
}
