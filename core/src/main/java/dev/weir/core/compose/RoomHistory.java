package dev.weir.core.compose;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The room with which each pane was added to a composer's open windows. It changes where a node
 * goes on from the snapshot of one with another heap. Which groups a crowded window keeps depends
 * on all of it.
 *
 * @param earlier in order of time
 * @param bytes the room since the last of those
 */
public record RoomHistory(List<Span> earlier, long bytes) {

  /** The room for the panes that start before a time. */
  public record Span(long untilMs, long bytes) {}

  private static final int MOST_SPANS = 32;

  public static RoomHistory always(long bytes) {
    return new RoomHistory(List.of(), bytes);
  }

  /** The same, with other room from a pane on. */
  public RoomHistory then(long fromMs, long nextBytes) {
    if (nextBytes == bytes) {
      return this;
    }
    Stream<Span> kept = earlier.stream().skip(earlier.size() < MOST_SPANS ? 0 : 1);
    return new RoomHistory(
        Stream.concat(kept, Stream.of(new Span(fromMs, bytes))).toList(), nextBytes);
  }

  /** Without what only earlier panes had. */
  public RoomHistory since(long paneMs) {
    return new RoomHistory(earlier.stream().filter(span -> paneMs < span.untilMs).toList(), bytes);
  }

  public long bytesAt(long paneMs) {
    return since(paneMs).earlier.stream().mapToLong(Span::bytes).findFirst().orElse(bytes);
  }

  public long mostBytes() {
    return earlier.stream().mapToLong(Span::bytes).reduce(bytes, Math::max);
  }

  /** Each room in turn, with the time of each change between them. */
  String toText() {
    return earlier.stream()
            .map(span -> span.bytes + " " + span.untilMs + " ")
            .collect(Collectors.joining())
        + bytes;
  }

  static RoomHistory parse(String text) {
    long[] numbers = Stream.of(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    List<Span> earlier = new ArrayList<>();
    for (int at = 0; at + 1 < numbers.length; at += 2) {
      earlier.add(new Span(numbers[at + 1], numbers[at]));
    }
    return new RoomHistory(List.copyOf(earlier), numbers[numbers.length - 1]);
  }
}
