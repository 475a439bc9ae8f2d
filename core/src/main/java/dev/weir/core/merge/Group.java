package dev.weir.core.merge;

import dev.weir.core.estimate.Tally;
import dev.weir.core.job.Layout;
import java.util.ArrayList;
import java.util.List;

/**
 * The strata that share the values of a query's GROUP BY fields, as far as those are stratum
 * fields; a breakdown query divides them further.
 */
final class Group {

  private static final Tally NOTHING = new Tally();

  private final GroupKey key;
  private final int query;
  private final List<StratumSums> strata = new ArrayList<>(2);
  private Tally[] tallies;

  Group(GroupKey key, int query) {
    this.key = key;
    this.query = query;
  }

  void add(StratumSums stratum) {
    strata.add(stratum);
  }

  /** Adds up each source, once it has all its strata. Says whether it may have any event. */
  boolean total(List<Layout.Source> sources) {
    tallies = new Tally[sources.size()];
    for (int source = 0; source < tallies.length; source++) {
      tallies[source] = total(source, sources.get(source).term());
    }
    return tallies[0].most() > 0;
  }

  /** Often a source has one stratum, whose own tally will do. */
  private Tally total(int source, int term) {
    Tally total = NOTHING;
    int added = 0;
    for (int i = 0; i < strata.size(); i++) {
      if (addsTo(strata.get(i), source)) {
        Tally next = strata.get(i).tally(term);
        if (++added == 1) {
          total = next;
        } else {
          total = added == 2 ? total.copy() : total;
          total.add(next);
        }
      }
    }
    return total;
  }

  /** A value for each GROUP BY field, with null for those outside the stratum. */
  List<String> key() {
    return key;
  }

  List<StratumSums> strata() {
    return strata;
  }

  boolean addsTo(StratumSums stratum, int source) {
    return stratum.member().addsTo(query, source);
  }

  /** The total of one of the query's sources, which the caller must not change. */
  Tally tally(int source) {
    return tallies[source];
  }
}
