package dev.weir.tools.verify.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Job;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.PartitionCensusBuilder;
import dev.weir.tools.verify.truth.WindowRange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Hopping windows in event time, with HAVING. In every pane shop a sells for 10 and shop b for 1,
 * one more sale comes a minute late, and one has no time.
 */
class ComposedAuditTest {

  private static final Job JOB =
      JobFile.parse(
          """
          topic: sales
          lateness: 2s
          earliness: 2s
          fields:
            shop: {type: text}
            price: {type: integer, min: 0, max: 100}
            sold: {type: timestamp, optional: true}
          queries:
            big:
              sql: >
                SELECT shop, SUM(price) AS revenue, SUM(price) - COUNT(*) AS margin,
                       MAX(price) AS dearest FROM sales
                GROUP BY HOP(sold, INTERVAL '2' SECOND, INTERVAL '4' SECOND), shop
                HAVING SUM(price) > 5
          """);

  private static final long START = 1_800_000_000_000L;
  private static final WindowRange SPAN = new WindowRange(START, START + 80_000);

  /** The first window that is owed. It reports on all the four panes that it draws on. */
  private static final long FIRST_END = START + 6000;

  /** The records of one window, and when they were written. */
  static final class Published {
    final List<ObjectNode> rows = new ArrayList<>();
    final ObjectNode closing;
    final long endMs;
    long delayMs = 3000;
    boolean lost;

    Published(long endMs) {
      this.endMs = endMs;
      rows.add(row("a", 20));
      closing =
          record(
              """
              "kind":"window","shards":1,"events":8,"events_decoded":8,"events_missing":0,
              "events_invalid":0,"events_late":1,"events_wild":1,
              "unlisted":{"revenue":{"low":0,"high":0}}""");
      if (endMs == FIRST_END) {
        closing.put("events_late", 4).put("events_wild", 4);
      }
    }

    ObjectNode row(String shop, int revenue) {
      return record(
          """
          "kind":"row","basis":"exact","group":{"shop":"%s"},"measures":{
          "revenue":{"estimate":%d,"low":%2$d,"high":%2$d},"margin":{"estimate":%d,"low":%3$d,"high":%3$d},
          "dearest":{"estimate":%d,"low":%4$d,"high":%4$d}}"""
              .formatted(shop, revenue, revenue - 2, revenue / 2));
    }

    private ObjectNode record(String members) {
      String json =
          """
          {"query":"big","window_start":%d,"window_end":%d,"shard":0,"confidence":0.95,
           "degraded":false,"reasons":[],"late":false,%s}""";
      return JsonRecords.read(
          json.formatted(endMs - 4000, endMs, members).getBytes(UTF_8), ObjectNode.class);
    }

    Published sampled() {
      closing.put("events_decoded", 4);
      return this;
    }
  }

  /** It is told of every window, if it could be mere bad luck in one. */
  record Lie(String name, ContractBreachKind breach, Consumer<Published> tell) {
    @Override
    public String toString() {
      return name;
    }
  }

  static Stream<Lie> lies() {
    return Stream.of(
        new Lie(
            "a group that passes has no row",
            ContractBreachKind.WRONG_SELECTION,
            w -> w.rows.clear()),
        new Lie(
            "a group that fails has one",
            ContractBreachKind.WRONG_SELECTION,
            w -> w.rows.add(w.row("b", 2))),
        new Lie(
            "sampled, and the same is absent",
            ContractBreachKind.COVERAGE,
            w -> w.sampled().rows.clear()),
        new Lie(
            "sampled, and the same is certain",
            ContractBreachKind.COVERAGE,
            w -> w.sampled().rows.add(w.row("b", 2))),
        new Lie(
            "the late sale is counted",
            ContractBreachKind.EXACT_IS_WRONG,
            w -> w.rows.set(0, w.row("a", 30))),
        new Lie(
            "a computed column is wrong",
            ContractBreachKind.EXACT_IS_WRONG,
            w ->
                w.rows
                    .get(0)
                    .withObject("/measures/margin")
                    .put("estimate", 7)
                    .put("low", 7)
                    .put("high", 7)),
        new Lie(
            "a MAX is above its bound",
            ContractBreachKind.EXTREME_OUTSIDE_BOUND,
            w ->
                w.rows
                    .get(0)
                    .withObject("/measures/dearest")
                    .put("estimate", 1)
                    .put("low", 1)
                    .put("high", 9)),
        new Lie(
            "the late sale is not reported",
            ContractBreachKind.EVENT_COUNT,
            w -> w.closing.put("events_late", 0)),
        new Lie(
            "the wild one is not reported",
            ContractBreachKind.EVENT_COUNT,
            w -> w.closing.put("events_wild", 0)),
        new Lie(
            "the first window reports only its last slide",
            ContractBreachKind.EVENT_COUNT,
            w -> w.closing.put("events_late", 1)),
        new Lie(
            "past lateness and deadline", ContractBreachKind.UNMARKED_LATE, w -> w.delayMs = 4001),
        new Lie(
            "a window is skipped",
            ContractBreachKind.NO_RESULT,
            w -> w.lost = w.endMs == START + 20_000),
        new Lie(
            "a window is off the grid",
            ContractBreachKind.MALFORMED,
            w -> w.rows.add(w.row("b", 2).put("window_start", w.endMs - 2000))));
  }

  @ParameterizedTest
  @MethodSource("lies")
  void catches(Lie lie) {
    assertThat(audit(lie.tell()).breaches()).contains(lie.breach());
  }

  @Test
  void passesTheTruth() {
    AuditReport report = audit(window -> {});

    assertThat(report.violations()).isEmpty();
    assertThat(report.windows())
        .hasSize(37)
        .allMatch(window -> window.delayMs() == 1000 && window.goodGroups() == 1);
  }

  @Test
  void anUncertainRowNeedNotQualify() {
    assertThat(
            audit(window -> window.sampled().rows.add(window.row("b", 2).put("uncertain", true)))
                .violations())
        .isEmpty();
  }

  @Test
  void aBillMustHaveTheRowsThatQualifyAndTheirValues() {
    InputCensus census = census();
    AuditReport results = audit(window -> {});
    String right =
        results.windows().stream()
            .map(
                w ->
                    Instant.ofEpochMilli(w.windowStart())
                        + ","
                        + Instant.ofEpochMilli(w.windowEnd())
                        + ",\"a\",20,18,10\n")
            .collect(joining("", "header\n", ""));
    Function<String, List<ContractBreachKind>> judge =
        csv ->
            new RecountCommandAudit(
                    JOB, census, (query, span) -> new RecountCommandAudit.Printed(true, csv, ""))
                .addTo(results)
                .breaches();

    assertThat(judge.apply(right)).isEmpty();
    assertThat(judge.apply(right.replaceFirst(",18,", ",19,")))
        .containsExactly(ContractBreachKind.WRONG_BILL);
    assertThat(judge.apply(right.replaceFirst("\"a\"", "\"b\"")))
        .containsExactly(ContractBreachKind.WRONG_BILL);
    assertThat(judge.apply(right.replaceFirst("\n.*", "")))
        .containsExactly(ContractBreachKind.WRONG_BILL);
  }

  private static InputCensus census() {
    PartitionCensusBuilder census = new PartitionCensusBuilder(JOB, 0, SPAN, 0, List.of());

    long offset = 0;
    for (long paneMs : SPAN.windows(2000)) {
      for (String sale :
          List.of(
              sale("a", 10, paneMs),
              sale("b", 1, paneMs),
              sale("a", 10, paneMs - 60_000),
              sale("a", 10, null))) {
        census.accept(offset++, paneMs, null, sale.getBytes(UTF_8));
      }
    }
    return census.finish(offset);
  }

  private static AuditReport audit(Consumer<Published> change) {
    Audit audit = new Audit(JOB, OptionalInt.of(3), Audit.Scope.EVERYTHING);
    for (long paneMs : SPAN.windows(2000)) {
      Published window = new Published(paneMs);
      change.accept(window);
      if (paneMs > START && !window.lost) {
        publish(window, audit);
      }
    }
    return audit.report(census(), SPAN);
  }

  private static String sale(String shop, int price, Long soldMs) {
    return "{\"shop\":\"%s\",\"price\":%d,\"sold\":%s}".formatted(shop, price, soldMs);
  }

  private static void publish(Published window, Audit audit) {
    StrictResultParser parser = new StrictResultParser(JOB);
    long atMs = window.endMs + window.delayMs;
    Stream.concat(window.rows.stream(), Stream.of(window.closing.put("rows", window.rows.size())))
        .forEach(
            record ->
                audit.add(
                    new ResultWithCommitTime(
                        parser.parse(JsonRecords.write(record)), atMs, atMs, atMs)));
  }
}
