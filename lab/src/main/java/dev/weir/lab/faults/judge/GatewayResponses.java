package dev.weir.lab.faults.judge;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What a client of the gateways was given, going from one node to the next.
 *
 * @param stream the events of one stream, over all its connections
 * @param connections how often that stream was opened or resumed
 */
public record GatewayResponses(
    List<Event> stream, int connections, List<Latest> latest, Sums totals) {

  /** A gateway that has not seen the end of the results for this long must refuse. */
  private static final long STALE_MS = 5000;

  /**
   * A window on the stream.
   *
   * @param sameRows whether its rows were those on the results topic
   */
  public record Event(long endMs, boolean late, boolean sameRows) {}

  /** A node's answer when it was asked for the latest window. */
  public record Latest(String node, long askedMs, long endMs) {}

  /**
   * Totals, held against the exact sums.
   *
   * @param bounded those that were neither exact nor open, of which {@code missed} did not hold the
   *     sum
   * @param wrong exact totals that were wrong, and ranges on which gateways disagreed
   */
  public record Sums(long exact, long bounded, long missed, double confidence, List<String> wrong) {

    Stream<String> breaches() {
      return missed <= (1 - confidence) * bounded
          ? wrong.stream()
          : Stream.concat(wrong.stream(), Stream.of(missed + " of " + bounded + " bounds missed"));
    }
  }

  /** A stream begins with the latest window, and owes all from that one on. */
  Stream<String> streamBreaches(List<WindowOutcome> windows) {
    long fromMs = stream.isEmpty() ? 0 : stream.get(0).endMs();
    Map<Long, List<Event>> byEnd = stream.stream().collect(groupingBy(Event::endMs));
    return windows.stream()
        .filter(window -> window.endMs() >= fromMs)
        .filter(window -> !isFaithful(byEnd.getOrDefault(window.endMs(), List.of()), window))
        .map(window -> window.toText() + " was streamed as " + byEnd.get(window.endMs()));
  }

  private static boolean isFaithful(List<Event> events, WindowOutcome window) {
    boolean late =
        window.arrivals().stream().anyMatch(WindowArrival::late)
            || (window.committedMs() != null
                && window.committedMs() > FaultRunObservations.DEADLINE_MS);
    return events.equals(List.of(new Event(window.endMs(), late, true)));
  }

  Stream<Latest> staleAnswers(List<WindowOutcome> windows) {
    return latest.stream().filter(answer -> windows.stream().anyMatch(w -> misses(answer, w)));
  }

  private static boolean misses(Latest answer, WindowOutcome window) {
    return window.endMs() > answer.endMs()
        && window.cameExactlyOnce()
        && window.endMs() + window.delayMs() + STALE_MS < answer.askedMs();
  }
}
