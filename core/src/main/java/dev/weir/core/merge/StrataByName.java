package dev.weir.core.merge;

import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a window's strata by the names in a partial.
 *
 * <p>Every partial lists its strata in the same order, so each stratum is linked to the one that
 * followed it. Looking along those links first avoids a hash lookup for most cells, whose cache
 * misses were half the cost of adding a partial.
 */
final class StrataByName {

  private static final int LINKS_TRIED = 4;

  private final Map<Stratum, StratumSums> byName = new HashMap<>();
  private final List<StratumSums> all = new ArrayList<>();
  private StratumSums last;
  private Stratum unknown;

  /** Reads a cell's name. Gives null if it is new, and then {@link #unknown} is that name. */
  StratumSums find(WireReader cell) {
    int length = cell.count();
    StratumSums guess = last == null ? null : last.next;
    for (int tried = 0; guess != null && tried < LINKS_TRIED; tried++) {
      if (guess.isNamedBy(cell, length)) {
        cell.skip(length);
        last = guess;
        return guess;
      }
      guess = guess.next;
    }
    unknown = new Stratum(cell.bytes(length));
    StratumSums found = byName.get(unknown);
    last = found == null ? last : found;
    return found;
  }

  Stratum unknown() {
    return unknown;
  }

  StratumSums get(Stratum stratum) {
    return byName.get(stratum);
  }

  /** Adds one, and links it after the last that was found. */
  void add(StratumSums sums) {
    byName.put(sums.stratum(), sums);
    all.add(sums);
    if (last != null) {
      sums.next = last.next;
      last.next = sums;
    }
    last = sums;
  }

  /** In the order in which they were added. */
  List<StratumSums> all() {
    return all;
  }
}
