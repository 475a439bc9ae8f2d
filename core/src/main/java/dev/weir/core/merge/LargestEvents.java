package dev.weir.core.merge;

import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Layout;
import java.util.ArrayList;
import java.util.List;

/** What one shard's reading of one window shows of the tails of its sums. */
public record LargestEvents(List<OfGroup> groups) {

  /**
   * One sum of one group.
   *
   * @param sum names the query and the source
   * @param key a hash of that and the group. Two groups that share one only widen each other's
   *     bounds.
   * @param events those among which the largest was found
   */
  record OfGroup(int sum, int key, float events, float worth, float largest) {

    /** The mean of the events but the largest. There must be two or more. */
    double meanOfTheRest() {
      return Math.max(0, worth - largest) / (events - 1);
    }
  }

  static int sum(int query, int source) {
    return query << 16 | source;
  }

  static int key(int query, int source, Group group) {
    return group.key().hashCode() + 0x9E3779B9 * sum(query, source);
  }

  static LargestEvents of(Layout layout, WindowSums sums) {
    List<OfGroup> all = new ArrayList<>();
    for (int query = 0; query < layout.outputs().size(); query++) {
      Layout.Output output = layout.outputs().get(query);
      for (int source = 0; source < output.sources().size(); source++) {
        if (output.sources().get(source).channel() > 0) { // A count's events are all 1.
          for (Group group : sums.groups(output)) {
            add(all, query, source, group, layout.job().peek());
          }
        }
      }
    }
    return new LargestEvents(all);
  }

  /** Without a peek, only the events that were decoded could have been the largest. */
  private static void add(List<OfGroup> all, int query, int source, Group group, boolean peeked) {
    Tally tally = group.tally(source);
    double share = peeked || tally.isWhole() ? 1 : tally.decodedSize() / tally.size();
    float events = (float) (share * group.events(source));
    if (events > 0) {
      float worth = (float) (share * tally.scannedEstimate());
      int key = key(query, source, group);
      all.add(new OfGroup(sum(query, source), key, events, worth, (float) tally.largest()));
    }
  }
}
