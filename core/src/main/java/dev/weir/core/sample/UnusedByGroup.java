package dev.weir.core.sample;

import dev.weir.core.job.GroupKey;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Whose the events were that one query could not use, as far as they said. It lists the groups with
 * most and bounds the others, as in Misra and Gries (1982).
 *
 * @param dropped all the events of the groups that were dropped from the list
 * @param slack the most of those that any one group can have had, whether or not it is listed
 */
public record UnusedByGroup(Map<List<String>, Counts> listed, Counts dropped, long slack) {
  public static final UnusedByGroup NONE = new UnusedByGroup(Map.of(), Counts.NONE, 0);

  private static final int MOST_GROUPS = 128;
  private static final int LONGEST_NAME = 512;

  /** Events by why they were not used. */
  public record Counts(long invalid, long late, long wild) {
    public static final Counts NONE = new Counts(0, 0, 0);

    public Counts plus(Counts more) {
      return new Counts(invalid + more.invalid, late + more.late, wild + more.wild);
    }

    public long all() {
      return invalid + late + wild;
    }

    private WireWriter write(WireWriter out) {
      return out.number(invalid).number(late).number(wild);
    }

    private static Counts read(WireReader in) {
      return new Counts(in.number(), in.number(), in.number());
    }
  }

  /** Adds up such counts in bounded memory. One thread owns an instance. */
  public static final class Tally {
    private final Map<GroupKey, Counts> listed = new TreeMap<>();
    private Counts dropped = Counts.NONE;
    private long slack;

    public void add(List<String> group, Counts more) {
      if (isTooLong(group)) {
        dropped = dropped.plus(more);
        slack += more.all();
      } else {
        listed.merge(keyOf(group), more, Counts::plus);
      }
      if (listed.size() > 8 * MOST_GROUPS) {
        keep(MOST_GROUPS);
      }
    }

    public Tally add(UnusedByGroup more) {
      more.listed.forEach(this::add);
      dropped = dropped.plus(more.dropped);
      slack += more.slack;
      return this;
    }

    private void keep(int groups) {
      List<GroupKey> least =
          listed.keySet().stream()
              .sorted(Comparator.comparingLong(group -> -listed.get(group).all()))
              .skip(groups)
              .toList();
      slack += least.isEmpty() ? 0 : listed.get(least.get(0)).all();
      least.forEach(group -> dropped = dropped.plus(listed.remove(group)));
    }

    public UnusedByGroup result() {
      keep(MOST_GROUPS);
      return listed.isEmpty() && slack == 0
          ? NONE
          : new UnusedByGroup(new LinkedHashMap<>(listed), dropped, slack);
    }
  }

  static boolean isTooLong(List<String> group) {
    return group.stream().mapToInt(value -> value == null ? 0 : value.length()).sum()
        > LONGEST_NAME;
  }

  private static GroupKey keyOf(List<String> group) {
    return group instanceof GroupKey key ? key : new GroupKey(group.toArray(String[]::new));
  }

  public boolean isEmpty() {
    return listed.isEmpty() && slack == 0;
  }

  public long all() {
    return listed.values().stream().reduce(dropped, Counts::plus).all();
  }

  public UnusedByGroup plus(UnusedByGroup more) {
    if (isEmpty() || more.isEmpty()) {
      return isEmpty() ? more : this;
    }
    return new Tally().add(this).add(more).result();
  }

  public UnusedByGroup listingAtMost(int groups) {
    if (listed.size() <= groups) {
      return this;
    }
    Tally tally = new Tally().add(this);
    tally.keep(groups);
    return tally.result();
  }

  /** With only some of each group's counts. */
  public UnusedByGroup only(UnaryOperator<Counts> part) {
    Map<List<String>, Counts> kept = new LinkedHashMap<>(listed);
    kept.replaceAll((group, its) -> part.apply(its));
    kept.values().removeIf(Counts.NONE::equals);
    Counts others = part.apply(dropped);
    return new UnusedByGroup(kept, others, Math.min(slack, others.all()));
  }

  /** The most that one group can have had, beside what is listed for it. */
  public Counts unlistedOfOne() {
    return new Counts(
        Math.min(slack, dropped.invalid),
        Math.min(slack, dropped.late),
        Math.min(slack, dropped.wild));
  }

  /** Roughly the heap that it takes. */
  public long bytes() {
    return listed.keySet().stream()
        .mapToLong(
            group ->
                120
                    + group.stream()
                        .mapToLong(value -> value == null ? 0 : 48 + 2L * value.length())
                        .sum())
        .sum();
  }

  public WireWriter write(WireWriter out) {
    out.number(listed.size());
    listed.forEach((group, its) -> its.write(out.list(group, (value, to) -> to.text(value))));
    return dropped.write(out).number(slack);
  }

  public static UnusedByGroup read(WireReader in) {
    Map<List<String>, Counts> listed = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      String[] group = new String[in.count()];
      Arrays.setAll(group, any -> in.text());
      listed.put(new GroupKey(group), Counts.read(in));
    }
    var read = new UnusedByGroup(listed, Counts.read(in), in.number());
    return read.isEmpty() ? NONE : read;
  }
}
