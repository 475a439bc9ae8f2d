package dev.weir.core.read;

import java.util.Optional;

/**
 * Where the next owner of a partition starts. Every offset of the window before it is in partials
 * that the log has acknowledged, so partials from here on tile with those.
 *
 * @param offset {@link #UNLOCATED} if the window's first offset must be looked up
 * @param opens whether the offset is the window's first
 * @param owedFromMs the oldest window that is not wholly reported; before {@code windowMs} only
 *     while a backlog is being worked off
 */
public record Checkpoint(long windowMs, long offset, boolean opens, long owedFromMs) {

  public static final long UNLOCATED = -1;

  public static Checkpoint startOf(long windowMs) {
    return new Checkpoint(windowMs, UNLOCATED, true, windowMs);
  }

  public String toText() {
    return windowMs + "," + offset + "," + opens + "," + owedFromMs;
  }

  /** Empty for anything else, such as an offset that was reset by hand. */
  public static Optional<Checkpoint> parse(String text) {
    if (text == null || !text.matches("\\d{1,18},-?\\d{1,18},(true|false),\\d{1,18}")) {
      return Optional.empty();
    }
    String[] parts = text.split(",", -1);
    return Optional.of(
        new Checkpoint(
            Long.parseLong(parts[0]),
            Long.parseLong(parts[1]),
            Boolean.parseBoolean(parts[2]),
            Long.parseLong(parts[3])));
  }
}
