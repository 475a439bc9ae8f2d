package dev.weir.gateway.budget;

import dev.weir.kafka.JsonRecords;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The alerts that this gateway has found and that no gateway is known to have written. The alerts
 * topic is the only record of what is written. Thread safe.
 *
 * <p>An alert is due again, in a new <i>round</i>, if its limit was raised after it was written and
 * has been cut back. A gateway that did not see that raise only finds the last round written.
 */
public final class AlertOutbox {

  private record Written(String id, long periodStart, Long periodEnd) {}

  /** When an alert was written, and from when no gateway judges its period any more. */
  private record Times(long writtenMs, long forgottenMs) {}

  /** By id, in the order in which they were found. */
  private final Map<Long, Alert> waiting = new LinkedHashMap<>();

  private final Map<Long, Times> written = new HashMap<>();

  /** Does nothing if it is known already, or if it says maybe of what is sure. */
  public synchronized void offer(Alert found) {
    inDueRound(found)
        .filter(alert -> alert.isSure() || !waiting.containsKey(alert.idIfSure()))
        .ifPresent(
            alert -> {
              waiting.putIfAbsent(alert.id(), alert);
              notifyAll();
            });
  }

  /** Empty if it is no news. */
  private Optional<Alert> inDueRound(Alert found) {
    Alert last = found.inRound(0);
    boolean wasSure = written.containsKey(last.idIfSure());
    while (writtenMs(last).isPresent() && writtenMs(last.inRound(last.round() + 1)).isPresent()) {
      last = last.inRound(last.round() + 1);
      wasSure |= written.containsKey(last.idIfSure());
    }
    boolean wasRaised = writtenMs(last).orElse(Long.MAX_VALUE) < found.cutFromMs();
    Alert due = wasRaised ? last.inRound(last.round() + 1) : last;
    return written.containsKey(due.id()) || (wasSure && !due.isSure())
        ? Optional.empty()
        : Optional.of(due);
  }

  /** When the last alert of a round was written, however sure. */
  private OptionalLong writtenMs(Alert alert) {
    long id = alert.idIfSure();
    return Stream.of(written.get(id), written.get(id - 1))
        .filter(Objects::nonNull)
        .mapToLong(Times::writtenMs)
        .max();
  }

  private boolean isOutdated(Alert alert) {
    return inDueRound(alert).filter(due -> due.round() == alert.round()).isEmpty();
  }

  /** Takes a committed record of the alerts topic, and passes over any that is no alert. */
  public synchronized void noteWritten(byte[] json, long stampMs) {
    JsonRecords.parse(json, Written.class)
        .filter(alert -> alert.id != null && alert.id.matches("[0-9a-f]{16}"))
        .ifPresent(
            alert -> {
              long id = HexFormat.fromHexDigitsToLong(alert.id);
              Long endMs = alert.periodEnd;
              written.putIfAbsent(
                  id,
                  new Times(
                      stampMs,
                      endMs == null
                          ? BudgetPeriod.NEVER
                          : endMs + 2 * (endMs - alert.periodStart)));
              // One that was found before this record was read may be due in a later round.
              Stream.of(waiting.remove(id), waiting.remove(id & ~1L))
                  .filter(Objects::nonNull)
                  .forEach(this::offer);
            });
  }

  /** Frees the ids of periods that are long over for every budget's latest window. */
  public synchronized void forgetBefore(long timeMs) {
    written.values().removeIf(times -> times.forgottenMs < timeMs);
  }

  /** The oldest few, once there are any or the time is up. They wait until they are written. */
  public synchronized List<Alert> first(int most, long waitMs) throws InterruptedException {
    for (boolean hasWaited = false;
        waiting.isEmpty() && waitMs > 0 && !hasWaited;
        hasWaited = true) {
      wait(waitMs);
    }
    // What has been read of the topic since they were found may put them in another round, or none.
    List<Alert> outdated = waiting.values().stream().limit(most).filter(this::isOutdated).toList();
    outdated.forEach(alert -> waiting.remove(alert.id()));
    outdated.forEach(this::offer);
    return waiting.values().stream().limit(most).filter(alert -> !isOutdated(alert)).toList();
  }

  /** Whether none of these has been written since it was handed out. */
  public synchronized boolean areAllNews(List<Alert> alerts) {
    return alerts.stream().noneMatch(this::isOutdated);
  }

  public synchronized int size() {
    return waiting.size();
  }
}
