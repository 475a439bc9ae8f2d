package dev.weir.gateway.http;

import dev.weir.core.merge.Result.Basis;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.store.RangeTotals.Sum;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.RegionSums;
import dev.weir.gateway.totals.TotalsMemory;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A region's totals. They are ranked and paged only once all regions' are added.
 *
 * @param allowed the groups that the caller may be given, in the positions of {@code by}
 * @param own has every group that matches
 * @param withoutRows the total of any other group, which may have had events all the same
 */
record RegionTotals(
    TotalsRules rules,
    TotalsMemory memory,
    RegionScope scope,
    GroupFilter allowed,
    TotalsResponse own,
    GroupTotal withoutRows,
    long latestMs,
    TotalsOrder order,
    Function<TotalsResponse, ChunkedBody> format)
    implements RegionPart {

  private static final List<Basis> BASES = List.of(Basis.values());

  private record Rows(Map<GroupKeyValues, GroupTotal> byGroup, GroupTotal withoutRows) {}

  @Override
  public String meaning() {
    return RegionPart.meaningOf(rules.job(), rules.query()) + rules.names();
  }

  @Override
  public Staleness staleness() {
    return own.staleness();
  }

  @Override
  public int size() {
    return own.rows().size();
  }

  @Override
  public void writeRows(WireWriter out) {
    WindowCountsByCertainty its = own.counts();
    UnusedEvents unused = own.unused().counts();
    out.number(size()).number(own.range().fromMs()).number(own.range().toMs());
    out.flag(own.range().clipped());
    out.flag(own.clippedByChange()).flag(own.uncertainCut());
    IntStream.of(its.exact(), its.recounted(), its.estimated(), its.open()).forEach(out::number);
    IntStream.of(its.missing(), its.uncounted(), its.late()).forEach(out::number);
    out.number(unused.invalid()).number(unused.late()).number(unused.wild());
    out.flag(own.unused().pastTolerance());
    write(withoutRows, out);
    own.rows().forEach(row -> write(row, out));
  }

  private static void write(GroupTotal total, WireWriter out) {
    RegionPart.write(out, total.group()).list(total.bounds(), RegionPart::write);
    out.number(BASES.indexOf(total.basis())).list(total.reasons(), (it, to) -> to.text(it));
    out.flag(total.sawInvalidInput()).number(total.pace().size());
    total.pace().forEach((name, most) -> out.text(name).real(most));
  }

  private static GroupTotal read(WireReader in) {
    return new GroupTotal(
        RegionPart.readGroup(in),
        in.list(RegionPart::readBound),
        BASES.get(in.integer()),
        in.list(WireReader::text),
        in.flag(),
        readPace(in));
  }

  private static Map<String, Double> readPace(WireReader in) {
    Map<String, Double> pace = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      pace.put(in.text().intern(), in.real());
    }
    return pace;
  }

  @Override
  public ChunkedBody plus(List<WireReader> others, Staleness ofAll, boolean alone) {
    List<Integer> sizes = others.stream().map(WireReader::integer).toList();
    long allRows = sizes.stream().mapToLong(size -> size).sum() + size();
    memory.require(TotalsMemory.bytesFor(rules, allRows, 0), alone);
    List<Rows> regions = new ArrayList<>(List.of(new Rows(new HashMap<>(), withoutRows)));
    own.rows().forEach(row -> regions.get(0).byGroup.put(row.group(), row));
    List<RequestedWindowRange> ranges =
        others.stream()
            .map(in -> new RequestedWindowRange(in.number(), in.number(), in.flag()))
            .toList();
    RequestedWindowRange range = commonRange(own.range(), ranges);
    TotalsResponse all = own;
    long changedMs = own.clippedByChange() ? own.range().fromMs() : 0;
    for (int nth = 0; nth < others.size(); nth++) {
      WireReader in = others.get(nth);
      boolean isClippedByChange = in.flag();
      changedMs = Math.max(changedMs, isClippedByChange ? ranges.get(nth).fromMs() : 0);
      all = plusHeading(all, isClippedByChange, in);
      Rows rows = new Rows(new HashMap<>(), read(in));
      for (int left = sizes.get(nth); left > 0; left--) {
        GroupTotal row = read(in);
        rows.byGroup.put(row.group(), row);
      }
      regions.add(rows);
    }
    Set<GroupKeyValues> groups = new HashSet<>();
    regions.forEach(region -> groups.addAll(region.byGroup.keySet()));
    // A region that changed the query later than another has left out its events in between.
    boolean lacksARegion = !ofAll.regions().isEmpty() || changedMs > range.fromMs();
    List<GroupTotal> sums =
        groups.stream()
            .filter(allowed::test)
            .map(group -> sumOf(group, regions, lacksARegion))
            .toList();
    Ranking page = Ranking.of(rules, new Sum(sums, all.counts(), all.unused().counts()), order);
    return format.apply(
        new TotalsResponse(
            own.query(),
            range,
            all.clippedByChange(),
            all.uncertainCut(),
            ofAll,
            all.counts(),
            all.unused(),
            own.by(),
            own.measures(),
            page.matches(),
            page.first().totals(),
            page.leaders().next(latestMs)));
  }

  private GroupTotal sumOf(GroupKeyValues group, List<Rows> regions, boolean lacksARegion) {
    List<GroupTotal> rows = new ArrayList<>();
    List<GroupTotal> absent = new ArrayList<>();
    for (Rows region : regions) {
      GroupTotal row = region.byGroup.get(group);
      (row == null ? absent : rows).add(row == null ? region.withoutRows : row);
    }
    return RegionSums.of(rules, group, rows, absent, lacksARegion);
  }

  /**
   * The range of the sum. Each region's must be just that, less any time before the region began.
   * One that began after the range has no windows, and so says nothing of where the range ends.
   */
  private static RequestedWindowRange commonRange(
      RequestedWindowRange own, List<RequestedWindowRange> others) {
    List<RequestedWindowRange> all = Stream.concat(Stream.of(own), others.stream()).toList();
    boolean isClipped = all.stream().anyMatch(RequestedWindowRange::clipped);
    List<RequestedWindowRange> filled = all.stream().filter(it -> it.fromMs() < it.toMs()).toList();
    if (filled.isEmpty()) {
      long atMs = all.stream().mapToLong(RequestedWindowRange::fromMs).min().orElseThrow();
      return new RequestedWindowRange(atMs, atMs, isClipped);
    }
    long fromMs = filled.stream().mapToLong(RequestedWindowRange::fromMs).min().orElseThrow();
    long toMs = filled.stream().mapToLong(RequestedWindowRange::toMs).max().orElseThrow();
    for (RequestedWindowRange each : all) {
      if (each.fromMs() != fromMs && !each.clipped()) {
        throw Peer.mismatch(
            "The regions had different windows at that start. Give another 'from'.");
      } else if (each.toMs() != Math.max(each.fromMs(), toMs)) {
        throw Peer.mismatch("The regions had different windows at that end. Give another 'to'.");
      }
    }
    return new RequestedWindowRange(fromMs, toMs, isClipped);
  }

  private static TotalsResponse plusHeading(
      TotalsResponse sum, boolean isClippedByChange, WireReader in) {
    boolean hasUncertainCut = in.flag();
    var counts =
        new WindowCountsByCertainty(
            in.integer(),
            in.integer(),
            in.integer(),
            in.integer(),
            in.integer(),
            in.integer(),
            in.integer());
    var unused = new UnusedEvents(0, in.number(), in.number(), in.number(), 0, Map.of());
    boolean isPastTolerance = in.flag();
    return new TotalsResponse(
        sum.query(),
        sum.range(),
        isClippedByChange || sum.clippedByChange(),
        hasUncertainCut || sum.uncertainCut(),
        sum.staleness(),
        counts.plus(sum.counts()),
        new ShownUnusedEvents(
            unused.plus(sum.unused().counts()), isPastTolerance || sum.unused().pastTolerance()),
        sum.by(),
        sum.measures(),
        sum.groups(),
        sum.rows(),
        sum.next());
  }
}
