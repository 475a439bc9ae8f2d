package dev.weir.core.sample;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Query;
import dev.weir.core.job.Validity;
import dev.weir.core.scan.EventJudge;
import dev.weir.core.scan.Verdict;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Counts the invalid events of one partial, by shard and by query. */
final class InvalidEventTally {
  private final CompiledJob compiled;
  private final Validity validity;
  private final int rules;
  private final long[] seenByShard;

  // By shard, and within it by rule.
  private final long[] seen;
  private final double[] estimates;

  /** By partition, the part of the estimates that is from its open sampled range. */
  private final Map<Integer, double[]> inOpenRanges = new HashMap<>();

  private final Function<Integer, double[]> newSums;

  private long unreadable;

  // Shard 0 gives these for all shards.
  private final InvalidOwnerTally[] owners;
  private long tombstones;
  private long furtherItems;

  InvalidEventTally(CompiledJob compiled, int shards) {
    this.compiled = compiled;
    validity = compiled.validity();

    owners =
        compiled.job().queries().stream()
            .map(query -> new InvalidOwnerTally(compiled, query))
            .toArray(InvalidOwnerTally[]::new);
    rules = validity.loosestRule();
    seenByShard = new long[shards];
    seen = new long[shards * rules];
    estimates = new double[seen.length];
    newSums = partition -> new double[seen.length];
  }

  void clear() {
    Arrays.fill(seenByShard, 0);
    Arrays.fill(seen, 0);
    Arrays.fill(estimates, 0);
    inOpenRanges.clear();
    unreadable = 0;
    for (InvalidOwnerTally each : owners) {
      each.clear();
    }
    tombstones = furtherItems = 0;
  }

  void addTombstones(long count) {
    tombstones += count;
  }

  void addFurtherItems(long count) {
    furtherItems += count;
  }

  /** Such an event may be of any group, so only the count of all shards has it. */
  void noteIfUnreadable(String reason) {
    if (compiled.allowsForUnreadable() && Decoder.isUnreadable(reason)) {
      unreadable++;
    }
  }

  /** Takes an event whose decode gave a reason. One that belongs to no group is shard 0's. */
  void add(int shard, EventJudge judged, double keep, int partition, boolean isInRange) {
    seenByShard[shard]++;
    double events = judged.weight() / keep;
    int source = compiled.job().sourceOf(partition);

    for (int rule = 0; rule < rules; rule++) {
      if (validity.reads(rule, source) && judged.verdict(rule) != Verdict.ITSELF) {
        int at = shard * rules + rule;
        for (InvalidOwnerTally each : owners) {
          if (each.rule == rule) {
            each.add(judged.event(), judged.key(), events);
          }
        }
        seen[at]++;
        estimates[at] += events;
        if (isInRange) {
          inOpenRanges.computeIfAbsent(partition, newSums)[at] += events;
        }
      }
    }
  }

  /** Lets a range's invalid events stand for the offsets that it skipped. */
  void endRange(SampledRange range) {
    double[] inRange = inOpenRanges.remove(range.partition());
    if (inRange != null) {
      Arrays.setAll(estimates, at -> estimates[at] + inRange[at] * range.odds());
    }
  }

  InvalidEvents ofShard(int shard) {
    InvalidEvents counts = countsOf(shard);
    if (shard > 0) {
      return counts;
    }
    Map<String, InvalidEvents.Count> byQuery = new HashMap<>();
    for (InvalidOwnerTally each : owners) {
      byQuery.put(each.query, each.owners());
    }
    return counts.plus(new InvalidEvents(0, 0, byQuery, tombstones, furtherItems));
  }

  private InvalidEvents countsOf(int shard) {
    if (seenByShard[shard] == 0) {
      return new InvalidEvents(seenByShard[shard]);
    }
    Map<String, InvalidEvents.Count> byQuery = new HashMap<>();
    for (Query query : compiled.job().queries()) {
      int at = shard * rules + validity.ruleOf(query);
      byQuery.put(query.name(), new InvalidEvents.Count(seen[at], estimates[at]));
    }
    return new InvalidEvents(seenByShard[shard], 0, byQuery);
  }

  InvalidEvents ofAllShards() {
    return IntStream.range(0, seenByShard.length)
        .filter(shard -> seenByShard[shard] > 0)
        .mapToObj(this::countsOf)
        .reduce(new InvalidEvents(0, unreadable, Map.of()), InvalidEvents::plus);
  }
}
