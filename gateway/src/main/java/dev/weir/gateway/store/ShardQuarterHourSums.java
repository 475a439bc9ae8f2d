package dev.weir.gateway.store;

import dev.weir.core.format.Migrations;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.WindowEvents;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * All that is kept of one query and shard for one {@link QuarterHourSums}: a {@link
 * WindowIndexEntry} for each window, and a {@link Rollup} for each certainty. It is what gateways
 * save in Kafka. Immutable.
 *
 * <p>A recount never subtracts the result that it replaces, since a worst case of 10^15 cannot be
 * taken out of a sum of doubles again. The rollup that held the result is added up anew without it.
 * Keeping certainties apart makes that cheap: the exact windows, which are most, are left alone.
 */
public final class ShardQuarterHourSums {

  private static final int VERSION = 4;

  /** Identifies the sums of one query, shard and quarter of an hour. */
  public record Key(String query, int shard, long periodMs) {}

  /**
   * Identifies the content of some sums. Results and recounts are each added in the order of the
   * log, so two with the same key and edition are equal, whichever gateways made them.
   */
  public record Edition(int results, int recounts, boolean hasSums) {}

  private final TotalsRules totalling;
  private final Key key;

  /** In order of time. */
  private final List<WindowIndexEntry> entries;

  /** Empty if they were given up for lack of memory. */
  private final Map<Certainty, Rollup> rollups;

  /** 0 until they are first asked for. */
  private volatile long bytes;

  public ShardQuarterHourSums(TotalsRules totalling, int shard, long periodMs) {
    this(
        totalling,
        new Key(totalling.key(), shard, periodMs),
        List.of(),
        new EnumMap<>(Certainty.class));
    for (Certainty certainty : Certainty.values()) {
      rollups.put(certainty, Rollup.none(totalling, certainty));
    }
  }

  private ShardQuarterHourSums(
      TotalsRules totalling,
      Key key,
      List<WindowIndexEntry> entries,
      Map<Certainty, Rollup> rollups) {
    this.totalling = totalling;
    this.key = key;
    this.entries = entries;
    this.rollups = rollups;
  }

  public Key key() {
    return key;
  }

  public Edition edition() {
    int recounts = entries.stream().mapToInt(WindowIndexEntry::recounts).sum();
    return new Edition(entries.size(), recounts, hasSums());
  }

  public List<WindowIndexEntry> entries() {
    return entries;
  }

  Optional<WindowIndexEntry> entry(long positionMs) {
    int index = indexOf(positionMs);
    return index < 0 ? Optional.empty() : Optional.of(entries.get(index));
  }

  private int indexOf(long positionMs) {
    WindowIndexEntry probe = new WindowIndexEntry(positionMs, false, null, null, null);
    return Collections.binarySearch(
        entries, probe, Comparator.comparingLong(WindowIndexEntry::positionMs));
  }

  boolean hasSums() {
    return !rollups.isEmpty();
  }

  /** The rollups of the certainties that its windows have. */
  Map<Certainty, Rollup> rollupsInUse() {
    Map<Certainty, Rollup> used = new EnumMap<>(Certainty.class);
    entries.forEach(entry -> used.computeIfAbsent(entry.certainty(), rollups::get));
    return used;
  }

  int unmergedTerms() {
    return rollups.values().stream().mapToInt(Rollup::unmergedTerms).sum();
  }

  /** The same with its rollups merged, or without them if they have grown too large to keep up. */
  ShardQuarterHourSums merged(StoreRoom room, long mostBytes) {
    return merged(room, mostBytes, rollup -> true);
  }

  /** Whether any rollup that passes a test has terms to merge. */
  boolean hasUnmerged(Predicate<Rollup> test) {
    return rollups.values().stream().anyMatch(its -> its.unmergedTerms() > 0 && test.test(its));
  }

  ShardQuarterHourSums merged(StoreRoom room, long mostBytes, Predicate<Rollup> isDue) {
    boolean isFull =
        (entries.size() + 1) * totalling.schedule().slideMs() > QuarterHourSums.LENGTH_MS;
    PageSpace space =
        room.disk().forPagesOf(isFull ? DiskCache.Lifetime.A_DAY : DiskCache.Lifetime.SECONDS);
    Map<Certainty, Rollup> sums = new EnumMap<>(rollups);
    sums.replaceAll((certainty, rollup) -> isDue.test(rollup) ? rollup.merged(space) : rollup);
    var merged = new ShardQuarterHourSums(totalling, key, entries, sums);
    return merged.bytes() > mostBytes ? withoutSums() : merged;
  }

  ShardQuarterHourSums withoutSums() {
    return new ShardQuarterHourSums(totalling, key, entries, new EnumMap<>(Certainty.class));
  }

  /** The same entries with empty rollups, to which the rows of each are to be added again. */
  ShardQuarterHourSums emptied() {
    var none = new ShardQuarterHourSums(totalling, key.shard, key.periodMs);
    return new ShardQuarterHourSums(totalling, key, entries, none.rollups);
  }

  /** Adds the best rows of a window that has an entry, but is in no rollup. */
  ShardQuarterHourSums plusRows(ShardResult best) {
    Map<Certainty, Rollup> sums = new EnumMap<>(rollups);
    sums.computeIfPresent(
        entry(best.positionMs()).orElseThrow().certainty(),
        (same, rollup) -> rollup.plus(List.of(best)));
    return new ShardQuarterHourSums(totalling, key, entries, sums);
  }

  /** Empty unless a recount only repeats, at other offsets, the one that these sums have. */
  Optional<ShardQuarterHourSums> movedTo(ShardResult recount) {
    return entry(recount.positionMs())
        .filter(old -> old.isRepeatedBy(recount) && old.certainty() == totalling.certainty(recount))
        .map(
            old -> {
              List<WindowIndexEntry> changed = new ArrayList<>(entries);
              changed.set(indexOf(old.positionMs()), old.movedTo(recount.location()));
              return new ShardQuarterHourSums(totalling, key, changed, rollups);
            });
  }

  /** Adds the result of a window that has no entry yet. */
  public ShardQuarterHourSums plus(ShardResult result) {
    Certainty certainty = totalling.certainty(result);
    boolean late = result.late(totalling.schedule());
    List<WindowIndexEntry> more = new ArrayList<>(entries);
    more.add(
        -1 - indexOf(result.positionMs()),
        new WindowIndexEntry(
                result.positionMs(),
                late,
                result.location(),
                certainty,
                result.summary().stragglers())
            .with(result.summary().edges())
            .with(totalling.eventsOf(result)));
    Map<Certainty, Rollup> sums = new EnumMap<>(rollups);
    sums.computeIfPresent(certainty, (same, rollup) -> rollup.plus(List.of(result)));
    return new ShardQuarterHourSums(totalling, key, more, sums);
  }

  /** False if an older build saved them without counts that totals need. */
  public boolean hasAllCounts() {
    return entries.stream().allMatch(entry -> entry.events().isKnown());
  }

  boolean canUse(ShardResult recount) {
    return entry(recount.positionMs()).filter(entry -> entry.isImprovedBy(recount)).isPresent()
        && !recount.summary().hasUnseen();
  }

  /** The rows that {@link #recounted} needs: the window's own, and those in the same rollup. */
  List<ResultLocation> neededFor(ShardResult recount) {
    WindowIndexEntry old = entry(recount.positionMs()).orElseThrow();
    return entries.stream()
        .filter(each -> hasSums() ? each.certainty() == old.certainty() : each.equals(old))
        .map(WindowIndexEntry::best)
        .toList();
  }

  /** Whether these sums are an earlier one's with exactly one more recount. */
  boolean follows(ShardQuarterHourSums earlier) {
    return entries.size() == earlier.entries.size()
        && edition().recounts == earlier.edition().recounts + 1;
  }

  /** Checks a window's result against its recount, and puts the recount in its place. */
  ShardQuarterHourSums recounted(ShardResult recount, Map<ResultLocation, ShardResult> rows) {
    int index = indexOf(recount.positionMs());
    WindowIndexEntry old = entries.get(index);
    Certainty certainty = totalling.certainty(recount);
    BoundMissCounts checks =
        old.isRecounted()
            ? old.checks()
            : BoundMissCounts.of(totalling.query(), rows.get(old.result()), recount);
    List<WindowIndexEntry> changed = new ArrayList<>(entries);
    Map<Certainty, Rollup> sums = new EnumMap<>(rollups);
    if (hasSums()) {
      List<ShardResult> others =
          neededFor(recount).stream().filter(at -> !at.equals(old.best())).map(rows::get).toList();
      sums.put(old.certainty(), Rollup.none(totalling, old.certainty()).plus(others));
      sums.put(certainty, sums.get(certainty).plus(List.of(recount)));
    }
    changed.set(
        index,
        new WindowIndexEntry(
            old.positionMs(),
            old.late(),
            old.result(),
            certainty,
            recount.location(),
            checks,
            old.stragglers().max(recount.summary().stragglers()),
            totalling.eventsOf(recount),
            recount.isCorrection() ? old.recounts() + 1 : 0,
            recount.summary().edges()));
    return new ShardQuarterHourSums(totalling, key, changed, sums);
  }

  long bytes() {
    if (bytes == 0) {
      bytes = countBytes();
    }
    return bytes;
  }

  private long countBytes() {
    long entryBytes =
        entries.stream()
            .mapToLong(
                e ->
                    WindowIndexEntry.BYTES
                        + e.checks().bytes()
                        + e.events().unused().owners().byGroup().bytes())
            .sum();
    return entryBytes + rollups.values().stream().mapToLong(Rollup::bytes).sum();
  }

  /** Those of the windows that it holds until it is merged. They are not among its own. */
  long windowBytes() {
    return rollups.values().stream().mapToLong(Rollup::windowBytes).sum();
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter();
    write(out);
    return out.seal();
  }

  public void write(WireWriter out) {
    out.number(VERSION).text(key.query).number(key.shard).number(key.periodMs);
    out.number(entries.size());
    entries.forEach(entry -> entry.write(out));
    out.flag(hasSums());
    rollups.values().forEach(rollup -> rollup.write(out));

    entries.forEach(entry -> entry.events().write(out));
    entries.forEach(entry -> entry.events().writeUnused(out));
    if (entries.stream().anyMatch(entry -> entry.events().isBySource())) {
      entries.forEach(entry -> entry.events().writeBySource(out));
    }
    if (entries.stream().anyMatch(entry -> entry.events().hasOwners())) {
      entries.forEach(entry -> entry.events().writeOwners(out));
    }
  }

  /**
   * Empty unless the bytes are whole, of a known version, and about a query of this job.
   *
   * @param rules gives those of a {@link Key}'s query, or null if the job has no such query
   */
  public static Optional<ShardQuarterHourSums> parse(
      byte[] bytes, Function<String, TotalsRules> rules, PageSpace space) {
    return parse(List.of(ByteBuffer.wrap(bytes)), rules, space);
  }

  /** The same for bytes in pieces. */
  public static Optional<ShardQuarterHourSums> parse(
      List<ByteBuffer> pieces, Function<String, TotalsRules> rules, PageSpace space) {
    return WireReader.parsePieces(pieces, in -> read(in, rules, space));
  }

  private static ShardQuarterHourSums read(
      WireReader in, Function<String, TotalsRules> rules, PageSpace space) {
    long version = in.number();
    TotalsRules totalling = rules.apply(in.text());
    Optional<OlderSums> older =
        Migrations.of(OlderSums.class).filter(its -> its.hasOneTable(version));
    if (totalling == null || (version != VERSION && older.isEmpty())) {
      return null;
    }
    ShardQuarterHourSums empty = new ShardQuarterHourSums(totalling, in.integer(), in.number());
    List<WindowIndexEntry> entries = new ArrayList<>();
    long previousMs = -1;
    for (int left = in.count(); left > 0; left--) {
      WindowIndexEntry entry = WindowIndexEntry.read(in, empty.key.shard);
      if (entry.positionMs() <= previousMs
          || QuarterHourSums.startOf(entry.positionMs()) != empty.key.periodMs) {
        return null;
      }
      previousMs = entry.positionMs();
      entries.add(entry);
    }
    Map<Certainty, Rollup> sums = new EnumMap<>(Certainty.class);
    if (in.flag()) {
      empty.rollups.forEach(
          (certainty, like) ->
              sums.put(
                  certainty,
                  older.isEmpty()
                      ? like.read(in, space)
                      : like.readOneTable(in, space, older.get()::readTable)));
    }
    if (in.remaining() > Integer.BYTES) {
      entries.replaceAll(entry -> entry.with(WindowEvents.read(in)));
    }
    if (in.remaining() > Integer.BYTES) {
      entries.replaceAll(entry -> entry.with(entry.events().readUnused(in)));
    } else if (totalling.query().isInEventTime()
        || sums.isEmpty()
        || sums.values().stream()
            .anyMatch(each -> each.reasons().contains(GroupTotal.INVALID_INPUT))) {
      entries.replaceAll(entry -> entry.with(WindowEvents.UNKNOWN));
    }
    if (in.hasMore()) {
      entries.replaceAll(entry -> entry.with(entry.events().readBySource(in)));
    }
    if (in.hasMore()) {
      entries.replaceAll(entry -> entry.with(entry.events().readOwners(in)));
    }
    return new ShardQuarterHourSums(empty.totalling, empty.key, entries, sums);
  }
}
