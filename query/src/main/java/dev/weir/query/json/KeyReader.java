package dev.weir.query.json;

import dev.weir.core.job.Event;
import java.util.List;

/** Splits a record's key into its fields. One thread owns an instance. */
public final class KeyReader {

  private final FieldReader[] parts;
  private final char separator;

  public KeyReader(List<FieldReader> parts, char separator) {
    this.parts = parts.toArray(FieldReader[]::new);
    this.separator = separator;
  }

  /** Returns false, with the fields unspecified, unless every part is there and legal. */
  public boolean read(byte[] buffer, int start, int end, Event into) {
    if (!Utf8.isValid(buffer, start, end)) {
      return false;
    }
    int at = start;
    for (FieldReader part : parts) {
      int stop = nextSeparator(buffer, at, end);
      if (stop <= at || !part.readBare(buffer, at, stop, into)) {
        return false;
      }
      at = stop + 1;
    }
    return at > end;
  }

  private int nextSeparator(byte[] buffer, int start, int end) {
    for (int at = start; ; at += Long.BYTES) {
      long marks = SwarBytes.firstEqual(SwarBytes.load(buffer, at), separator);
      if (marks != 0 || at + Long.BYTES >= end) {
        return Math.min(end, at + SwarBytes.first(marks));
      }
    }
  }
}
