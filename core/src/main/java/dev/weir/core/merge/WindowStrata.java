package dev.weir.core.merge;

import static java.util.stream.Collectors.toSet;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.exchange.RunBlock;
import dev.weir.core.exchange.RunReader;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Stratum;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.BreakdownRowReservoir.Capacity;
import dev.weir.core.sample.Partial;
import dev.weir.core.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * One shard's strata in one window, numbered in the order in which they came, in bounded room.
 *
 * <p>The <i>head</i> is those that are studied one by one, each with its {@link StratumSums}: all
 * that a reader sampled, a few thousand of those that came first, and at the close the largest.
 * Plans and what is learned come from the head alone. The <i>tail</i> is the rest, which are only
 * rows of flat columns. A job with few strata has no tail.
 */
final class WindowStrata {
  /** The numbers below this are those of the overflow, and of what is added and never read. */
  static final int FIRST = 2;

  private static final int UNWANTED = 1;

  private static final int FEW_STRATA = 16;

  /** How many strata, in all shards, are in the head for having come first. */
  private static final int FIRST_COMERS = 1 << 14;

  /** A shard's bounds need at least this many to learn from. */
  private static final int FEWEST_FIRST_COMERS = 512;

  /** What the groups of evicted strata have lost, by query. Empty until any is evicted. */
  final List<EvictedAmounts> evicted = new ArrayList<>();

  final TailSums plain;
  final TailBlocks blocks;
  final WindowRoom room;
  final WindowSketches sketches;
  final WindowBreakdowns breakdowns;

  private final CompiledJob compiled;
  private final StratumToGroupCache groupCache;
  private final Optional<QueryGroupShare> share;
  private final NamedRows names;

  // For the run in hand: its reader, a block of it, each cell's stratum, the cells that are in the
  // head, and one stratum's cells.
  private final RunReader run;
  private final RunBlock block;
  private final int[] strataOfBlock = new int[RunBlock.MOST_CELLS];
  private final int[] cellsInHead = new int[RunBlock.MOST_CELLS + 1];
  private final long[] cells;

  /** Written only so that the compiler cannot drop the loads that fill the cache. */
  @SuppressWarnings("unused")
  private double touched;

  /** By query. Each is brought up to date when it is asked for. */
  private final List<StratumGroups> groups;

  /** The sums of the numbers below {@link #FIRST}, and then the head. */
  private final List<StratumSums> studied = new ArrayList<>();

  /** By stratum, its index in that list plus one, or 0 if it is in the tail. */
  private int[] places;

  /** A bit for each stratum that has a place. Unlike the places, these stay in the cache. */
  private long[] placed = {};

  /** A job that never samples events needs no plans, and each stratum that it studies is dear. */
  private final int wantedFirstComers;

  private int firstComers = Integer.MAX_VALUE;

  /** By query, the groups that {@link #studyWholes} has met among the strata below some number. */
  private final List<BitSet> wholesInHead;

  private int strataInWholes = FIRST;
  private boolean hasBlocks;
  private boolean hasHalvedRows;
  private double leastKeep = 1;
  private long rowsHeld;
  private long roomOfSketches;
  private Capacity rowCapacity;

  /** It takes over the memory of a {@code spare}, which is of no more use afterwards. */
  WindowStrata(
      CompiledJob compiled,
      StratumToGroupCache groupCache,
      int room,
      Optional<QueryGroupShare> share,
      Optional<WindowStrata> spare) {
    this.compiled = compiled;
    this.groupCache = groupCache;
    this.share = share;
    wantedFirstComers = BatchScanner.hasTooManyBreakdownsToSample(compiled) ? 0 : FIRST_COMERS;
    this.room = new WindowRoom(compiled, room);
    sketches = new WindowSketches(compiled, room, share);
    breakdowns = new WindowBreakdowns(compiled, share);
    wholesInHead = compiled.outputs().stream().map(any -> new BitSet()).toList();
    plain = spare.map(old -> old.plain).orElseGet(() -> new TailSums(compiled));
    names = plain.rows;
    run = spare.map(old -> old.run).orElseGet(RunReader::new);
    block = plain.layout.newBlock();
    cells = new long[plain.layout.columns()];
    places = spare.map(old -> old.places).orElse(new int[0]);
    groups =
        spare
            .map(old -> old.groups)
            .orElseGet(
                () ->
                    compiled.outputs().stream()
                        .map(output -> new StratumGroups(compiled, output))
                        .toList());
    groups.forEach(StratumGroups::clear);
    plain.clear();
    Arrays.fill(places, 0);
    blocks = spare.map(old -> old.blocks).orElseGet(() -> new TailBlocks(compiled.terms().size()));
    blocks.clear();
    rowCapacity = new Capacity(compiled.job().labelsPerStratum(), compiled.job().rowsPerStratum());
    names.add(Stratum.OVERFLOW.name());
    names.add(new byte[] {GroupNames.NULL, GroupNames.NULL});
    reserve();
    while (studied.size() < FIRST) {
      studied.add(new StratumSums(compiled, StratumToGroupCache.overflow(), Capacity.LEAST));
      place(studied.size() - 1);
    }
  }

  private void reserve() {
    places = FlatArrays.reserve(places, size());
    placed = FlatArrays.reserve(placed, size() / Long.SIZE + 1);
    blocks.reserve(hasBlocks ? size() : 0);
  }

  /** Adds a partial, given its index among those of the window. */
  void add(Partial partial, int place) {
    WireReader in = partial.sums();
    hasBlocks |= !partial.ranges().isEmpty();
    leastKeep = Math.min(leastKeep, partial.counts().unopened().leastKeep());
    reserve();
    firstComers =
        Math.max(FEWEST_FIRST_COMERS, Math.min(wantedFirstComers / in.integer(), room.units() / 2));
    int sampled = Objects.checkIndex(in.integer(), partial.strata() + 1);
    for (int i = 0; i < sampled; i++) {
      addCell(in, partial, place);
    }
    addRun(partial.strata() - sampled, in, partial, place);
    sketches.add(in);
    roomOfSketches = sketches.roomUnits();
    breakdowns.add(in, rowCapacity, size() - FIRST);
    fitRowsInRoom();
    fitInRoom();
    if (in.remaining() > 0) {
      throw new IllegalArgumentException("More follows its last stratum");
    }
  }

  private void addCell(WireReader cell, Partial partial, int place) {
    byte[] name = cell.bytes();
    int stratum = share.isEmpty() ? names.add(name) : fold(name);
    reserve();
    StratumSums sums = study(stratum);
    rowsHeld -= sums.rowsHeld();
    sums.add(cell, partial, place, share.isEmpty() ? null : share.get()::hasLabels);
    rowsHeld += sums.rowsHeld();
    fitRowsInRoom();
    fitInRoom();
  }

  private void fitRowsInRoom() {
    while (room.isExceededBy(allRows()) && !rowCapacity.equals(Capacity.LEAST)) {
      rowCapacity = rowCapacity.halved();
      hasHalvedRows = true;
      head().forEach(each -> each.shrinkRowsTo(rowCapacity));
      breakdowns.shrinkTo(rowCapacity, size() - FIRST);
      countRows();
    }
  }

  private long allRows() {
    return rowsHeld + breakdowns.rowsHeld();
  }

  /** A breakdown divides only groups of the head, so each of its wholes needs a stratum there. */
  private void studyWholes() {
    for (int query = 0; hasTail() && query < groups.size(); query++) {
      if (compiled.outputs().get(query).breakdown()) {
        StratumGroups of = groupsOf(query);
        for (int stratum = strataInWholes; stratum < size(); stratum++) {
          if (!wholesInHead.get(query).get(of.groupOf(stratum))) {
            wholesInHead.get(query).set(of.groupOf(stratum));
            study(stratum);
          }
        }
      }
    }
    strataInWholes = hasTail() ? size() : strataInWholes;
  }

  private void countRows() {
    rowsHeld = studied.stream().mapToLong(StratumSums::rowsHeld).sum();
  }

  private void addRun(int count, WireReader in, Partial partial, int place) {
    double[] odds = TailBlocks.oddsByBlock(partial);
    int firstNew = size();
    boolean studiesAll = head().size() + count <= firstComers;
    run.begin();
    for (int left = count; left > 0; left -= block.size()) {
      run.read(in, left, block);
      if (share.isEmpty()) {
        names.addAll(block, strataOfBlock);
      } else {
        for (int cell = 0; cell < block.size(); cell++) {
          strataOfBlock[cell] = fold(block.name(cell));
        }
      }
      reserve();
      addBlock(strataOfBlock, in, partial, place, odds, studiesAll);
    }
    if (!studiesAll && head().size() < firstComers) {
      studySample(firstNew, partial, place);
    }
    fitInRoom();
  }

  private void addBlock(
      int[] strata, WireReader in, Partial partial, int place, double[] odds, boolean studiesAll) {
    int count = block.size();
    if (!studiesAll) {
      loadHead(strata, listHead(strata, count));
    }
    for (int from = 0, next = 0; from < count; next++) {
      int cell = studiesAll ? from : cellsInHead[next];
      if (odds.length > 0) {
        blocks.add(strata, from, cell, in, place, odds);
      }
      if (cell < count) {
        StratumSums sums = study(strata[cell]);
        for (int column = 0; column < cells.length; column++) {
          cells[column] = block.column(column)[cell];
        }
        sums.add(plain.layout, cells, in, partial, place);
        strata[cell] = UNWANTED;
      }
      from = cell + 1;
    }
    plain.add(block, strata);
  }

  /**
   * Fills the head from the strata that a run has just brought, if it has no room for them all. A
   * stratum's chance follows its size, as if the events had come one by one, so that the head has
   * some of every size. The same names are chosen in window after window.
   */
  private void studySample(int firstNew, Partial partial, int place) {
    IntUnaryOperator classOf =
        stratum -> {
          int luck = Long.numberOfTrailingZeros(names.fixedHash(stratum));
          return isInTail(stratum) ? Math.max(0, sizeClass(stratum) - luck) : Long.SIZE;
        };
    for (int stratum : lowest(firstNew, firstComers - head().size(), classOf)) {
      if (isInTail(stratum)) {
        StratumSums sums = newSums(stratum);
        plain.copyCells(stratum, cells);
        sums.add(plain.layout, cells, null, partial, place);
        if (hasBlocks) {
          blocks.addTo(stratum, sums);
        }
        enlist(stratum, sums);
      }
    }
  }

  /** Lists a block's cells whose strata are in the head, and then its end. Gives their number. */
  private int listHead(int[] strata, int count) {
    int listed = 0;
    for (int cell = 0; cell < count; cell++) {
      cellsInHead[listed] = cell;
      listed += (int) (placed[strata[cell] >>> 6] >>> strata[cell]) & 1;
    }
    cellsInHead[listed] = count;
    return listed;
  }

  /** Java has no prefetch, but in a loop that only loads, the processor waits for many at once. */
  private void loadHead(int[] strata, int listed) {
    double sum = 0;
    for (int i = 0; i < listed; i++) {
      StratumSums sums = sumsOf(strata[cellsInHead[i]]);
      for (int term = 0; term < plain.layout.terms(); term++) {
        sum += sums.estimator(term).size();
      }
    }
    touched = sum;
  }

  /** The stratum that has the sums for a name and its like, as far as the share wants them. */
  private int fold(byte[] name) {
    int known = names.find(name);
    if (known != NamedRows.ABSENT) {
      return known;
    }
    QueryGroupShare wanted = share.orElseThrow();
    StratumToGroupCache.Member member = groupCache.memberFor(new Stratum(name));
    return wanted.has(member) ? names.add(wanted.representativeOf(member).name()) : UNWANTED;
  }

  /** A stratum's sums. It joins the head if it was in the tail. */
  private StratumSums study(int stratum) {
    if (isInTail(stratum)) {
      StratumSums sums = newSums(stratum);
      addTailTo(stratum, sums);
      enlist(stratum, sums);
    }
    return sumsOf(stratum);
  }

  private void enlist(int stratum, StratumSums sums) {
    sums.numbered(studied.size() - FIRST);
    studied.add(sums);
    place(stratum);
    room.enter(sums.member(), groupCache.roomFor(sums.member()));
  }

  private void place(int stratum) {
    places[stratum] = studied.size();
    placed[stratum / Long.SIZE] |= 1L << stratum;
  }

  /** The sums of a stratum that may have had no event; null if it is new and there is no room. */
  StratumSums expect(Stratum stratum) {
    if (names.find(stratum.name()) == NamedRows.ABSENT && roomUsed() >= room.units()) {
      return null;
    }
    int number = names.add(stratum.name());
    reserve();
    return study(number);
  }

  /** Empty sums under a stratum's name, which are no part of the head. */
  StratumSums newSums(int stratum) {
    var member = groupCache.memberFor(new Stratum(names.name(stratum)));
    return new StratumSums(compiled, member, rowCapacity);
  }

  /** Adds a stratum of the tail to some sums. */
  void addTailTo(int stratum, StratumSums sums) {
    if (plain.events(stratum) > 0) {
      plain.copyCells(stratum, cells);
      sums.add(plain.layout, cells, stratum);
      if (hasBlocks) {
        blocks.addTo(stratum, sums);
      }
    }
  }

  /** Moves the window's largest strata into the head. Sizes are classed by powers of 2. */
  void studyLargest() {
    if (hasTail()) {
      Arrays.stream(lowest(FIRST, firstComers / 2, this::sizeClass)).forEach(this::study);
    }
  }

  /** At most so many strata from a number on: those of the lowest classes, and then the oldest. */
  private int[] lowest(int from, int most, IntUnaryOperator classOf) {
    byte[] classes = new byte[size() - from];
    int[] wanted = new int[Long.SIZE + 1];
    for (int i = 0; i < classes.length; i++) {
      classes[i] = (byte) classOf.applyAsInt(from + i);
      wanted[classes[i]]++;
    }
    for (int each = 0, left = most; each < wanted.length; left -= wanted[each++]) {
      wanted[each] = Math.min(left, wanted[each]);
    }
    int[] chosen = new int[Math.min(most, classes.length)];
    for (int i = 0, found = 0; found < chosen.length; i++) {
      if (wanted[classes[i]] > 0) {
        wanted[classes[i]]--;
        chosen[found++] = from + i;
      }
    }
    return chosen;
  }

  private int sizeClass(int stratum) {
    return Long.numberOfLeadingZeros((long) estimatedEvents(stratum));
  }

  double estimatedEvents(int stratum) {
    return isInTail(stratum) ? estimatedWorth(stratum, 0) : sumsOf(stratum).estimatedEvents();
  }

  /** What a stratum of the tail adds to a term, among the offsets that were read or skipped. */
  double estimatedWorth(int stratum, int term) {
    return plain.value(stratum, term) + (hasBlocks ? blocks.amount(stratum, term) : 0);
  }

  double decodedValue(int stratum, int term) {
    return isInTail(stratum)
        ? plain.value(stratum, term)
        : sumsOf(stratum).estimator(term).decodedValue();
  }

  /** The most that a stratum's events can stand for. */
  double mostValue(int stratum, int term) {
    return (isInTail(stratum) ? plain.value(stratum, term) : sumsOf(stratum).estimator(term).most())
        / leastKeep;
  }

  private void fitInRoom() {

    studyWholes();
    while ((roomUsed() > room.units() || room.isExceededBy(allRows())) && size() > FIRST + 1) {
      double keptShare = 0.75 * Math.min(1, (double) room.units() / (double) roomUsed());
      evict(Math.max(1, (int) (keptShare * (size() - FIRST))));
    }
  }

  private void evict(int keeping) {
    var eviction = new Eviction(compiled, this, keeping);
    int[] kept = plain.retain(stratum -> stratum < FIRST || eviction.keeps(stratum));
    groups.forEach(StratumGroups::clear);
    blocks.retain(hasBlocks ? kept : new int[0]);
    FlatArrays.retain(places, 1, kept);
    List<StratumSums> before = List.copyOf(studied);
    head().clear();
    room.clear();
    Arrays.fill(placed, 0);
    placed[0] = (1 << FIRST) - 1;
    for (int stratum = FIRST; stratum < size(); stratum++) {
      if (places[stratum] != 0) {
        enlist(stratum, before.get(places[stratum] - 1));
      }
    }
    countRows();
    wholesInHead.forEach(BitSet::clear);
    strataInWholes = FIRST;
    studyWholes();
    breakdowns.retain(
        query -> head().stream().map(its -> its.member().key(query)).collect(toSet()));
    breakdowns.shrinkTo(rowCapacity, size() - FIRST);
    share.ifPresent(QueryGroupShare::forgetRepresentatives);
  }

  private long roomUsed() {
    return roomOfSketches + room.usedWith(tailStrata(), names);
  }

  /** Whether it fits in another room, and would keep no more in that than it has. */
  boolean suits(int units) {
    return units > room.units()
        ? evicted.isEmpty() && !hasHalvedRows && !sketches.hasEvicted()
        : units == room.units() || Math.max(roomUsed(), room.neededFor(allRows())) <= units;
  }

  /** A room that holds about half of it. The head of a small room takes half the units. */
  int roomForHalf() {
    long needed = Math.min(room.units(), Math.max(roomUsed(), room.neededFor(allRows())));
    double perTwoUnits = compiled.hasPlainSums() ? 1 + room.tailStrataPerUnit() : 0;
    return (int) Math.max(1, Math.min((double) needed / 2, (size() - FIRST) / perTwoUnits));
  }

  /** Whether all its strata fit, and are few beside the labels that divide them. */
  boolean isMostlyLabels() {
    int strata = size() - FIRST;
    return evicted.isEmpty()
        && (strata <= FEW_STRATA
            || breakdowns.mostRowsOfAWhole() >= strata
            || head().stream().anyMatch(each -> each.rowsHeld() >= strata));
  }

  /** One more than the last stratum's number. */
  int size() {
    return names.size();
  }

  /** A query's groups as they are now, until more strata come. */
  StratumGroups groupsOf(int query) {
    groups.get(query).assign(names);
    return groups.get(query);
  }

  /** Does now what the close would otherwise have to. */
  void groupTail() {
    if (hasTail()) {
      groups.forEach(ofQuery -> ofQuery.assign(names));
    }
  }

  boolean hasTail() {
    return tailStrata() > 0;
  }

  int tailStrata() {
    return size() - studied.size();
  }

  boolean isInTail(int stratum) {
    return (placed[stratum / Long.SIZE] & (1L << stratum)) == 0;
  }

  /** In the order of their numbers. */
  IntStream strataInHead() {
    return BitSet.valueOf(placed).stream().filter(stratum -> stratum >= FIRST);
  }

  /** Only for a stratum of the head. */
  StratumSums sumsOf(int stratum) {
    return studied.get(places[stratum] - 1);
  }

  /** In the order in which they joined it. */
  List<StratumSums> head() {
    return studied.subList(FIRST, studied.size());
  }

  /** The events that readers had no room for. They might belong to any group. */
  StratumSums overflow() {
    return studied.get(0);
  }
}
