package dev.weir.gateway.totals;

import dev.weir.core.compose.InvalidNearby;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.engine.result.ShardWindowRecord;
import java.util.Objects;

/**
 * How many of a range's events belong to a query. Its {@link UnusedEvents} are judged as a share of
 * these.
 *
 * @param own the query's own events, used or not, or a lower limit on them
 * @param unselected the invalid events that are known to fail the query's WHERE
 * @param unread in event time, events that no reader has seen yet, which may be late for any
 *     earlier window
 */
public record EventOwners(
    long own, long unselected, long unread, UnusedByGroup byGroup, InvalidNearby nearby) {
  EventOwners(long own, long unselected, long unread, UnusedByGroup byGroup) {
    this(own, unselected, unread, byGroup, InvalidNearby.NONE);
  }

  /** Where only the number of records is known. */
  static EventOwners of(long records) {
    return new EventOwners(records, 0, 0, UnusedByGroup.NONE);
  }

  static EventOwners of(ShardWindowRecord window) {
    return new EventOwners(
        window.events() - window.tombstones() - window.eventsDuplicate() + window.furtherItems(),
        window.eventsInvalidUnselected(),
        Math.min(countedMissing(window), window.eventsLateError()),
        window.unusedByGroup().counts(),
        new InvalidNearby(window.invalidBefore().counts(), window.invalidAfter().counts()));
  }

  private static long countedMissing(ShardWindowRecord window) {
    return Math.max(window.eventsUnread(), Objects.requireNonNullElse(window.eventsMissing(), 0L));
  }

  EventOwners plus(EventOwners more) {
    return new EventOwners(
        own + more.own,
        unselected + more.unselected,
        unread + more.unread,
        byGroup.plus(more.byGroup),
        nearby.plus(more.nearby));
  }

  EventOwners withOwn(long events) {
    return new EventOwners(events, unselected, unread, byGroup, nearby);
  }

  EventOwners listingAtMost(int groups) {
    return new EventOwners(
        own,
        unselected,
        unread,
        byGroup.listingAtMost(groups),
        new InvalidNearby(
            nearby.before().listingAtMost(groups), nearby.after().listingAtMost(groups)));
  }

  void write(WireWriter out) {
    byGroup.write(out.number(own).number(unselected).number(unread));
    nearby.after().write(nearby.before().write(out));
  }

  static EventOwners read(WireReader in) {
    return new EventOwners(
        in.number(),
        in.number(),
        in.number(),
        UnusedByGroup.read(in),
        new InvalidNearby(UnusedByGroup.read(in), UnusedByGroup.read(in)));
  }
}
