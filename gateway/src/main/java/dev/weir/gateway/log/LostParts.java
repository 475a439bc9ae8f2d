package dev.weir.gateway.log;

import dev.weir.gateway.store.SavedPart;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells from offsets alone which parts a tier's partition has lost, since reading them all would
 * take gigabytes. A damaged part is found only when it is read.
 */
record LostParts(SavedPart.Tier tier, long start, long end, Set<SavedPart> overwritten)
    implements Predicate<SavedPart> {

  /** Takes the partition's offsets, as seen after the index had listed these parts. */
  static LostParts of(SavedPart.Tier tier, long start, long end, List<SavedPart> inOrder) {
    Map<Long, SavedPart> byOffset = new HashMap<>();
    Set<SavedPart> overwritten = new HashSet<>();
    for (SavedPart part : inOrder.stream().filter(each -> each.tier() == tier).toList()) {
      // Only a topic that was made again, or cut short, gives out an offset twice. Those between a
      // part's ends prove nothing, since they may be another writer's.
      Stream.of(part.firstOffset(), part.lastOffset())
          .map(offset -> byOffset.put(offset, part))
          .filter(earlier -> earlier != null && !earlier.equals(part))
          .forEach(overwritten::add);
    }
    return new LostParts(tier, start, end, overwritten);
  }

  @Override
  public boolean test(SavedPart part) {
    return part.tier() == tier
        && (part.firstOffset() < start || part.lastOffset() >= end || overwritten.contains(part));
  }
}
