package dev.weir.core.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.aggregate.GroupNames;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompiledJobTest {

  private static final int SITE = 0;
  private static final int KIND = 1;
  private static final int BYTES = 2;
  private static final int DEVICE = 3;
  private static final Condition IS_HIT = new Condition.TextIn(KIND, List.of("hit"), false);
  private static final Condition IS_BIG = new Condition.Between(BYTES, 500, 1000, false);
  private static final Aggregate SUM = new Aggregate(BYTES, Condition.ALWAYS);

  @Test
  void filtersOnStratumFieldsCostReadersNothing() {
    CompiledJob compiled =
        compiled(query(List.of(SITE), SUM, Aggregate.count(IS_HIT), new Aggregate(BYTES, IS_HIT)));

    assertThat(compiled.terms()).hasSize(2);
    assertThat(compiled.countsNeedDecodes()).isFalse();
  }

  @Test
  void aConjunctionIsSplitBetweenMergerAndReader() {
    Aggregate bigHits = Aggregate.count(new Condition.All(List.of(IS_HIT, IS_BIG)));
    CompiledJob compiled = compiled(query(List.of(SITE), bigHits));

    CompiledJob.Output output = compiled.outputs().get(0);
    CompiledJob.Source source = output.sources().get(output.sourceOf().get(bigHits));
    assertThat(source.strata()).isEqualTo(new Condition.All(List.of(IS_HIT)));
    assertThat(compiled.terms().get(source.term()).residual())
        .isEqualTo(new Condition.All(List.of(IS_BIG)));
    assertThat(compiled.countsNeedDecodes()).isTrue();
  }

  @Test
  void queriesShareTheSumsThatTheyHaveInCommon() {
    CompiledJob compiled =
        compiled(
            query(List.of(SITE), SUM, Aggregate.count(IS_BIG)),
            query(List.of(KIND), Aggregate.count(IS_BIG), SUM));

    assertThat(compiled.terms()).hasSize(3);
  }

  @Test
  void rowsAreKeptOnlyForWhatBreakdownsRead() {
    CompiledJob compiled =
        compiled(query(List.of(SITE), SUM), query(List.of(SITE, DEVICE), Aggregate.count(IS_HIT)));

    assertThat(compiled.outputs())
        .extracting(CompiledJob.Output::breakdown)
        .containsExactly(false, true);
    assertThat(compiled.divisions())
        .singleElement()
        .satisfies(division -> assertThat(division.fields()).containsExactly(DEVICE))
        .satisfies(
            division -> assertThat(compiled.terms().get(division.term()).channel()).isZero());
  }

  @Test
  void shardsSpreadTheGroupsAndSplitNone() {
    CompiledJob compiled = compiled(query(List.of(SITE, KIND), SUM), query(List.of(SITE), SUM));

    Set<Integer> used = new HashSet<>();
    for (int site = 0; site < 100; site++) {
      int shard = compiled.shardOf(stratum("s" + site, "hit"), 4);
      assertThat(compiled.shardOf(stratum("s" + site, "miss"), 4)).isEqualTo(shard);
      used.add(shard);
    }
    assertThat(used).containsExactlyInAnyOrder(0, 1, 2, 3);
  }

  @Test
  void queriesWithNoFieldInCommonAreMergedInOneShard() {
    CompiledJob compiled = compiled(query(List.of(SITE), SUM), query(List.of(KIND), SUM));

    assertThat(IntStream.range(0, 100).map(site -> compiled.shardOf(stratum("s" + site, "hit"), 4)))
        .containsOnly(0);
  }

  @Test
  void aStratumIsInTheShardWhereEarlierBuildsPutIt() {
    CompiledJob compiled = compiled(query(List.of(SITE, KIND), SUM), query(List.of(SITE), SUM));
    for (String site : List.of("", "a", "Zürich", "ø", "x😀y", "long".repeat(100))) {
      long hash = Hashing.komihash5_0().hashStream().putString(site).getAsLong();
      Stratum stratum = new Stratum(GroupNames.spell(List.of(site, "hit")));

      assertThat(compiled.shardOf(stratum, 1000)).isEqualTo(Math.floorMod(hash, 1000));
    }
  }

  private static Stratum stratum(String site, String kind) {
    Event event = new Event(2);
    event.setText(SITE, site.getBytes(UTF_8), 0, site.length());
    event.setText(KIND, kind.getBytes(UTF_8), 0, kind.length());
    byte[] name = new byte[Stratum.MAX_BYTES];
    return new Stratum(Arrays.copyOf(name, Stratum.spell(new int[] {SITE, KIND}, event, name)));
  }

  private static Query query(List<Integer> groupBy, Aggregate... aggregates) {
    List<Measure> measures = Stream.of(aggregates).map(each -> Measure.of("m", each)).toList();
    return new Query("q", groupBy, Condition.ALWAYS, measures, 0.01, 0.95, 2000);
  }

  private static CompiledJob compiled(Query... queries) {
    List<Field> fields =
        List.of(
            Field.text("site"),
            Field.text("kind"),
            Field.integer("bytes", 0, 1000),
            Field.text("device").asOptional());
    return new CompiledJob(
        new Job(
            "n",
            "t",
            fields,
            List.of(SITE, KIND),
            Optional.of('|'),
            10_000,
            List.of(queries),
            0,
            16,
            16,
            true,
            Job.Recounts.ALL,
            Job.Bounds.LEARNED));
  }
}
