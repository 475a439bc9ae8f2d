package dev.weir.core.merge;

import dev.weir.core.estimate.PartitionSample;
import dev.weir.core.estimate.Tally;
import dev.weir.core.estimate.Unopened;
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

  /** A row, with the result that it may become, takes about a quarter of a stratum's memory. */
  private static final int ROWS_PER_ROOM = 4;

  private static final int SEVERAL_EVENTS = 3;

  private final Layout layout;
  private final Roster roster;
  private final Map<Stratum, StratumSums> strata = new LinkedHashMap<>();
  private final IdentityHashMap<Layout.Output, List<Group>> groups = new IdentityHashMap<>();
  private final IdentityHashMap<Layout.Output, Breakdown> breakdowns = new IdentityHashMap<>();
  private final StratumSums overflow;
  private final int room;
  private final Map<Integer, Long> partitionEvents = new HashMap<>();
  private final BlockSamples samples = new BlockSamples();
  private int partitions;
  private Counts counts = Counts.NONE;
  private long invalidHere;
  private long gaps;
  private long unread;
  private boolean gapsAreAll = true;
  private long roomUsed;
  private long rowsHeld;
  private Capacity rowCapacity;

  /**
   * Adds up the partials.
   *
   * @param tilings one for each partition of the input
   * @param room how many strata it may hold; the rest overflow. It bounds their rows too, and a
   *     long name takes the room of several.
   */
  public WindowSums(Layout layout, List<Tiling> tilings, int room) {
    this(layout, new Roster(layout, room), room);
    tilings.forEach(this::add);
  }

  /** Has no partition yet. */
  WindowSums(Layout layout, Roster roster, int room) {
    this.layout = layout;
    this.roster = roster;
    rowCapacity = new Capacity(layout.job().labelsPerStratum(), layout.job().rowsPerStratum());
    overflow = new StratumSums(layout, Roster.overflow(), -1, Capacity.LEAST);
    this.room = room;
  }

  /** Adds one more partition. Not after any group has been asked for. */
  void add(Tiling tiling) {
    partitions++;
    gaps += tiling.gaps();
    gapsAreAll &= tiling.bounded() && !tiling.lossy();
    List<Partial> partials = tiling.partials();
    Counts all = partials.stream().map(Partial::counts).reduce(Counts.NONE, Counts::plus);
    long skipped = all.unopened().events();
    boolean readAny = partials.stream().anyMatch(Partial::readAny);
    // With nothing to extrapolate from, skipped offsets are as good as missing.
    counts = counts.plus(readAny ? all : new Counts(all.events(), 0, 0, Unopened.NONE));
    unread += readAny ? 0 : skipped;
    PartitionSample sample = readAny && skipped > 0 ? samples.add(partials) : null;
    int slot = sample == null ? 0 : sample.firstSlot();
    for (int place = 0; place < partials.size(); place++) {
      Partial partial = partials.get(place);
      int opened = partial.opened().size();
      add(partial, new StratumSums.Origin(partial.span().partition(), sample, slot, opened, place));
      slot += opened;
    }
  }

  private void add(Partial partial, StratumSums.Origin origin) {
    invalidHere += partial.invalidHere();
    partitionEvents.merge(origin.partition(), partial.counts().events(), Long::sum);
    In in = partial.sums();
    for (int i = 0; i < partial.strata(); i++) {
      addCell(in, origin);
    }
  }

  private void addCell(In cell, StratumSums.Origin origin) {
    Stratum stratum = new Stratum(cell.bytes());
    StratumSums sums = strata.get(stratum);
    if (sums == null) {
      sums = admit(stratum, cell);
    }
    rowsHeld -= sums.rowsHeld();
    sums.add(cell, origin);
    rowsHeld += sums.rowsHeld();
    while (hasTooManyRows() && !rowCapacity.equals(Capacity.LEAST)) {
      halveReservoirs();
    }
  }

  private boolean hasTooManyRows() {
    return rowsHeld > (long) ROWS_PER_ROOM * room;
  }

  private StratumSums admit(Stratum stratum, In cell) {
    if (!hasRoomFor(cell) || hasTooManyRows() || stratum.equals(Stratum.OVERFLOW)) {
      return overflow;
    }
    var sums = new StratumSums(layout, roster.memberFor(stratum), strata.size(), rowCapacity);
    strata.put(sums.stratum(), sums);
    roomUsed += roster.roomFor(sums.member());
    return sums;
  }

  /**
   * The last quarter of the room is kept for strata with several events. Otherwise a flood of
   * one-off keys in the first partition would leave none for the real groups in all the others.
   */
  private boolean hasRoomFor(In cell) {
    if (roomUsed < room - room / 4) {
      return true;
    }
    Tally count = new Tally();
    count.add(cell.ahead());
    return roomUsed < room && count.size() >= SEVERAL_EVENTS;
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
  List<Group> groups(Layout.Output output) {
    return groups.computeIfAbsent(output, this::group);
  }

  Breakdown breakdown(Layout.Output output) {
    return breakdowns.computeIfAbsent(output, o -> new Breakdown(layout, o, groups(o), unopened()));
  }

  private List<Group> group(Layout.Output output) {
    int query = layout.outputs().indexOf(output);
    Map<GroupKey, Group> byKey = new HashMap<>(2 * strata.size());
    List<Group> all = new ArrayList<>();
    strata.forEach(
        (stratum, sums) -> {
          GroupKey key = sums.member().key(query);
          Group group = byKey.get(key);
          if (group == null) {
            group = new Group(key, query);
            byKey.put(key, group);
            all.add(group);
          }
          group.add(sums);
        });
    all.removeIf(group -> !group.total(output.sources()));
    for (int number = 0; number < all.size(); number++) {
      all.get(number).numbered(number);
    }
    if (skipsAny()) {
      new Extrapolator(layout, output, this).extrapolate(all);
    }
    return all;
  }

  /** Whether some offsets were skipped, and answers are extrapolated to them. */
  boolean skipsAny() {
    return unopened().events() > 0;
  }

  BlockSamples samples() {
    return samples;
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

  /**
   * The events that are neither read nor extrapolated to; empty if even their number is unknown.
   */
  OptionalLong missing() {
    return gapsAreAll ? OptionalLong.of(gaps + unread) : OptionalLong.empty();
  }

  /** The most that missing events, and those that overflowed, can add to a channel of any group. */
  double worstCase(int channel) {
    double missing = gapsAreAll ? (gaps + unread) * layout.cap(channel) : Double.POSITIVE_INFINITY;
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
