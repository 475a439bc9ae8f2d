package dev.weir.query.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.arrival.edge.CutDoubt;
import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.compose.Composer;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.Sources;
import dev.weir.core.merge.OutlierMemory;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.SamplePlanner;
import dev.weir.core.merge.SubsetCounts;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.recount.BillShortfalls;
import dev.weir.core.recount.EventTiming;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.LackingEvents;
import dev.weir.core.recount.Shortfall;
import dev.weir.core.recount.ShortfallCause;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.BatchSlice;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.query.JobFile;
import dev.weir.query.decode.Decoders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs with several sources, from bytes to results. Each source has one partition. */
class SourcesTest {
  private static final String SOURCES =
      """
      sources:
        wins:
          topic: w
          key: g
          fields: {g: {type: text}, cost: {type: integer, min: 0, max: 100}, site: {type: text, optional: true}}
        clicks:
          topic: c
          fields: {g: {type: text}, cost: {type: integer, min: 0, max: 9, optional: true}}
        sales:
          topic: s
          key: shop:campaign
          fields: {campaign: {type: text}, shop: {type: text}, price: {type: decimal, scale: 2, min: 0, max: 50}}
      tables: {owners: {columns: {id: {type: text}, owner: {type: text}}, rows: [[a, Ann], [b, Ann]]}}
      """;

  private static final String WINDOW = "TUMBLE(INTERVAL '10' SECOND)";

  private static final String PACING =
      "SELECT g, SUM(cost) AS spend, SUM(won) AS n, SUM(clicked) AS clicks, SUM(clicked) / SUM(won) AS ctr"
          + " FROM (SELECT g, cost, 1 AS won, 0 AS clicked FROM wins UNION ALL SELECT g, 0, 0, 1 FROM clicks)"
          + " GROUP BY "
          + WINDOW
          + ", g";

  private static final String OF_WINS =
      "SELECT g, SUM(cost) AS spend FROM wins GROUP BY " + WINDOW + ", g";

  private static final List<List<Written>> FEW =
      List.of(
          List.of(
              keyed("a", "{'g':'a','cost':10,'site':'x'}"),
              new Text("{'g':'a','cost':30}"),
              keyed("b", "{'g':'z','cost':5}")),
          List.of(keyed("b", "{'g':'a','cost':9}"), new Text("{'g':'c'}")),
          List.of(
              keyed("s1:a", "{'campaign':'z','shop':'s1','price':2.50}"),
              new Text("{'campaign':'b','shop':'s2','price':1}")));

  private final Random random = new Random(5);
  private long paneMs;

  private record Keyed(String text, String json) implements Written {
    @Override
    public byte[] key() {
      return text.getBytes(UTF_8);
    }

    @Override
    public byte[] value() {
      return new Text(json).value();
    }
  }

  static Written keyed(String key, String json) {
    return new Keyed(key, json);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          SELECT g, SUM(cost) AS x, SUM(n) AS y FROM (SELECT g, cost, 0 AS n FROM wins UNION ALL SELECT g, 0, 1 FROM clicks) GROUP BY W, g | a=40,1 b=5,0 c=0,1
          SELECT g, COUNT(*) AS x FROM clicks GROUP BY W, g | a=1 c=1
          SELECT id, SUM(m) AS x FROM (SELECT campaign AS id, price AS m FROM sales UNION ALL SELECT g, cost FROM wins) GROUP BY W, id | a=42.5 b=6
          SELECT kind, COUNT(*) AS x FROM (SELECT 'w' AS kind FROM wins UNION ALL SELECT 'c' FROM clicks UNION ALL SELECT 's' FROM sales) GROUP BY W, kind | c=2 s=2 w=3
          SELECT g, SUM(v) AS x, COUNT(v) AS y FROM (SELECT g, cost * 2 AS v FROM wins WHERE cost > 5 UNION ALL SELECT g, NULL FROM clicks) GROUP BY W, g | a=80,2 c=NaN,0
          SELECT owner, COUNT(*) AS x FROM (SELECT g FROM clicks UNION ALL SELECT campaign FROM sales WHERE shop = 's2') e JOIN owners o ON e.g = o.id GROUP BY W, owner | Ann=2
          SELECT who, COUNT(*) AS x FROM (SELECT owner AS who FROM clicks JOIN owners ON g = id UNION ALL SELECT shop FROM sales) GROUP BY W, who | Ann=1 s1=1 s2=1
          WITH e AS (SELECT g, cost, log_time FROM wins UNION ALL (SELECT g, cost, log_time FROM clicks)) SELECT g, MAX(cost) AS x, AVG(cost) AS y FROM TABLE(TUMBLE(TABLE e, DESCRIPTOR(log_time), INTERVAL '10' SECOND)) WHERE g <> 'c' GROUP BY window_start, window_end, g | a=30,16.3333 b=5,5
          SELECT site, SUM(c) AS x, AVG(c) AS y FROM (SELECT site, 0 AS c FROM wins UNION ALL SELECT CAST(NULL AS STRING), 3 FROM clicks) GROUP BY W, site | null=6,1.5 x=0,0
          """)
  void aUnionMeansWhatItDoesInSql(String sql, String expected) {
    Job job = job(sql.replace("BY W,", "BY " + WINDOW + ","));

    List<Result.Row> rows = window(job, FEW, 1, 1, 1).answers().get(0).rows();

    assertThat(rows).allMatch(row -> row.basis() == Result.Basis.EXACT);
    assertThat(rows.stream().map(SourcesTest::text).sorted().collect(Collectors.joining(" ")))
        .isEqualTo(expected);
  }

  private static String text(Result.Row row) {
    return row.group().get(0)
        + row.measures().stream()
            .map(
                bound ->
                    String.format(Locale.ROOT, "%.4f", bound.estimate()).replaceAll("\\.?0+$", ""))
            .collect(Collectors.joining(",", "=", ""));
  }

  @Test
  void sourcesMayDifferInFormat() {
    String avro =
        "topic: c\n    format: avro\n    schema: '{\"type\":\"record\",\"name\":\"C\",\"fields\":[{\"name\":\"g\",\"type\":\"string\"},{\"name\":\"cost\",\"type\":\"long\"}]}'";
    Job job = numbered(JobFile.parse(SOURCES.replace("topic: c", avro) + queries(PACING)));
    Written click = new Text("\2a\4"); // The text a, and then the number 2.

    Result result = window(job, List.of(FEW.get(0), List.of(click), List.of()), 1, 1, 1);

    assertThat(result.answers().get(0).rows())
        .map(SourcesTest::text)
        .containsExactlyInAnyOrder("a=40,2,1,0.5", "b=5,1,0,0");
  }

  @Test
  void aGroupHasTheNameThatTheUnionGivesIt() {
    Job job =
        job(
            "SELECT id, COUNT(*) AS n FROM (SELECT g AS id FROM wins UNION ALL SELECT g FROM clicks) GROUP BY "
                + WINDOW
                + ", id");

    assertThat(job.groupFields(job.queries().get(0))).extracting(Field::name).containsExactly("id");
  }

  @Test
  void skippedImpressionsLeaveClicksExactAndTheirRateAsNarrowAsTheyAre() {
    Job job = job(PACING);
    int groups = 20;
    int windows = 30;
    int misses = 0;
    for (int window = 0; window < windows; window++) {
      long[][] truth = new long[groups][3];
      List<List<Written>> events = List.of(new ArrayList<>(), new ArrayList<>(), List.of());
      for (int i = 0; i < 20_000; i++) {
        int g = random.nextInt(groups);
        int cost = random.nextInt(101);
        boolean isClick = random.nextInt(50) == 0;
        truth[g][0] += isClick ? 0 : cost;
        truth[g][isClick ? 2 : 1]++;
        events
            .get(isClick ? 1 : 0)
            .add(keyed("" + g, "{'g':'%d','cost':%d}".formatted(g, isClick ? 0 : cost)));
      }
      for (Result.Row row : window(job, events, 0.3, 1, 1).answers().get(0).rows()) {
        long[] its = truth[Integer.parseInt(row.group().get(0))];
        List<Bound> bounds = row.measures();
        assertThat(bounds.get(2)).isEqualTo(Bound.exact((double) its[2]));
        assertThat(bounds.get(1).isExact()).isFalse();
        assertThat(width(bounds.get(3))).isLessThan(1.1 * width(bounds.get(1)));
        misses +=
            misses(bounds.get(0), (double) its[0])
                + misses(bounds.get(1), (double) its[1])
                + misses(bounds.get(3), (double) its[2] / (double) its[1]);
      }
    }
    assertThat(misses).isLessThan((int) (0.05 * 3 * groups * windows));
  }

  @Test
  void aSketchSpansItsSourcesAndIsWidenedOnlyByThose() {
    Job job =
        job(
            "SELECT PERCENTILE(tap, 1) AS most, APPROX_COUNT_DISTINCT(g) AS names"
                + " FROM (SELECT g, cost AS tap FROM clicks UNION ALL SELECT g, NULL FROM wins) GROUP BY "
                + WINDOW);

    Result.Row whole = window(job, FEW, 1, 1, 1).answers().get(0).rows().get(0);
    Result.Row withoutWins = window(job, FEW, 0, 1, 1).answers().get(0).rows().get(0);

    assertThat(whole.basis()).isEqualTo(Result.Basis.SKETCHED);
    assertThat(whole.measures()).map(Bound::estimate).containsExactly(9.0, 3.0);
    assertThat(withoutWins.measures().get(0)).isEqualTo(whole.measures().get(0));
    assertThat(withoutWins.measures().get(1).high()).isInfinite();
  }

  private static double width(Bound bound) {
    return (bound.high() - bound.low()) / bound.estimate();
  }

  private static int misses(Bound bound, double truth) {
    return truth < bound.low() || truth > bound.high() ? 1 : 0;
  }

  @Test
  void aLostSourceOpensOnlyTheMeasuresAndFlagsOnlyTheQueriesThatItFeeds() {
    Job job = job(PACING, OF_WINS);

    Result result = window(job, FEW, 1, 0, 0);

    Result.Answer pacing = result.answers().get(0);
    assertThat(pacing.reasons()).contains(Result.Reason.MISSING_INPUT);
    assertThat(pacing.rows().get(0).measures())
        .extracting(Bound::isExact)
        .containsExactly(true, true, false, false);
    assertThat(pacing.unlisted().get("spend").together()).isZero();
    assertThat(pacing.unlisted().get("clicks").together()).isInfinite();
    assertThat(result.seenBy(job, pacing.query()).eventsMissing()).isEmpty();
    Result.Answer ofWins = result.answers().get(1);
    assertThat(ofWins.reasons()).isEmpty();
    assertThat(ofWins.rows()).allMatch(row -> row.basis() == Result.Basis.EXACT);
    assertThat(result.seenBy(job, ofWins.query()).eventsMissing()).hasValue(0);
    assertThat(result.seenBy(job, ofWins.query()).events()).isEqualTo(3);
  }

  @Test
  void aComposedWindowTooTakesNoAllowanceForASourceThatCannotAddToAMeasure() {
    List<Bound> ofA = composedWithAPaneOfClicksLost(PACING);

    assertThat(ofA.subList(0, 2)).containsExactly(Bound.exact(80), Bound.exact(4));
    assertThat(ofA.get(2).low()).isEqualTo(1);
    assertThat(ofA.get(2).high()).isInfinite();
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: J-60, a composed extreme is opened by a source that cannot add to it",
      withExceptions = AssertionError.class)
  void norForOneThatCannotAddToAnExtreme() {
    String sql =
        "SELECT g, MAX(cost) AS most FROM (SELECT g, cost FROM wins UNION ALL SELECT g, CAST(NULL AS BIGINT) FROM clicks) GROUP BY g, "
            + WINDOW;

    assertThat(composedWithAPaneOfClicksLost(sql)).containsExactly(Bound.exact(30));
  }

  private List<Bound> composedWithAPaneOfClicksLost(String sql) {
    Job job = job(sql.replace(WINDOW, "HOP(INTERVAL '10' SECOND, INTERVAL '20' SECOND)"));
    CompiledJob compiled = new CompiledJob(job);
    Composer composer = new Composer(compiled, 1, 0);
    List<ComposedWindow> windows = new ArrayList<>();

    for (int pane = 0; pane < 2; pane++) {
      paneMs = pane * job.windowLengthMs();
      byte[] sent = PaneResult.of(window(job, FEW, 1, pane, 0)).toBytes();
      windows.addAll(composer.add(List.of(PaneResult.parse(compiled, sent).orElseThrow())));
    }

    Result.Answer both = windows.get(windows.size() - 1).answer();
    Result.Row ofA =
        both.rows().stream().filter(row -> row.group().contains("a")).findAny().orElseThrow();
    assertThat(both.reasons()).contains(Result.Reason.MISSING_INPUT);
    return ofA.measures();
  }

  @Test
  void anInvalidEventCountsOnlyForTheQueriesOfItsSourceAndByItsKey() {
    Job job = job(PACING, OF_WINS);

    Result badClick = window(job, List.of(FEW.get(0), List.of(new Text("{")), List.of()), 1, 1, 1);
    Result badWin = window(job, List.of(List.of(keyed("a", "{")), List.of(), List.of()), 1, 1, 1);

    assertThat(job.queries())
        .map(query -> badClick.invalidIn(query).seen())
        .containsExactly(1L, 0L);
    assertThat(badClick.answers().get(1).reasons()).isEmpty();
    assertThat(text(badWin.answers().get(0).rows().get(0))).isEqualTo("a=0,1,0,0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"g", "cost"})
  void aQueryOfASourceThatWasReadInFullIsNotFlaggedForAnotherThatWasSkipped(String by) {
    Job job =
        job(
            OF_WINS,
            "SELECT %s, COUNT(*) AS n FROM clicks GROUP BY %s, %s".formatted(by, WINDOW, by));
    List<Written> wins =
        IntStream.range(0, 20_000)
            .mapToObj(i -> keyed("" + i % 20, "{'g':'%d','cost':10}".formatted(i % 20)))
            .toList();
    List<Written> clicks =
        IntStream.range(0, 2000)
            .<Written>mapToObj(i -> new Text("{'g':'%d','cost':%d}".formatted(i % 20, i % 3)))
            .toList();

    Result result = window(job, List.of(wins, clicks, List.of()), 0.05, 1, 1);

    assertThat(result.answers().get(1).reasons()).isEmpty();
  }

  @Test
  void aHeavySourceHidesNoLossOfALightOneFromABill() {
    Written win = keyed("a", "{'g':'a','cost':10}");
    Written click = new Text("{'g':'a'}");
    Written junk = new Text("{");
    List<Written> wins = Collections.nCopies(5000, win);
    List<Written> withJunk = Stream.concat(wins.stream(), Stream.of(junk)).toList();
    BillShortfalls ofClicks = billOf(wins, List.of(click, junk));

    assertThatThrownBy(() -> ofClicks.requireWithin(0.001, List.of()))
        .hasMessageContaining("1 of them are of c, on which alone some columns rest");
    ofClicks.requireWithin(0.001, List.of(ShortfallCause.INVALID_INPUT));
    billOf(withJunk, List.of(click)).requireWithin(0.001, List.of());
  }

  @Test
  void aLateEventThatAddsNothingToItsSourcesSumsIsNoLossOfThatSource() {
    Job job =
        job(
            "SELECT SUM(a), SUM(b) FROM (SELECT cost AS a, 0 AS b FROM wins UNION ALL SELECT 0, cost FROM clicks) GROUP BY "
                + WINDOW);
    var lateAfterFirstPane =
        new ExactTotals.Classifier() {
          @Override
          public long classOf(long startMs, Event event) {
            return startMs == 0 ? 0 : LEFT_OUT;
          }

          @Override
          public EventTiming timingOf(long startMs, Event event, long stampMs) {
            return startMs == 0 ? EventTiming.COUNTED : EventTiming.LATE;
          }
        };
    IntConsumer billWithLateClick =
        cost -> {
          var totals =
              new ExactTotals(
                  new CompiledJob(job), job.queries().get(0), Decoders.of(job), lateAfterFirstPane);
          totals.beginPartition(0);
          totals.add(
              0, new SaleBlock(0, Collections.nCopies(5000, keyed("a", "{'g':'a','cost':1}"))));
          totals.beginPartition(1);
          totals.add(10_000, new SaleBlock(0, List.of(new Text("{'g':'a','cost':" + cost + "}"))));
          new BillShortfalls(List.of(totals)).requireWithin(0.001, List.of());
        };

    billWithLateClick.accept(0);
    assertThatThrownBy(() -> billWithLateClick.accept(1)).hasMessageContaining("are of c");
  }

  @Test
  void aBillFromResultsNeedsTheInputOnlyIfALightSourceMayHaveLostTooMuch() {
    Job job = job(PACING);
    Function<Long, Boolean> needsInput =
        fewest -> {
          var totals =
              new ExactTotals(new CompiledJob(job), job.queries().get(0), Decoders.of(job));
          totals.countEvents(
              1_000_000,
              5,
              new LackingEvents(999_995, 5, 0),
              any -> new LackingEvents(fewest, 5, 0));
          return new BillShortfalls(List.of(totals)).needsInput(0.001, List.of());
        };

    assertThat(List.of(100L, 10_000L)).map(needsInput).containsExactly(true, false);
  }

  @Test
  void aBillFromResultsNeedsLateEventsTimesOnlyIfTheVerdictRestsOnThem() {
    assertThat(counted(0, 5000).needsInput(0.001, List.of())).isTrue();
    assertThat(counted(0, 5000).needsInput(0.001, List.of(ShortfallCause.LATE_INPUT))).isFalse();
    assertThat(counted(0, 500).needsInput(0.001, List.of())).isFalse();
    assertThat(counted(5000, 5000).needsInput(0.001, List.of())).isTrue();
  }

  @Test
  void lateEventsThatResultsCountedAreGivenAsALimit() {
    assertThat(counted(0, 5000).all().get(0).explanation())
        .startsWith("Up to 5000 events are left out");
  }

  private BillShortfalls counted(long invalid, long late) {
    Job job = job(OF_WINS);
    var totals = new ExactTotals(new CompiledJob(job), job.queries().get(0), Decoders.of(job));
    var counts = LackingEvents.among(1_000_000, invalid, late);
    totals.countEvents(1_000_000, invalid, counts, any -> counts);
    return new BillShortfalls(List.of(totals));
  }

  @Test
  void aBillFromResultsNeedsNoInputIfTheySayThatTheHeavySourceHadTheJunk() {
    Job job = job(PACING);
    var totals = new ExactTotals(new CompiledJob(job), job.queries().get(0), Decoders.of(job));
    var counts =
        Map.of("w", LackingEvents.among(999_900, 5, 0), "c", LackingEvents.among(100, 0, 0));

    totals.countEvents(1_000_000, 5, new LackingEvents(999_995, 5, 0), counts::get);

    assertThat(new BillShortfalls(List.of(totals)).needsInput(0.001, List.of())).isFalse();
    new BillShortfalls(List.of(totals)).requireWithin(0.001, List.of());
  }

  @Test
  void theDoubtAtACutIsAShareOfItsOwnSourceInABill() {
    Function<CutDoubt, BillShortfalls> bill =
        doubt ->
            billOf(
                Collections.nCopies(5000, keyed("a", "{'g':'a','cost':10}")),
                Collections.nCopies(4, new Text("{'g':'a'}")),
                new Shortfall(ShortfallCause.UNCERTAIN_CUT, 2, "", doubt));
    CutDoubt two = new CutDoubt(0, 2);

    bill.apply(two.ofSource(0)).requireWithin(0.001, List.of());
    assertThatThrownBy(() -> bill.apply(two.ofSource(1)).requireWithin(0.001, List.of()))
        .hasMessageContainingAll("2 of them are of c", "--accept uncertain_cut");
    bill.apply(two.ofSource(1)).requireWithin(0.001, List.of(ShortfallCause.UNCERTAIN_CUT));
    assertThat(List.of(two, two.ofSource(1)))
        .map(doubt -> bill.apply(doubt).needsInput(0.001, List.of()))
        .containsExactly(true, false);
  }

  @Test
  void savedEdgesKeepEachSourcesDoubt() {
    WindowEdges both =
        new WindowEdges(false, CutDoubt.NONE, new CutDoubt(70, 90))
            .ofSource(0)
            .beside(new WindowEdges(false, CutDoubt.NONE, new CutDoubt(3, 1)).ofSource(2));
    WireWriter out = new WireWriter();
    both.write(out);

    assertThat(WindowEdges.read(new WireReader(out.toBytes()))).isEqualTo(both);
    assertThat(both.start()).isEqualTo(CutDoubt.NONE);
    assertThat(both.end().bySource()).containsExactly(90L, 0L, 3L);
  }

  @ParameterizedTest
  @CsvSource({
    "SUM(v), 0, 1, 2",
    "SUM(v), 0, -1, 2",
    "SUM(v), 0, cost - 10, 2",
    "MAX(v), CAST(NULL AS BIGINT), cost, 2",
    "AVG(v), CAST(NULL AS BIGINT), cost, 2",
    "SUM(v), 0, 1, 0",
    "MAX(v), CAST(NULL AS BIGINT), cost, 0"
  })
  void aComposedWindowCountsLateAndInvalidEventsBySource(
      String measure, String ofWin, String ofClick, int lateClicks) {
    String sql =
        ("SELECT g, SUM(won) AS n, %s AS x FROM TABLE(TUMBLE(TABLE e, DESCRIPTOR(t), INTERVAL '10' SECOND))"
                + " GROUP BY window_start, window_end, g")
            .formatted(measure);
    String with =
        "WITH e AS (SELECT g, t, 1 AS won, %s AS v FROM wins UNION ALL SELECT g, t, 0, %s FROM clicks) ";
    Job job =
        numbered(
            JobFile.parse(
                SOURCES.replace("{g: {", "{t: {type: timestamp}, g: {")
                    + queries(with.formatted(ofWin, ofClick) + sql)));
    CompiledJob compiled = new CompiledJob(job);
    long firstMs = 1_800_000_000_000L;
    Composer composer = new Composer(compiled, 1, firstMs);
    Written late = new Text("{'g':'a','cost':3,'t':%d}".formatted(firstMs - 300_000));
    List<Written> clicks = new ArrayList<>(Collections.nCopies(lateClicks, late));
    clicks.add(new Text("{"));
    Map<String, SubsetCounts> counted = new HashMap<>();

    for (paneMs = firstMs; paneMs < firstMs + 120_000; paneMs += job.windowLengthMs()) {
      List<List<Written>> events =
          paneMs == firstMs + 60_000
              ? List.of(Collections.nCopies(7, late), clicks, List.of())
              : Collections.nCopies(3, List.of());
      byte[] sent = PaneResult.of(window(job, events, 1, 1, 1)).toBytes();
      for (ComposedWindow window :
          composer.add(List.of(PaneResult.parse(compiled, sent).orElseThrow()))) {
        window.bySource().forEach((name, its) -> counted.merge(name, its, SubsetCounts::plus));
      }
      composer =
          composer.withRoom(Composer.LEAST_ROOM_BYTES + paneMs - firstMs); // Saves and restores it.
    }

    assertThat(counted)
        .isEqualTo(
            Map.of(
                "w",
                new SubsetCounts(7, 0, 7, 0),
                "c",
                new SubsetCounts(lateClicks + 1, 1, lateClicks, 0)));
  }

  private static BillShortfalls billOf(
      List<Written> wins, List<Written> clicks, Shortfall... more) {
    Job job = job(PACING);
    var totals = new ExactTotals(new CompiledJob(job), job.queries().get(0), Decoders.of(job));
    totals.beginPartition(0);
    totals.add(0, new SaleBlock(0, wins));
    totals.beginPartition(1);
    totals.add(0, new SaleBlock(0, clicks));
    Stream.of(more).forEach(totals::note);
    return new BillShortfalls(List.of(totals));
  }

  @Test
  void aQueryKeepsItsMeaningWhenSourcesAreAddedThatItDoesNotRead() {
    Job alone = JobFile.parse(SOURCES.replaceFirst("(?s)  clicks:.*", "") + queries(OF_WINS));
    Job beside =
        job(
            OF_WINS,
            OF_WINS.replace("SUM(cost)", "COUNT(*)"),
            OF_WINS.replace("SUM(cost)", "COUNT(*)").replace("wins", "clicks"));
    List<QueryMeaning> meanings =
        beside.queries().stream().map(query -> QueryMeaning.of(beside, query)).toList();

    assertThat(meanings.get(0)).isEqualTo(QueryMeaning.of(alone, alone.queries().get(0)));
    assertThat(meanings.get(1)).isNotEqualTo(meanings.get(2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (SELECT g FROM wins UNION SELECT g FROM clicks) | UNION ALL alone
          (SELECT g FROM wins UNION ALL SELECT g FROM wins) | each source once
          (SELECT g FROM wins UNION ALL SELECT g, cost FROM clicks) | different numbers of columns
          (SELECT g FROM wins UNION ALL SELECT cost FROM clicks) | text in one SELECT
          (SELECT g FROM wins UNION ALL SELECT g FROM sales) | no column g in sales
          (SELECT g FROM wins GROUP BY g UNION ALL SELECT g FROM clicks) | before the window
          w | one of wins, clicks, sales
          """)
  void whatCannotBeHonouredIsRefused(String from, String message) {
    assertThatThrownBy(() -> job("SELECT COUNT(*) AS n FROM " + from + " GROUP BY " + WINDOW))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(message);
  }

  @Test
  void aSourcesSettingsBelongToItAndItsTopicToNoOther() {
    assertThatThrownBy(() -> JobFile.parse("key: g\n" + SOURCES + queries(OF_WINS)))
        .hasMessageContaining("put this in each");
    assertThatThrownBy(
            () -> JobFile.parse(SOURCES.replace("topic: c", "topic: w") + queries(OF_WINS)))
        .hasMessageContaining("reads topic w too");
  }

  private static String queries(String... sql) {
    return IntStream.range(0, sql.length)
        .mapToObj(i -> "  q%d: {sql: \"%s\"}".formatted(i, sql[i]))
        .collect(Collectors.joining("\n", "queries:\n", ""));
  }

  private static Job job(String... sql) {
    return numbered(JobFile.parse(SOURCES + queries(sql)));
  }

  static Job numbered(Job job) {
    return job.numberedBy(
        new Sources.Numbering() {
          @Override
          public Optional<String> topicOf(int partition) {
            return Optional.of(job.topics().get(partition));
          }

          @Override
          public OptionalLong joinedMs(int partition) {
            return OptionalLong.empty();
          }
        });
  }

  /** A source whose keep probability is 0 is never heard of. */
  Result window(Job job, List<List<Written>> bySource, double... keeps) {
    CompiledJob compiled = new CompiledJob(job);
    var setup =
        new BatchScanner.Setup(compiled, Decoders.of(job), random.nextLong(), 1, (p, o, why) -> {});
    List<Partial> partials = new ArrayList<>();
    for (int source = 0; source < keeps.length; source++) {
      if (keeps[source] > 0) {
        partials.add(scan(setup, source, new SaleBlock(0, bySource.get(source)), keeps[source]));
      }
    }
    var sums =
        new WindowSums(compiled, PartialSelection.of(partials), keeps.length, Pipeline.AMPLE);
    var evidence = new SamplePlanner(compiled).priorEvidence(sums, OutlierMemory.EMPTY, true);
    return ResultBuilder.result(compiled, paneMs, 0, sums, evidence);
  }

  private Partial scan(BatchScanner.Setup setup, int partition, EventBatch all, double keep) {
    BatchScanner scanner = new BatchScanner(setup);
    scanner.begin(paneMs, Pipeline.AMPLE, new LatestSamplePlans(setup.compiled(), 1));
    for (long from = 0; from < all.events(); from += 400) {
      long to = Math.min(all.events(), from + 400);
      long read = (long) Math.ceil(keep * (double) (to - from));
      long start = from + random.nextLong(to - from);
      scanner.readInRange(partition, BatchSlice.of(all, start, Math.min(to, start + read)), true);
      scanner.readInRange(
          partition, BatchSlice.of(all, from, Math.max(from, from + start + read - to)), true);
      scanner.endRange(partition, from, read, to - from - read);
      scanner.endBlock();
    }
    var span = new OffsetSpan(partition, 0, all.events(), true, true, false);
    return scanner
        .finish(new Partial.Header(partition, partition, paneMs, List.of(span)))
        .partials()
        .get(0);
  }
}
