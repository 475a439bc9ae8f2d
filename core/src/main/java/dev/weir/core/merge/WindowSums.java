package dev.weir.core.merge;

import dev.weir.core.estimate.Tally;
import dev.weir.core.estimate.Unopened;
import dev.weir.core.job.Job;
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
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * One shard's view of one window: its partials added up, in an order that replay repeats. Every
 * offset is in exactly one of three places: a stratum's sums, the unopened blocks, or the missing
 * count.
 */
public final class WindowSums {

  /** A row, with the result that it may become, takes about a quarter of a stratum's memory. */
  private static final int ROWS_PER_ROOM = 4;

  private static final int SEVERAL_EVENTS = 3;

  private final Layout layout;
  private final Roster roster;
  private final StrataByName strata = new StrataByName();
  private final IdentityHashMap<Layout.Output, List<Group>> groups = new IdentityHashMap<>();
  private final IdentityHashMap<Layout.Output, Breakdown> breakdowns = new IdentityHashMap<>();
  private final StratumSums overflow;
  private final int room;
  private final List<Partial> partials = new ArrayList<>();
  private final IdentityHashMap<StratumSums, PastRates.Rate> pastRates = new IdentityHashMap<>();
  private Counts counts = Counts.NONE;
  private long invalidHere;
  private long roomUsed;
  private long rowsHeld;
  private Capacity rowCapacity;

  // Once it is closed.
  private Coverage coverage;
  private Homes homes;
  private PastRates past;

  // Made when first needed.
  private BlockSamples samples;
  private LastPartials lastPartials;

  /**
   * Adds up a window's partials, with nothing known of earlier windows or from the log's leaders.
   *
   * @param partitions how many the input has
   * @param room how many strata it may hold; the rest overflow. It bounds their rows too, and a
   *     long name takes the room of several.
   */
  public WindowSums(Layout layout, Cover cover, int partitions, int room) {
    this(layout, cover.partials(), cover.used(partitions), PastRates.NONE, room);
  }

  /** Adds up partials in the order given, as a {@link Decision} records them. */
  public WindowSums(
      Layout layout, List<Partial> partials, List<Decision.Used> used, PastRates past, int room) {
    this(layout, new Roster(layout, room), room);
    partials.forEach(this::add);
    close(used, past);
  }

  /** Has no partial yet. */
  WindowSums(Layout layout, Roster roster, int room) {
    this.layout = layout;
    this.roster = roster;
    rowCapacity = new Capacity(layout.job().labelsPerStratum(), layout.job().rowsPerStratum());
    overflow = new StratumSums(layout, Roster.overflow(), -1, Capacity.LEAST);
    this.room = room;
  }

  /** Adds one more partial, which must not overlap any other. */
  void add(Partial partial) {
    counts = counts.plus(partial.counts());
    invalidHere += partial.invalidHere();
    In in = partial.sums();
    for (int i = 0; i < partial.strata(); i++) {
      addCell(in, partial);
    }
    partials.add(partial);
  }

  /** Ends the adding. A stratum that is likely to be in the unread offsets alone gets sums too. */
  void close(List<Decision.Used> used, PastRates known) {
    coverage = new Coverage(partials, used, layout.job().bounds() == Job.Bounds.LEARNED);
    homes = new Homes(strata.all(), coverage);
    past = known.neededBy(coverage);
    for (PastRates.Rate rate : past.strata()) {
      StratumSums sums = strata.get(rate.stratum());
      if (sums != null || roomUsed < room) {
        pastRates.put(sums != null ? sums : enter(rate.stratum()), rate);
      }
    }
  }

  private void addCell(In cell, Partial partial) {
    StratumSums sums = strata.find(cell);
    if (sums == null) {
      sums = admit(strata.unknown(), cell);
    }
    rowsHeld -= sums.rowsHeld();
    sums.add(cell, partial, partials.size());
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
    return enter(stratum);
  }

  private StratumSums enter(Stratum stratum) {
    var sums = new StratumSums(layout, roster.memberFor(stratum), strata.all().size(), rowCapacity);
    strata.add(sums);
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
    for (StratumSums sums : strata.all()) {
      sums.shrinkRowsTo(rowCapacity);
      rowsHeld += sums.rowsHeld();
    }
  }

  /**
   * A query's groups that have, or may have, events among the offsets that were read, or that
   * earlier windows lead it to expect among the unread ones.
   */
  List<Group> groups(Layout.Output output) {
    return groups.computeIfAbsent(output, this::group);
  }

  Breakdown breakdown(Layout.Output output) {
    return breakdowns.computeIfAbsent(output, o -> new Breakdown(layout, o, groups(o), unopened()));
  }

  private List<Group> group(Layout.Output output) {
    int query = layout.outputs().indexOf(output);
    Map<GroupKey, Group> byKey = new HashMap<>(2 * strata.all().size());
    List<Group> all = new ArrayList<>();
    for (StratumSums sums : strata.all()) {
      GroupKey key = sums.member().key(query);
      Group group = byKey.get(key);
      if (group == null) {
        group = new Group(key, query);
        byKey.put(key, group);
        all.add(group);
      }
      group.add(sums);
    }
    all.removeIf(group -> !group.total(output.sources()) && !isExpected(group));
    for (int number = 0; number < all.size(); number++) {
      all.get(number).numbered(number);
    }
    if (skipsAny()) {
      new Extrapolator(layout, output, this).extrapolate(all);
    }
    return all;
  }

  private boolean isExpected(Group group) {
    for (StratumSums stratum : pastRates.isEmpty() ? List.<StratumSums>of() : group.strata()) {
      if (pastRates.containsKey(stratum) && group.addsTo(stratum, 0)) {
        return true;
      }
    }
    return false;
  }

  /** Whether some offsets were skipped, and answers are extrapolated to them. */
  boolean skipsAny() {
    return unopened().events() > 0;
  }

  /** The share of the offsets read that held no event: transaction markers and aborted records. */
  double emptyShare() {
    long offsets = 0;
    for (Partial partial : partials) {
      offsets += partial.spans().stream().mapToLong(span -> span.to() - span.from()).sum();
    }
    long empty = offsets - counts.events();
    return empty <= 0 ? 0 : (double) empty / (double) (offsets - unopened().events());
  }

  BlockSamples samples() {
    if (samples == null) {
      samples = new BlockSamples(partials);
    }
    return samples;
  }

  LastPartials lastPartials() {
    if (lastPartials == null) {
      lastPartials = new LastPartials(layout, this);
    }
    return lastPartials;
  }

  /** In the order in which they were added. */
  List<Partial> partials() {
    return partials;
  }

  Coverage coverage() {
    return coverage;
  }

  Homes homes() {
    return homes;
  }

  /** What earlier windows stand in for in this one. */
  PastRates past() {
    return past;
  }

  /** Null unless the past stands in for the stratum. */
  PastRates.Rate pastRate(StratumSums stratum) {
    return pastRates.isEmpty() ? null : pastRates.get(stratum);
  }

  /** Reads a cell's name, and gives null if that stratum has no sums of its own. */
  StratumSums find(In cell) {
    return strata.find(cell);
  }

  public Collection<StratumSums> strata() {
    return strata.all();
  }

  public Counts counts() {
    return counts;
  }

  Unopened unopened() {
    return counts.unopened();
  }

  public long[] partitionEvents() {
    return coverage.offsets();
  }

  long invalidHere() {
    return invalidHere;
  }

  /** The offsets known to be in the window, read or not. */
  long events() {
    return counts.events() + coverage.gaps();
  }

  /**
   * The events that are neither read nor extrapolated to; empty if even their number is unknown.
   */
  OptionalLong missing() {
    return coverage.missing();
  }

  /**
   * The most that can be added to a channel of any group by the events that overflowed, and by the
   * missing ones that are not merely unread.
   */
  double worstCase(int channel) {
    double missing =
        missing().isPresent()
            ? (coverage.gaps() - coverage.unread()) * layout.cap(channel)
            : Double.POSITIVE_INFINITY;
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
