package dev.weir.lab.firehose;

import static dev.weir.lab.firehose.SumsArrayLayout.PER_GROUP;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The sums of those groups that have had events. They lie in the order of the groups' numbers, so
 * that the judge can add up a million from each of dozens of pumps without a search.
 */
final class TrueSums {
  private static final int PAGE_GROUPS = 4096;

  private final BitSet met = new BitSet();
  private long[][] pages = {};

  /** The group is numbered as {@link SumsArrayLayout} says. */
  void add(int group, long spend, long impressions, long clicks) {
    int nth = group / PAGE_GROUPS;
    if (nth >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * nth + 1);
    }
    if (pages[nth] == null) {
      pages[nth] = new long[PAGE_GROUPS * PER_GROUP];
    }
    met.set(group);
    int at = SumsArrayLayout.at(group % PAGE_GROUPS, 0);
    pages[nth][at + SumsArrayLayout.SPEND] += spend;
    pages[nth][at + SumsArrayLayout.IMPRESSIONS] += impressions;
    pages[nth][at + SumsArrayLayout.CLICKS] += clicks;
  }

  TrueSums addAll(TrueSums other) {
    for (int group : other.groups()) {
      long[] its = other.sums(group);
      add(group, its[0], its[1], its[2]);
    }
    return this;
  }

  /** In ascending order. */
  int[] groups() {
    return met.stream().toArray();
  }

  /** Those of one of the {@link #groups}. */
  long[] sums(int group) {
    int at = SumsArrayLayout.at(group % PAGE_GROUPS, 0);
    return Arrays.copyOfRange(pages[group / PAGE_GROUPS], at, at + PER_GROUP);
  }

  void write(int[] ascendingGroups, WireWriter out) {
    out.number(ascendingGroups.length);
    int previous = 0;
    for (int group : ascendingGroups) {
      out.number(group - previous);
      previous = group;
      for (long sum : sums(group)) {
        out.number(sum);
      }
    }
  }

  static TrueSums read(WireReader in) {
    TrueSums read = new TrueSums();
    int group = 0;
    for (int left = in.count(); left > 0; left--) {
      group += in.integer();
      read.add(group, in.number(), in.number(), in.number());
    }
    return read;
  }
}
