package dev.weir.kafka.log;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;

/**
 * The link that all of a process's fetches of the input share with its heartbeats and commits.
 * Responses queue on a slow link one behind another, and a commit waits behind them all. So while
 * the link is slow, fetches take turns, and each asks for what it carries in a moment.
 *
 * <p>Only a response that trickles in shows a slow link, and only if no other came quickly
 * meanwhile. A slow CPU, a broker that is slow to begin, and one slow broker among others do not
 * look like that. For any thread.
 */
final class SharedLink {

  static final SharedLink OF_THIS_PROCESS = new SharedLink();

  /**
   * How a fetch went.
   *
   * @param waitMs the time until its first byte
   * @param transferMs the time from that to its last
   */
  record Response(long bytes, long waitMs, long transferMs) {
    long tookMs() {
      return waitMs + transferMs;
    }
  }

  private static final long SLOW_BYTES_PER_MS = 2000;
  private static final long TRICKLE_MS = 30;
  private static final long QUEUED_MS = 200;
  private static final long TARGET_MS = 60;
  private static final int LEAST_BYTES = 2 << 10;

  /** Unless a quick response disproves it. A node may fetch only now and then, for a rescue. */
  private static final long SLOW_LASTS_MS = 30_000;

  /** TCP's slow start can take this many round trips over a link that is wide and long. */
  private static final int SLOW_START_ROUND_TRIPS = 8;

  /** A link that carries this much in time is no longer slow. */
  private static final int RECOVERED_BYTES = 256 << 10;

  /** Neither a frozen broker nor a busy thread holds the others up for longer. */
  private static final long LONGEST_TURN_MS = 500;

  private static final long STILL_WAITING_MS = 30;
  private static final long CLEAR_FOR_MS = 100;

  /** Before a commit it rests this many times as long as a fetch takes, for partials to pass. */
  private static final int CLEAR_AHEAD_FETCHES = 3;

  /** The fetches that want a turn, oldest first, and when each last asked. */
  private final Map<Object, Long> waiting = new LinkedHashMap<>();

  private final Map<String, Integer> bytesByBroker = new HashMap<>();
  private long roundTripMs = Long.MAX_VALUE;
  private long quickMs = Long.MIN_VALUE;
  private long slowUntilMs = Long.MIN_VALUE;
  private long usualMs;
  private Object holder;
  private long heldUntilMs;
  private long clearUntilMs = Long.MIN_VALUE;
  private boolean takesTurns = true;

  /** One that is told of no round trip, and so never takes a response for slow. */
  static SharedLink neverSlow() {
    return new SharedLink();
  }

  /** From now on admits every fetch at once. Turns leave the link idle for part of the time. */
  synchronized void takeNoTurns() {
    takesTurns = false;
  }

  /** The most bytes that a fetch may ask a broker for now. If it is empty, ask again soon. */
  synchronized OptionalInt admit(Object fetch, String broker, long nowMs) {
    if (!isSlow(nowMs)) {
      waiting.clear();
      return OptionalInt.of(Integer.MAX_VALUE);
    }
    waiting.put(fetch, nowMs);
    waiting.values().removeIf(askedMs -> nowMs - askedMs > SLOW_LASTS_MS);
    Object next =
        waiting.keySet().stream()
            .filter(each -> nowMs - waiting.get(each) <= STILL_WAITING_MS)
            .findFirst()
            .orElseThrow();
    if (!next.equals(fetch) || (holder != null && nowMs < heldUntilMs) || nowMs < clearUntilMs) {
      return OptionalInt.empty();
    }
    waiting.remove(fetch);
    holder = fetch;
    heldUntilMs = nowMs + LONGEST_TURN_MS;
    return OptionalInt.of(bytesOf(broker));
  }

  /** Admits no fetch for the next moment, if it is slow and a commit is soon due. */
  synchronized void keepClear(long dueInMs, long nowMs) {
    if (dueInMs <= CLEAR_AHEAD_FETCHES * usualMs) {
      clearUntilMs = nowMs + CLEAR_FOR_MS;
    }
  }

  private boolean isSlow(long nowMs) {
    return takesTurns && nowMs < slowUntilMs;
  }

  /** Ends a fetch's turn, and learns from it. One that failed has brought no bytes. */
  synchronized void arrived(Object fetch, String broker, Response response, long nowMs) {
    holder = fetch.equals(holder) ? null : holder;
    boolean trickled =
        response.transferMs() > TRICKLE_MS
            && response.bytes() < SLOW_BYTES_PER_MS * response.transferMs();
    if (isSlow(nowMs)) {
      slowUntilMs = trickled ? nowMs + SLOW_LASTS_MS : slowUntilMs;
      usualMs = (3 * usualMs + response.tookMs()) / 4;
      resize(broker, response);
    } else if (trickled && showsQueue(response, nowMs)) {
      slowUntilMs = nowMs + SLOW_LASTS_MS;
      usualMs = response.tookMs();
      bytesByBroker.clear();
    }
    quickMs = response.tookMs() <= TRICKLE_MS ? nowMs : quickMs;
  }

  /** Notes how long any request took to be answered. */
  synchronized void answeredIn(long tookMs) {
    roundTripMs = Math.min(roundTripMs, tookMs);
  }

  private boolean showsQueue(Response response, long nowMs) {
    return quickMs < nowMs - QUEUED_MS / 2
        && (response.tookMs() - QUEUED_MS) / SLOW_START_ROUND_TRIPS > roundTripMs;
  }

  private void resize(String broker, Response response) {
    long allowedMs = TARGET_MS + 2 * roundTripMs;
    int bytes = bytesOf(broker);
    if (response.tookMs() > allowedMs) {
      bytes = (int) Math.min(bytes, response.bytes() * allowedMs / response.tookMs());
    } else if (2 * response.tookMs() <= allowedMs && response.bytes() >= bytes / 4) {
      bytes *= 2;
    }
    bytesByBroker.put(broker, Math.max(LEAST_BYTES, bytes));
    slowUntilMs = bytes > RECOVERED_BYTES ? Long.MIN_VALUE : slowUntilMs;
  }

  private int bytesOf(String broker) {
    return bytesByBroker.getOrDefault(broker, LEAST_BYTES);
  }
}
