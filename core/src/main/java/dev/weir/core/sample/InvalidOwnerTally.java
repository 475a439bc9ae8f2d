package dev.weir.core.sample;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.InvalidEventOwner;
import dev.weir.core.job.Query;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts whose one query's invalid events are. One of a group that it has met allocates nothing.
 */
final class InvalidOwnerTally {
  private static final int MOST_RECENT = 1024;

  final String query;
  final int rule;
  private final InvalidEventOwner owner;
  private double unselected;
  private UnusedByGroup earlier = UnusedByGroup.NONE;

  // The groups since then, numbered by their hashes.
  private final ByteBuffer hash = ByteBuffer.allocate(Long.BYTES + GroupNames.PADDING);
  private final GroupDictionary numbers = new GroupDictionary();
  private final List<List<String>> groups = new ArrayList<>();
  private double[] events = {};

  InvalidOwnerTally(CompiledJob compiled, Query query) {
    this.query = query.name();
    rule = compiled.validity().ruleOf(query);
    owner = new InvalidEventOwner(compiled.job(), query);
  }

  /** Takes one that stands for so many. */
  void add(Event event, Event key, double weight) {
    owner.take(event, key);
    if (!owner.mayBeSelected()) {
      unselected += weight;
    } else if (owner.hasGroup()) {
      int number = numbers.add(hash.putLong(0, owner.groupHash()).array(), 0, Long.BYTES);
      events = FlatArrays.reserve(events, number + 1);
      events[number] += weight;
      if (number == groups.size()) {
        groups.add(owner.group());
        if (groups.size() == MOST_RECENT || UnusedByGroup.isTooLong(groups.get(number))) {
          fold();
        }
      }
    }
    owner.release();
  }

  private void fold() {
    if (groups.isEmpty()) {
      return;
    }
    var tally = new UnusedByGroup.Tally().add(earlier);
    for (int number = 0; number < groups.size(); number++) {
      tally.add(groups.get(number), new UnusedByGroup.Counts(Math.round(events[number]), 0, 0));
      events[number] = 0;
    }
    earlier = tally.result();
    groups.clear();
    numbers.clear();
  }

  /** A count of no events, which has only their owners. */
  InvalidEvents.Count owners() {
    fold();
    return new InvalidEvents.Count(0, 0, (long) unselected, earlier);
  }

  void clear() {
    fold();
    earlier = UnusedByGroup.NONE;
    unselected = 0;
  }
}
