package dev.weir.core.merge;

import dev.weir.core.estimate.RatioEstimator;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * What one shard's reading of one window shows of the tails of its sums. A recount sends this to
 * the shard's mergers, since it has seen the large events that their own sample skipped.
 */
public record LargestEventsReport(List<OfGroup> groups) {

  private static final int VERSION = 1;

  /** This keeps a record under half a megabyte. */
  private static final int MOST_SENT = 20_000;

  /**
   * One sum of one group.
   *
   * @param sum names the query and the source
   * @param key a hash of that and the group. Two groups that share one only widen each other's
   *     bounds.
   * @param events those among which the largest was found
   */
  public record OfGroup(int sum, int key, float events, float worth, float largest) {

    private void write(WireWriter out) {
      out.number(sum).word((long) key << Integer.SIZE | Float.floatToIntBits(largest));
      out.shortReal(events).shortReal(worth);
    }

    private static OfGroup read(WireReader in) {
      int sum = in.integer();
      long word = in.word();
      int key = (int) (word >> Integer.SIZE);
      return new OfGroup(
          sum, key, in.shortReal(), in.shortReal(), Float.intBitsToFloat((int) word));
    }
  }

  public byte[] toBytes() {
    List<OfGroup> sent = groups.subList(0, Math.min(MOST_SENT, groups.size()));
    return new WireWriter().number(VERSION).list(sent, OfGroup::write).seal();
  }

  /** Empty if the bytes are corrupt, or of another version. */
  public static Optional<LargestEventsReport> parse(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in ->
            in.number() == VERSION
                ? in.last(new LargestEventsReport(in.list(OfGroup::read)))
                : null);
  }

  /** By {@link #sum}, the mean event of all groups. */
  Map<Integer, Double> meanEvents() {
    Map<Integer, Double> events = totals(OfGroup::events);
    Map<Integer, Double> means = totals(OfGroup::worth);
    means.replaceAll((sum, worth) -> worth / events.get(sum));
    return means;
  }

  private Map<Integer, Double> totals(ToDoubleFunction<OfGroup> of) {
    Map<Integer, Double> totals = new HashMap<>();
    groups.forEach(group -> totals.merge(group.sum(), of.applyAsDouble(group), Double::sum));
    return totals;
  }

  static int sum(int query, int source) {
    return query << 16 | source;
  }

  static int key(int query, int source, GroupSums group) {
    return group.key().hashCode() + 0x9E3779B9 * sum(query, source);
  }

  public static LargestEventsReport of(CompiledJob compiled, WindowSums sums) {
    List<OfGroup> all = new ArrayList<>();
    for (int query = 0; query < compiled.outputs().size(); query++) {
      CompiledJob.Output output = compiled.outputs().get(query);
      for (int source = 0; source < output.sources().size(); source++) {
        if (output.sources().get(source).channel() > 0) { // A count's events are all 1.
          for (GroupSums group : sums.groups(output)) {
            add(all, query, source, group, compiled.job().peek());
          }
        }
      }
    }
    return new LargestEventsReport(all);
  }

  /** Without a peek, only the events that were decoded could have been the largest. */
  private static void add(
      List<OfGroup> all, int query, int source, GroupSums group, boolean peeked) {
    RatioEstimator estimator = group.estimator(source);
    double share = peeked || estimator.isWhole() ? 1 : estimator.decodedSize() / estimator.size();
    float events = (float) (share * group.events(source));
    if (events > 0) {
      float worth = (float) (share * estimator.scannedEstimate());
      int key = key(query, source, group);
      all.add(new OfGroup(sum(query, source), key, events, worth, (float) estimator.largest()));
    }
  }
}
