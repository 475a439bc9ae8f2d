package dev.weir.core.merge;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Map;
import java.util.TreeMap;

/**
 * The events of a {@link dev.weir.core.job.SourceSubset}, and those of them that a query could not
 * use. The latter are estimates where input was sampled.
 */
public record SubsetCounts(long events, long invalid, long late, long wild) {

  /** Unused events whose source is not known are taken to be of every subset. */
  public static SubsetCounts ofAnySource(long invalid, long late, long wild) {
    return new SubsetCounts(0, invalid, late, wild);
  }

  public SubsetCounts plus(SubsetCounts more) {
    return new SubsetCounts(
        events + more.events, invalid + more.invalid, late + more.late, wild + more.wild);
  }

  public long unused() {
    return invalid + late + wild;
  }

  /** Writes the counts of some subsets, by their names. */
  public static WireWriter writeAll(Map<String, SubsetCounts> all, WireWriter out) {
    out.number(all.size());
    new TreeMap<>(all)
        .forEach(
            (name, its) ->
                out.text(name)
                    .number(its.events)
                    .number(its.invalid)
                    .number(its.late)
                    .number(its.wild));
    return out;
  }

  public static Map<String, SubsetCounts> readAll(WireReader in) {
    Map<String, SubsetCounts> all = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      all.put(
          in.text().intern(), new SubsetCounts(in.number(), in.number(), in.number(), in.number()));
    }
    return all;
  }
}
