package dev.weir.core.merge;

import dev.weir.core.estimate.Tally;
import dev.weir.core.estimate.Unopened;
import dev.weir.core.job.Event;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.Counts;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.RowReservoir.Capacity;
import dev.weir.core.wire.In;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * One shard's view of one window: its tilings added up, in an order that replay repeats. Every
 * offset is in exactly one of three places: a stratum's sums, the unopened blocks, or the missing
 * count.
 */
public final class WindowSums {

  /**
   * The strata that share the values of a query's GROUP BY fields, as far as those are stratum
   * fields; a breakdown query divides them further.
   *
   * @param key a value for each GROUP BY field, with null for those outside the stratum
   * @param strata for each of the query's sources, the strata that add to it
   * @param tallies for each source, the total of those strata
   */
  public record Group(List<String> key, List<List<StratumSums>> strata, List<Tally> tallies) {}

  /** A row, with the result that it may become, takes about a quarter of a stratum's memory. */
  private static final int ROWS_PER_ROOM = 4;

  private static final int SEVERAL_EVENTS = 3;

  private final Layout layout;
  private final Map<Stratum, StratumSums> strata = new LinkedHashMap<>();
  private final IdentityHashMap<Layout.Output, List<Group>> groups = new IdentityHashMap<>();
  private final IdentityHashMap<Layout.Output, Breakdown> breakdowns = new IdentityHashMap<>();
  private final StratumSums overflow;
  private final int room;
  private final Map<Integer, Long> partitionEvents = new HashMap<>();
  private int partitions;
  private Counts counts = Counts.NONE;
  private long invalidHere;
  private long gaps;
  private boolean gapsAreAll = true;
  private long rowsHeld;
  private Capacity rowCapacity;

  /**
   * Adds up the partials.
   *
   * @param tilings one for each partition of the input
   * @param room how many strata it may hold; the rest overflow. It bounds their rows too.
   */
  public WindowSums(Layout layout, List<Tiling> tilings, int room) {
    this.layout = layout;
    rowCapacity = new Capacity(layout.job().labelsPerStratum(), layout.job().rowsPerStratum());
    overflow = new StratumSums(layout, Stratum.OVERFLOW, Capacity.LEAST);
    this.room = room;
    tilings.forEach(this::add);
  }

  /** Adds one more partition. Not after any group has been asked for. */
  void add(Tiling tiling) {
    partitions++;
    gaps += tiling.gaps();
    gapsAreAll &= tiling.bounded() && !tiling.lossy();
    tiling.partials().forEach(this::add);
  }

  private void add(Partial partial) {
    int partition = partial.span().partition();
    counts = counts.plus(partial.counts());
    invalidHere += partial.invalidHere();
    partitionEvents.merge(partition, partial.counts().events(), Long::sum);
    In in = partial.sums();
    for (int i = 0; i < partial.strata(); i++) {
      Stratum stratum = new Stratum(in.bytes());
      StratumSums sums = strata.get(stratum);
      if (sums == null && (!hasRoomFor(in) || stratum.equals(Stratum.OVERFLOW))) {
        sums = overflow;
      } else if (sums == null) {
        sums = new StratumSums(layout, stratum, rowCapacity);
        strata.put(stratum, sums);
      }
      rowsHeld -= sums.rowsHeld();
      sums.add(in, partition);
      rowsHeld += sums.rowsHeld();
      while (rowsHeld > (long) ROWS_PER_ROOM * room && !rowCapacity.equals(Capacity.LEAST)) {
        halveReservoirs();
      }
    }
  }

  /**
   * The last quarter of the room is kept for strata with several events. Otherwise a flood of
   * one-off keys in the first partition would leave none for the real groups in all the others.
   */
  private boolean hasRoomFor(In cell) {
    if (strata.size() < room - room / 4) {
      return true;
    }
    Tally count = new Tally();
    count.add(cell.ahead());
    return strata.size() < room && count.size() >= SEVERAL_EVENTS;
  }

  private void halveReservoirs() {
    rowCapacity = rowCapacity.halved();
    rowsHeld = overflow.rowsHeld();
    for (StratumSums sums : strata.values()) {
      sums.shrinkRowsTo(rowCapacity);
      rowsHeld += sums.rowsHeld();
    }
  }

  /** A query's groups that have, or may have, events in the opened blocks. */
  public List<Group> groups(Layout.Output output) {
    return groups.computeIfAbsent(output, this::group);
  }

  Breakdown breakdown(Layout.Output output) {
    return breakdowns.computeIfAbsent(output, o -> new Breakdown(layout, o, groups(o), unopened()));
  }

  private List<Group> group(Layout.Output output) {
    Map<List<String>, Group> byKey = new LinkedHashMap<>();
    Event fields = new Event(layout.job().fields().size());
    for (StratumSums sums : strata.values()) {
      sums.stratum().copyTo(layout.job(), fields);
      List<String> key = new ArrayList<>();
      output.query().groupBy().forEach(field -> key.add(fields.text(field)));
      Group group = byKey.computeIfAbsent(key, k -> emptyGroup(k, output.sources().size()));
      for (int i = 0; i < output.sources().size(); i++) {
        Layout.Source source = output.sources().get(i);
        if (source.strata().test(fields)) {
          group.strata().get(i).add(sums);
          group.tallies().get(i).add(sums.tally(source.term()));
        }
      }
    }
    return byKey.values().stream().filter(group -> group.tallies().get(0).most() > 0).toList();
  }

  private static Group emptyGroup(List<String> key, int sources) {
    Group group = new Group(key, new ArrayList<>(sources), new ArrayList<>(sources));
    for (int i = 0; i < sources; i++) {
      group.strata().add(new ArrayList<>(2));
      group.tallies().add(new Tally());
    }
    return group;
  }

  public Collection<StratumSums> strata() {
    return strata.values();
  }

  public Counts counts() {
    return counts;
  }

  Unopened unopened() {
    return counts.unopened();
  }

  public long[] partitionEvents() {
    return IntStream.range(0, partitions)
        .mapToLong(p -> partitionEvents.getOrDefault(p, 0L))
        .toArray();
  }

  long invalidHere() {
    return invalidHere;
  }

  /** The offsets known to be in the window, read or not. */
  long events() {
    return counts.events() + gaps;
  }

  /** The events that no partial accounts for; empty if even their number is unknown. */
  OptionalLong missing() {
    return gapsAreAll ? OptionalLong.of(gaps) : OptionalLong.empty();
  }

  /** The most that missing events, and those that overflowed, can add to a channel of any group. */
  double worstCase(int channel) {
    double missing = gapsAreAll ? gaps * layout.cap(channel) : Double.POSITIVE_INFINITY;
    return missing + overflow.tally(channel).most() / unopened().leastKeep();
  }

  /** The share of the decoded events that breakdowns have in their sums and samples. */
  double rowsKeptShare() {
    return layout.outputs().stream()
        .filter(Layout.Output::breakdown)
        .mapToDouble(output -> breakdown(output).keptShare())
        .average()
        .orElse(1);
  }
}
