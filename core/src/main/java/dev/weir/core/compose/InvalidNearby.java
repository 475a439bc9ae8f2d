package dev.weir.core.compose;

import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.sample.UnusedByGroup;
import java.util.List;

/**
 * The invalid events that came while a window in event time was open, but before its start or after
 * its end. They have no time, so they may be its own. Those of no known group are listed under an
 * empty one.
 */
public record InvalidNearby(UnusedByGroup before, UnusedByGroup after) {
  public static final InvalidNearby NONE =
      new InvalidNearby(UnusedByGroup.NONE, UnusedByGroup.NONE);

  static InvalidNearby of(InvalidEvents.Count before, InvalidEvents.Count after) {
    return new InvalidNearby(listed(before), listed(after));
  }

  private static UnusedByGroup listed(InvalidEvents.Count invalid) {
    long unnamed = invalid.rounded() - invalid.unselected() - invalid.byGroup().all();
    var tally = new UnusedByGroup.Tally().add(invalid.byGroup());
    if (unnamed > 0) {
      tally.add(List.of(), new UnusedByGroup.Counts(unnamed, 0, 0));
    }
    return tally.result();
  }

  public InvalidNearby plus(InvalidNearby more) {
    return new InvalidNearby(before.plus(more.before), after.plus(more.after));
  }
}
