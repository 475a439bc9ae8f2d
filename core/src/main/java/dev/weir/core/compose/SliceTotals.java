package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.PowerOfTen;
import dev.weir.core.merge.Result;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The groups' totals for a stretch of a query's time.
 *
 * <p>It also keeps totals that stand for any group that it has not met, and that hold only the
 * allowances for having missed one. There is such a total for each shard, one for a group whose
 * shard is not known and, in a breakdown, one for the unseen parts of each {@linkplain
 * PaneColumns#wholeOf whole}. A group that turns up later starts from a copy of the one that stood
 * for it.
 *
 * <p>Its size is limited by a count of bytes that is the same on every node, so that replay drops
 * the same groups. What it drops becomes a worst case for every group that it does not hold.
 */
final class SliceTotals {

  /**
   * The limit on any one instance, since a window's rows take as much again while they are
   * published.
   */
  private static final long LARGEST_BYTES = 64 << 20;

  private static final int BYTES_PER_VALUE = 48;
  private static final int BYTES_PER_BOUND = 56;

  /** The most that a character takes, which is in a snapshot's UTF-8. */
  private static final int BYTES_PER_CHAR = 3;

  private static final long USUAL_CHARS = 12;

  private final PaneColumns columns;
  private final long mostBytes;
  private final int bytesPerTotal;
  private final PaneTotals groups;
  private PaneTotals otherParts;
  private final GroupTotalOverPanes[] otherGroups;
  private final int anyShard;

  /** By measure, the most that the dropped groups add up to. */
  private final double[] dropped;

  private long bytes;

  SliceTotals(PaneColumns columns, int shards, long mostBytes) {
    this.columns = columns;
    this.mostBytes = Math.min(mostBytes, LARGEST_BYTES);
    // Many columns may be computed from few sums. Rows then get twice the room of their totals.
    int halfARow = BYTES_PER_BOUND * columns.composition.columns().size() / 2;
    bytesPerTotal = Math.max(PaneTotals.bytesCharged(columns), halfARow);
    groups = new PaneTotals(columns);
    otherParts = new PaneTotals(columns);
    anyShard = shards;
    otherGroups = new GroupTotalOverPanes[shards + 1];
    Arrays.setAll(otherGroups, shard -> new GroupTotalOverPanes(columns, shard));
    dropped = new double[columns.measures()];
  }

  /** About how many groups it has room for, if their values are as long as a usual id. */
  long roomInGroups() {
    int values = columns.composition.stated().groupBy().size();
    return mostBytes / (bytesPerTotal + values * (BYTES_PER_VALUE + BYTES_PER_CHAR * USUAL_CHARS));
  }

  /** Adds some of an answer's rows. */
  void addRows(ShardPaneAnswer answer, List<Result.Row> rows) {
    for (Result.Row row : rows) {
      List<String> group = columns.groupOf(row.group());
      GroupTotalOverPanes total = admit(group, answer.shard());
      if (total == null) {
        drop(row.measures());
      } else {
        total.addRow(answer, row);
      }
    }
  }

  /** Null if the group is new and there is no room for it. */
  private GroupTotalOverPanes admit(List<String> group, int shard) {
    GroupTotalOverPanes total = groups.get(group);
    if (total == null && !hasDropped() && makeRoom(group)) {
      total = groups.put(group, withDropped(unmet(wholeOf(group), shard)));
    }
    return total;
  }

  /** Once it has refused one group it takes no other, so no group is both held and dropped. */
  private boolean makeRoom(List<String> key) {
    if (bytes >= mostBytes) {
      return false;
    }
    bytes += bytesPerTotal;
    for (String value : key) {
      bytes += BYTES_PER_VALUE + (value == null ? 0 : BYTES_PER_CHAR * value.length());
    }
    return true;
  }

  private void drop(List<Bound> row) {
    AbsentGroupAllowance most = AbsentGroupAllowance.upTo(columns, row, false);
    Arrays.setAll(dropped, measure -> dropped[measure] + most.most(measure));
  }

  private List<String> wholeOf(List<String> group) {
    return columns.breakdown ? columns.wholeOf(group) : group;
  }

  /**
   * The starting total for a group that it does not hold. It does not yet allow for dropped rows.
   */
  private GroupTotalOverPanes unmet(List<String> whole, int shard) {
    GroupTotalOverPanes ofWhole = otherParts.get(whole);
    return ofWhole != null ? ofWhole : otherGroups[shard];
  }

  /** A total that also allows for dropped rows. The one given is not changed. */
  private GroupTotalOverPanes withDropped(GroupTotalOverPanes total) {
    if (!hasDropped()) {
      return total;
    }
    GroupTotalOverPanes wider = total.copy();
    wider.allowFor(new AbsentGroupAllowance(columns, this::dropped, false));
    return wider;
  }

  /**
   * Allows for what an answer's shard may have had without a row. Call it after {@link #addRows}.
   *
   * @param settled the rows whose bounds leave their groups nothing more to allow for
   */
  void allowForAbsent(ShardPaneAnswer answer, List<Result.Row> settled) {
    int shard = answer.shard();
    for (List<String> whole : answer.wholes()) {
      if (otherParts.containsKey(whole)) {
        continue;
      }
      if (makeRoom(whole)) {
        otherParts.put(whole, otherGroups[shard].copy());
      } else {
        GroupTotalOverPanes parts = new GroupTotalOverPanes(columns, shard);
        answer.allowForAbsent(whole, parts);
        chargeToAllWholes(parts);
      }
    }
    BitSet present = groups.numbersOf(settled.stream().map(row -> columns.groupOf(row.group())));
    for (int n = present.nextClearBit(0); n < groups.size(); n = present.nextClearBit(n + 1)) {
      GroupTotalOverPanes total = groups.get(n);
      if (total.shard() == shard || total.shard() == anyShard) {
        answer.allowForAbsent(wholeOf(groups.key(n)), total);
      }
    }
    otherParts.forEach(
        (whole, total) -> {
          if (total.shard() == shard || total.shard() == anyShard) {
            answer.allowForAbsent(whole, total);
          }
        });
    answer.allowForAbsent(null, otherGroups[shard]);
    answer.allowForAbsent(null, otherGroups[anyShard]);
  }

  /** Allows for a whole's unseen parts in every group that may be one, since it cannot be kept. */
  private void chargeToAllWholes(GroupTotalOverPanes parts) {
    GroupTotalOverPanes rounded = parts.roundedUp();
    for (GroupTotalOverPanes total : otherGroups) {
      if (total.shard() == parts.shard()
          || total.shard() == anyShard
          || parts.shard() == anyShard) {
        total.add(rounded);
      }
    }
  }

  /** Forgets which whole each group belongs to, for a version of the job with other wholes. */
  void forgetWholes() {
    otherParts.values().forEach(this::chargeToAllWholes);
    otherParts = new PaneTotals(columns);
  }

  /** Forgets which shard each group is in, since a new version of the job may move it. */
  void forgetShards() {
    otherParts.values().forEach(total -> total.moveTo(anyShard));
    groups.values().forEach(total -> total.moveTo(anyShard));
    for (int shard = 0; shard < anyShard; shard++) {
      otherGroups[shard] = new GroupTotalOverPanes(columns, shard);
      otherGroups[shard].add(otherGroups[anyShard]);
    }
  }

  /** Lengthens every arm by a factor, for a window that is to state a higher confidence. */
  void widen(double factor) {
    groups.widen(factor);
    otherParts.widen(factor);
    Arrays.stream(otherGroups).forEach(total -> total.table().widen(factor));
    Arrays.setAll(dropped, measure -> factor * dropped[measure]);
  }

  /** This slice, or a copy with as many groups as fit in so many bytes. */
  SliceTotals within(long limitBytes) {
    if (bytes <= limitBytes) {
      return this;
    }
    SliceTotals smaller = new SliceTotals(columns, anyShard, limitBytes);
    smaller.add(this);
    return smaller;
  }

  long bytes() {
    return bytes;
  }

  /** Adds the totals of another stretch of time, which it leaves as they are. */
  void add(SliceTotals other) {
    for (int n = 0; n < other.groups.size(); n++) {
      if (groups.get(other.groups, n) == null) {
        List<String> group = other.groups.key(n);
        GroupTotalOverPanes theirs = other.groups.get(n);
        if (makeRoom(group)) {
          groups.put(group, withDropped(unmet(wholeOf(group), theirs.shard())));
        } else {
          drop(theirs.bounds(0));
        }
      }
    }
    for (int n = 0; n < groups.size(); n++) {
      GroupTotalOverPanes total = groups.get(n);
      GroupTotalOverPanes theirs = other.groups.get(groups, n);
      total.add(
          theirs != null
              ? theirs
              : other.withDropped(other.unmet(wholeOf(groups.key(n)), total.shard())));
    }
    other.otherParts.forEach(
        (whole, theirs) -> {
          if (otherParts.containsKey(whole)) {
            return;
          }
          if (makeRoom(whole)) {
            otherParts.put(whole, otherGroups[theirs.shard()]);
          } else {
            chargeToAllWholes(theirs);
          }
        });
    otherParts.forEach((whole, total) -> total.add(other.unmet(whole, total.shard())));
    for (GroupTotalOverPanes total : otherGroups) {
      total.add(other.otherGroups[total.shard()]);
    }
    Arrays.setAll(dropped, measure -> dropped[measure] + other.dropped[measure]);
  }

  /**
   * The totals of some slices, which it leaves as they are. It sums each half and then adds the
   * two, which is quicker because every addition visits all the groups of both sides.
   */
  static SliceTotals sum(PaneColumns columns, int shards, List<HeldSlice> slices) {
    if (slices.size() <= 8) {
      SliceTotals sum = new SliceTotals(columns, shards, LARGEST_BYTES);
      slices.forEach(slice -> sum.add(slice.view()));
      return sum;
    }
    SliceTotals sum = sum(columns, shards, slices.subList(0, slices.size() / 2));
    sum.add(sum(columns, shards, slices.subList(slices.size() / 2, slices.size())));
    return sum;
  }

  /** In the order in which they were met. */
  PaneTotals groups() {
    return groups;
  }

  /** Every group that it does not hold is bounded by one of these. */
  List<GroupTotalOverPanes> others() {
    List<GroupTotalOverPanes> others = new ArrayList<>(List.of(otherGroups).subList(0, anyShard));
    otherParts.values().forEach(others::add);
    others.replaceAll(this::withDropped);
    return others;
  }

  boolean hasDropped() {
    return dropped[0] > 0;
  }

  /** A limit on what the dropped groups add up to, which may go into the bounds of other groups. */
  double dropped(int measure) {
    return hasDropped() && columns.isReadByGroup()
        ? PowerOfTen.above(dropped[0]) * columns.cap(measure)
        : dropped[measure];
  }

  void write(WireWriter out) {
    groups.write(out);
    otherParts.write(out);
    Arrays.stream(otherGroups).forEach(total -> total.write(out));
    Arrays.stream(dropped).forEach(out::real);
    out.number(bytes);
  }

  /** Fills an empty slice with what {@link #write} wrote. */
  SliceTotals read(WireReader in) {
    return read(in, anyShard);
  }

  /** The same for what was written under another number of shards, which it then forgets. */
  SliceTotals read(WireReader in, int savedShards) {
    groups.read(in);
    otherParts.read(in);
    for (int shard = 0; shard <= savedShards; shard++) {
      otherGroups[savedShards == anyShard ? shard : anyShard].read(in);
    }
    if (savedShards != anyShard) {
      otherGroups[anyShard].moveTo(anyShard);
      forgetShards();
    }
    Arrays.setAll(dropped, measure -> in.real());
    bytes = in.number();
    return this;
  }
}
