package dev.weir.query.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.recount.ExactPartitionScan;
import dev.weir.core.recount.NodeRecountQueue;
import dev.weir.core.recount.RecountAssembler;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.lang.ref.WeakReference;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Windows with more groups, or longer names, than a live result has rows for. */
class LargeRecountTest {

  private static final Job JOB =
      JobFile.parse(
          """
          topic: ads
          key: campaign|region
          fields:
            campaign: {type: text}
            region: {type: text}
            site: {type: text}
            cost: {type: integer, min: 0, max: 10}
          queries:
            by_campaign:
              sql: SELECT campaign, SUM(cost) AS spend FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign
            by_region:
              sql: SELECT region, SUM(cost) AS spend FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), region
            by_site:
              sql: SELECT site, SUM(cost) AS spend FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), site
          """);

  private static final CompiledJob COMPILED = RecountResultBuilder.compiled(JOB, JOB.queries());

  private record Ad(String campaign, String site) implements Written {

    @Override
    public byte[] key() {
      return new byte[0];
    }

    @Override
    public byte[] value() {
      return "{\"campaign\":\"%s\",\"region\":\"eu\",\"site\":\"%s\",\"cost\":3,\"id\":%d}"
          .formatted(campaign, site, (1L << 60) + 1)
          .getBytes(UTF_8);
    }
  }

  /** As the topic holds them. */
  private final List<byte[]> partials = new ArrayList<>();

  private CompiledJob scanned = COMPILED;
  private int largestPartialBytes = Integer.MAX_VALUE;

  @Test
  void partialsAreCutToFitATopicThatTakesLess() {
    scan(0, campaigns(100_000));
    largestPartialBytes = partials.stream().mapToInt(each -> each.length).max().orElseThrow() - 1;
    partials.clear();

    scan(0, campaigns(100_000));

    assertThat(partials).allMatch(each -> each.length <= largestPartialBytes);
    assertThat(spend(recount(1000, this::handOver).get(1))).isEqualTo(Map.of("eu", 300_000.0));
  }

  /** The change comes at several places in a partial. */
  @ParameterizedTest
  @ValueSource(ints = {100_000, 110_000, 120_000})
  void partialsStillFitWhenLongNamesFollowShortOnes(int shortNames) {
    largestPartialBytes = 1 << 20;
    var random = new Random(1);
    List<Ad> ads = new ArrayList<>(campaigns(shortNames));
    for (int n = 0; n < 10_000; n++) {
      ads.add(new Ad(new BigInteger(1500, random).toString(36), "s"));
    }

    scan(0, ads);

    assertThat(partials.stream().map(each -> each.length))
        .allMatch(bytes -> bytes <= largestPartialBytes);
  }

  @Test
  void aLongNameGetsARowOfItsOwnAndCostsTheOthersNothing() {
    String odd = "x".repeat(200_000);
    scan(0, List.of(new Ad("c", "s"), new Ad(odd, "s"), new Ad("c", odd)));

    List<Result.Answer> answers = recount(1000, this::handOver);

    assertThat(spend(answers.get(0))).isEqualTo(Map.of("c", 6.0, odd, 3.0));
    assertThat(spend(answers.get(2))).isEqualTo(Map.of("s", 6.0, odd, 3.0));
  }

  @Test
  void aFloodOfNamesIsAddedUpAShareAtATime() {
    scan(0, campaigns(3000));
    scan(1, campaigns(10));

    List<Result.Answer> answers = recount(1000, this::handOver);

    Map<String, Double> byCampaign = spend(answers.get(0));
    assertThat(byCampaign).hasSize(3000).containsEntry("c9", 6.0).containsEntry("c10", 3.0);
    assertThat(spend(answers.get(1))).isEqualTo(Map.of("eu", 9030.0));
    assertThat(spend(answers.get(2))).isEqualTo(Map.of("s", 9030.0));
  }

  @Test
  void oneBatchMayHaveMoreNamesThanAPartial() {
    scan(0, campaigns(140_000));

    assertThat(spend(recount(1000, this::handOver).get(1))).isEqualTo(Map.of("eu", 420_000.0));
  }

  @Test
  void oneBatchMayHaveMoreBytesOfNamesThanAPartial() {
    scan(0, IntStream.range(0, 12_000).mapToObj(n -> new Ad(n + "x".repeat(900), "s")).toList());

    assertThat(spend(recount(100_000, this::handOver).get(0))).hasSize(12_000);
  }

  @Test
  void namesMayBeFarLongerThanTheirEvents() {
    Job job =
        JobFile.parse(
            """
        topic: ads
        fields:
          campaign: {type: text}
          cost: {type: integer, min: 0, max: 10}
        queries:
          by_name:
            sql: >
              SELECT campaign || '%1$s' AS name, SUM(cost) AS spend
              FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign || '%1$s'
        """
                .formatted("x".repeat(2000)));
    scanned = RecountResultBuilder.compiled(job, job.queries());
    scan(0, campaigns(8000));

    var assembler = new RecountAssembler(scanned, 0, 0, 1_000_000, this::handOver);

    assertThat(spend(assembler.assemble().orElseThrow().result().answers().get(0)).size())
        .isEqualTo(8000);
  }

  @Test
  void aFloodOfValuesOutsideTheKeyIsAddedUpAShareAtATime() {
    List<Ad> ads = IntStream.range(0, 5000).mapToObj(n -> new Ad("c" + n % 20, "s" + n)).toList();
    scan(0, ads);
    scan(1, ads.subList(0, 10));
    var assembler = new RecountAssembler(COMPILED, 0, 0, 300, this::handOver);
    List<Result.Row> rows = new ArrayList<>();

    assertThat(assembler.forEachShare(2, part -> rows.addAll(part.rows()))).isTrue();

    assertThat(rows.stream().map(Result.Row::group)).hasSize(5000).doesNotHaveDuplicates();
    for (Result.Row row : rows) {
      assertThat(row.measures().get(0))
          .isEqualTo(Bound.exact(row.group().get(0).length() == 2 ? 6 : 3));
    }
  }

  @Test
  void suchAFloodKeepsItsExtremesAndSketches() {
    Job job =
        JobFile.parse(
            """
        topic: ads
        key: campaign|region
        fields:
          campaign: {type: text}
          region: {type: text}
          site: {type: text}
          cost: {type: integer, min: 0, max: 10}
        queries:
          by_site:
            sql: >
              SELECT region, site, MAX(cost) AS top, APPROX_COUNT_DISTINCT(campaign) AS buyers
              FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), region, site
        """);
    scanned = RecountResultBuilder.compiled(job, job.queries());
    scan(0, IntStream.range(0, 6000).mapToObj(n -> new Ad("c" + n % 2, "s" + n / 2)).toList());
    var assembler = new RecountAssembler(scanned, 0, 0, 300, this::handOver);
    List<Result.Row> rows = new ArrayList<>();

    assertThat(assembler.forEachShare(0, part -> rows.addAll(part.rows()))).isTrue();

    assertThat(rows.stream().map(row -> row.measures().stream().map(Bound::estimate).toList()))
        .hasSize(3000)
        .containsOnly(List.of(3.0, 2.0));
  }

  @Test
  void aScanWithLittleHeapHoldsFewerNamesAtATime() {
    scan(0, campaigns(30_000), 6000 * BatchScanner.heapBytesOfStratum(COMPILED));

    handOver(partial -> assertThat(partial.strata()).isLessThanOrEqualTo(6000));
    assertThat(spend(recount(1000, this::handOver).get(1))).isEqualTo(Map.of("eu", 90_000.0));
  }

  @Test
  void aScanKeepsNoNameOnceItsPartialIsSent() {
    List<Ad> ads = campaigns(100_000);
    var setup =
        new BatchScanner.Setup(COMPILED, Decoders.of(COMPILED.job()), 0, 1, (p, offset, why) -> {});
    var task = new NodeRecountQueue.Task(1, 0, 0, PartitionWindowOffsets.UNKNOWN);
    var scan = new ExactPartitionScan(setup, task, 0, 4 << 20, sent -> {});
    var block = new SaleBlock(0, ads);
    var read = new CompletenessCheckedRead(scan.range(), scan);
    read.locatedExactly(0);
    long beforeBytes = liveBytes();

    read.take(block);

    assertThat(liveBytes() - beforeBytes).isLessThan(30 << 20);
    read.provenEnd();
  }

  private static long liveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Each partition's partial repeats every name, so together they can be larger than the heap. */
  @Test
  void noPartialIsKeptOnceItIsAdded() {
    IntStream.range(0, 3).forEach(partition -> scan(partition, campaigns(10)));
    List<WeakReference<Partial>> handed = new ArrayList<>();

    recount(
        1000,
        receiver -> {
          handOver(receiver.andThen(partial -> handed.add(new WeakReference<>(partial))));
          System.gc();
          assertThat(handed).hasSize(3).allMatch(partial -> partial.get() == null);
          return true;
        });
  }

  /** As one of another build can be, during an upgrade. */
  @Test
  void aPartialInAnotherLayoutOnlyMakesTheRecountBeginAgain() {
    scan(0, campaigns(10));
    CompiledJob other = RecountResultBuilder.compiled(JOB, JOB.queries().subList(0, 1));

    assertThat(new RecountAssembler(other, 0, 0, 1000, this::handOver).assemble()).isEmpty();
  }

  @Test
  void aFloodOfAnySizeIsRecounted() {
    scan(0, campaigns(1000));

    assertThat(spend(recount(100, this::handOver).get(0))).hasSize(1000);
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: PACING-3, a name of over a megabyte",
      withExceptions = AssertionError.class)
  void aNameOfAnyLengthCostsTheOthersNothing() {
    scan(0, List.of(new Ad("c", "s"), new Ad("x".repeat(1_100_000), "s")));

    assertThat(spend(recount(1000, this::handOver).get(0))).containsEntry("c", 3.0);
  }

  @Test
  void aNameOfOverAMegabyteCostsOnlyItsOwnQueryTheRecount() {
    scan(0, List.of(new Ad("c", "s"), new Ad("c", "x".repeat(1_100_000))));

    List<Result.Answer> answers = recount(1000, this::handOver);

    assertThat(RecountResultBuilder.isExact(answers.get(2))).isFalse();
    assertThat(spend(answers.get(0))).isEqualTo(Map.of("c", 6.0));
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-61, a recount that is too large is given up",
      withExceptions = AssertionError.class)
  void aWindowWithSoLongANameIsRecountedAllTheSame() {
    scan(0, List.of(new Ad("c", "s"), new Ad("c", "x".repeat(1_100_000))));

    assertThat(spend(recount(1000, this::handOver).get(2))).containsEntry("s", 3.0);
  }

  @Test
  void soLongANameInTheKeyIsNotPassedOverAsIfTheRestWereExact() {
    scan(0, List.of(new Ad("c", "s"), new Ad("x".repeat(1_100_000), "s")));

    assertThat(RecountResultBuilder.isExact(recount(1000, this::handOver).get(0))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"MAX(id)", "MIN(id)", "SUM(id)", "AVG(id)"})
  void aValueThatADoubleMustRoundCostsNoOtherValueItsRecount(String rounded) {
    Job job =
        JobFile.parse(
            """
            topic: ads
            fields:
              campaign: {type: text}
              cost: {type: integer, min: 0, max: 10}
              id: {type: integer, min: 0}
            queries:
              q:
                sql: SELECT campaign, SUM(cost) AS spend, %s AS large FROM ads GROUP BY TUMBLE(INTERVAL '10' SECOND), campaign
            """
                .formatted(rounded));
    scanned = RecountResultBuilder.compiled(job, job.queries());
    scan(0, List.of(new Ad("c", "s"), new Ad("d", "s")));
    var assembler = new RecountAssembler(scanned, 0, 0, 1000, this::handOver);
    List<Result.Row> rows = new ArrayList<>();

    assertThat(assembler.forEachShare(0, part -> rows.addAll(part.rows()))).isTrue();

    assertThat(rows).hasSize(2);
    for (Result.Row row : rows) {
      assertThat(row.measures().get(0).low()).isEqualTo(row.measures().get(0).high()).isEqualTo(3);
      assertThat(row.measures().get(1).low()).isLessThan(0x1p60);
      assertThat(row.measures().get(1).high()).isGreaterThan(0x1p60);
    }
  }

  private static List<Ad> campaigns(int count) {
    return IntStream.range(0, count).mapToObj(n -> new Ad("c" + n, "s")).toList();
  }

  private void scan(int partition, List<Ad> ads) {
    scan(partition, ads, Long.MAX_VALUE);
  }

  private void scan(int partition, List<Ad> ads, long heapBytes) {
    var setup =
        new BatchScanner.Setup(scanned, Decoders.of(scanned.job()), 0, 1, (p, offset, why) -> {});
    var task = new NodeRecountQueue.Task(1, 0, partition, PartitionWindowOffsets.UNKNOWN);
    var scan =
        new ExactPartitionScan(
            setup, task, 0, heapBytes, sent -> partials.add(sent.get(0).toBytes()));
    scan.limitPartialsTo(largestPartialBytes);
    var read = new CompletenessCheckedRead(scan.range(), scan);
    read.locatedExactly(0);
    read.take(new SaleBlock(0, ads));
    read.provenEnd();
  }

  private boolean handOver(Consumer<Partial> receiver) {
    partials.forEach(bytes -> receiver.accept(Partial.parse(bytes).orElseThrow()));
    return true;
  }

  private static List<Result.Answer> recount(int room, RecountAssembler.Partials source) {
    var assembler = new RecountAssembler(COMPILED, 0, 0, room, source);
    List<Result.Answer> answers = assembler.assemble().orElseThrow().result().answers();
    return IntStream.range(0, answers.size())
        .mapToObj(
            query ->
                RecountResultBuilder.isExact(answers.get(query))
                    ? answers.get(query)
                    : joinedShares(assembler, query, room).orElse(answers.get(query)))
        .toList();
  }

  private static Optional<Result.Answer> joinedShares(
      RecountAssembler assembler, int query, int room) {
    List<Result.Answer> parts = new ArrayList<>();
    if (!assembler.forEachShare(query, parts::add)) {
      return Optional.empty();
    }
    // A unit of room holds about ten strata of the tail.
    assertThat(parts)
        .allMatch(part -> RecountResultBuilder.isExact(part) && part.rows().size() <= 12 * room);
    List<Result.Row> rows = parts.stream().flatMap(part -> part.rows().stream()).toList();
    Result.Answer any = parts.get(0);
    return Optional.of(new Result.Answer(any.query(), rows, any.unlisted(), any.reasons()));
  }

  private static Map<String, Double> spend(Result.Answer answer) {
    assertThat(RecountResultBuilder.isExact(answer)).as("the recount is exact").isTrue();
    Map<String, Double> spend = new HashMap<>();
    for (Result.Row row : answer.rows()) {
      Bound sum = row.measures().get(0);
      assertThat(spend.put(row.group().get(0), sum.estimate())).isNull();
    }
    return spend;
  }
}
