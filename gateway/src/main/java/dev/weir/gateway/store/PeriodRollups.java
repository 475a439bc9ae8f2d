package dev.weir.gateway.store;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.Certainty;
import dev.weir.gateway.totals.TotalsRules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The rollups of a quarter of an hour or of a day, without any record of single windows.
 *
 * @param shards for each, a rollup for every certainty that one of its windows has
 */
record PeriodRollups(List<Map<Certainty, Rollup>> shards) {

  private static final int VERSION = 1;

  static PeriodRollups ofQuarter(List<ShardQuarterHourSums> shards) {
    return new PeriodRollups(shards.stream().map(ShardQuarterHourSums::rollupsInUse).toList());
  }

  /** The rollups of one certainty, in the order of their shards. */
  List<Rollup> of(Certainty certainty) {
    return shards.stream().map(shard -> shard.get(certainty)).filter(Objects::nonNull).toList();
  }

  long bytes() {
    return shards.stream().flatMap(shard -> shard.values().stream()).mapToLong(Rollup::bytes).sum();
  }

  static long bytesOf(List<PeriodRollups> periods) {
    return periods.stream().mapToLong(PeriodRollups::bytes).sum();
  }

  /** One shard's rollups over several periods. */
  static Map<Certainty, Rollup> sumOfShard(
      TotalsRules rules, List<PeriodRollups> periods, int shard, PageSpace space) {
    Map<Certainty, Rollup> sums = new EnumMap<>(Certainty.class);
    periods.stream()
        .flatMap(period -> period.shards.get(shard).values().stream())
        .collect(Collectors.groupingBy(Rollup::certainty))
        .forEach(
            (certainty, terms) ->
                sums.put(certainty, Rollup.sumOf(rules, certainty, terms).merged(space)));
    return sums;
  }

  /**
   * The exact rollups of all shards over some periods, added to earlier ones. Each shard is merged
   * by itself first, since its tables have much the same groups.
   */
  static Rollup exactSum(
      TotalsRules rules, List<Rollup> earlier, List<PeriodRollups> periods, PageSpace scratch) {
    List<Rollup> all = new ArrayList<>(earlier);
    for (int shard = 0; shard < periods.get(0).shards.size(); shard++) {
      List<Rollup> terms = new ArrayList<>();
      for (PeriodRollups period : periods) {
        Optional.ofNullable(period.shards.get(shard).get(Certainty.EXACT)).ifPresent(terms::add);
      }
      all.add(Rollup.sumOf(rules, Certainty.EXACT, terms).merged(scratch));
    }
    return Rollup.sumOf(rules, Certainty.EXACT, all);
  }

  static void writeShard(Map<Certainty, Rollup> shard, WireWriter out) {
    out.number(VERSION);
    for (Certainty certainty : Certainty.values()) {
      out.flag(shard.containsKey(certainty));
      Optional.ofNullable(shard.get(certainty)).ifPresent(rollup -> rollup.write(out));
    }
  }

  static Optional<Map<Certainty, Rollup>> parseShard(
      List<ByteBuffer> bytes, TotalsRules rules, PageSpace space) {
    return WireReader.parsePieces(
        bytes, in -> in.number() == VERSION ? readShard(in, rules, space) : null);
  }

  private static Map<Certainty, Rollup> readShard(
      WireReader in, TotalsRules rules, PageSpace space) {
    Map<Certainty, Rollup> shard = new EnumMap<>(Certainty.class);
    for (Certainty certainty : Certainty.values()) {
      if (in.flag()) {
        shard.put(certainty, Rollup.none(rules, certainty).read(in, space));
      }
    }
    return shard;
  }
}
