package dev.weir.lab.formats;

import static dev.weir.lab.formats.BidResponses.MAX_ITEMS;
import static dev.weir.lab.formats.BidResponses.MAX_PRICE;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.author.JobDraft;
import dev.weir.cli.author.JobTrial;
import dev.weir.cli.author.TopicSample;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.Sources;
import dev.weir.core.merge.OutlierMemory;
import dev.weir.core.merge.PartialSelection;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.SamplePlanner;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.recount.BillShortfalls;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.InvalidEvents;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.scan.EventBatch;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.batch.RecordIterator;
import dev.weir.lab.formats.BidResponses.Bid;
import dev.weir.lab.formats.BidResponses.Response;
import dev.weir.lab.formats.BidResponses.Seat;
import dev.weir.query.JobFile;
import dev.weir.query.binary.BinaryAllFieldsReader;
import dev.weir.query.decode.Decoders;
import dev.weir.query.decode.KeyCheck;
import dev.weir.tools.verify.truth.EventParser;
import dev.weir.tools.verify.truth.ParsedEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that hold several events, from Kafka's batches to results and bills. */
class ItemsTest {
  private static final String BY_CAMPAIGN = "cid, SUM(price) AS spend, COUNT(*) AS n | cid";

  private final List<String> reasons = new ArrayList<>();

  /** Each query is its columns and then its groups, with a bar between. */
  private static Job job(String source, String... queries) {
    StringBuilder text = new StringBuilder("topic: t\n" + source + "\nqueries:\n");
    for (int i = 0; i < queries.length; i++) {
      text.append("  q%d: {sql: \"SELECT %s\"}\n".formatted(i, queries[i]));
    }
    return JobFile.parse(
        text.toString().replace(" | ", " FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND), "));
  }

  private static EventBatch batch(long offset, List<byte[]> values, String key) {
    MemoryRecords packed =
        MemoryRecords.withRecords(
            offset,
            Compression.lz4().build(),
            values.stream()
                .map(value -> new SimpleRecord(0, key == null ? null : key.getBytes(UTF_8), value))
                .toArray(SimpleRecord[]::new));
    ((DefaultRecordBatch) packed.firstBatch()).setMaxTimestamp(TimestampType.LOG_APPEND_TIME, 1);
    return new FetchedBatch(packed.buffer(), 0, new RecordIterator());
  }

  private BatchScanner scanner(CompiledJob compiled) {
    var scanner =
        new BatchScanner(
            new BatchScanner.Setup(
                compiled, Decoders.of(compiled.job()), 1, 1, (p, o, why) -> reasons.add(why)));
    scanner.begin(0, 10_000, new LatestSamplePlans(compiled, 1));
    return scanner;
  }

  private static Partial finish(BatchScanner scanner, OffsetSpan span) {
    return scanner.finish(new Partial.Header(span.from(), 0, 0, List.of(span))).partials().get(0);
  }

  private static Result merge(CompiledJob compiled, SamplePlanner planner, Partial... partials) {
    var sums = new WindowSums(compiled, PartialSelection.of(List.of(partials)), 1, 10_000);
    Result result =
        ResultBuilder.result(
            compiled, 0, 0, sums, planner.priorEvidence(sums, OutlierMemory.EMPTY, true));
    planner.learn(sums);
    return result;
  }

  /** It asks for a sample, which such a job must not take. */
  private Result resultOf(Job job, List<byte[]> values, String key) {
    var compiled = new CompiledJob(job);
    BatchScanner scanner = scanner(compiled);
    Random random = new Random(1);
    for (int from = 0, to; from < values.size(); from = to) {
      to = Math.min(values.size(), from + 1 + random.nextInt(random.nextBoolean() ? 3 : 900));
      scanner.read(0, batch(from, values.subList(from, to), key), !job.hasItems());
    }
    Partial partial = finish(scanner, new OffsetSpan(0, 0, values.size(), true, true, false));
    return merge(compiled, new SamplePlanner(compiled), partial);
  }

  private static ExactTotals billOf(Job job, Query query, List<byte[]> values) {
    var totals = new ExactTotals(new CompiledJob(job), query, Decoders.of(job));
    totals.beginPartition(0);
    totals.add(0, batch(0, values, null));
    return totals;
  }

  private static Map<List<String>, Long> firstMeasure(Result.Answer answer) {
    Map<List<String>, Long> rows = new HashMap<>();
    for (Result.Row row : answer.rows()) {
      assertThat(row.measures().get(0).isExact()).isTrue();
      rows.put(new ArrayList<>(row.group()), (long) row.measures().get(0).estimate());
    }
    return rows;
  }

  private static Map<List<String>, Long> firstMeasure(ExactTotals bill) {
    Map<List<String>, Long> rows = new HashMap<>();
    bill.rows().forEach((group, its) -> rows.put(new ArrayList<>(group), its.get(0).longValue()));
    return rows;
  }

  @ParameterizedTest
  @EnumSource
  void everyBidCountsOnceAndEveryRecordIsOneEvent(BidResponses form) {
    Random random = new Random(2);
    List<Response> log = Stream.generate(() -> BidResponses.next(random)).limit(3000).toList();
    List<Map<List<String>, Long>> truths =
        List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
    for (Response response : log) {
      for (Seat seat : response.seats()) {
        for (Bid bid : seat.bids()) {
          truths.get(0).merge(List.of(bid.campaign()), bid.price(), Long::sum);
          truths
              .get(1)
              .merge(Arrays.asList(response.region(), seat.name(), bid.deal()), 1L, Long::sum);
          truths.get(2).merge(Arrays.asList(bid.deal()), bid.price(), Math::max);
        }
      }
    }
    List<byte[]> values = new ArrayList<>(log.stream().map(form::write).toList());
    values.add(70, null);
    String[] queries = {
      BY_CAMPAIGN,
      "region, seat, deal, COUNT(*) AS n | region, seat, deal",
      "deal, MAX(price) AS most | deal" // A MAX outside the stratum takes the sampler's loop.
    };
    for (int count = 2; count <= 3; count++) {
      Job job = job(form.source(), Arrays.copyOf(queries, count));
      Result result = resultOf(job, values, null);
      assertThat(List.of(result.events(), result.eventsDecoded())).containsOnly(3001L);
      assertThat(result.invalid().tombstones())
          .isEqualTo(1 + log.stream().filter(each -> each.bids().isEmpty()).count());
      for (int q = 0; q < count; q++) {
        assertThat(firstMeasure(result.answers().get(q))).isEqualTo(truths.get(q));
        ExactTotals bill = billOf(job, job.queries().get(q), values);
        assertThat(firstMeasure(bill)).isEqualTo(truths.get(q));
        assertThat(bill.events()).isEqualTo(3001);
      }
    }
    assertThat(reasons).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void damagedRecordsMeanTheSameToTheVerifier(BidResponses form) {
    String more =
        form == BidResponses.LINES || form == BidResponses.ARRAY
            ? "  first: {type: text, optional: true, path: seat}\n  second: {type: text, path: cid}"
            : "  first: {type: text, optional: true, path: \"seatbid[0].bid[1].cid\"}\n"
                + "  second: {type: integer, optional: true, path: \"seatbid[].bid[1].price\"}";
    String all = "region, seat, cid, price, deal, \\\"first\\\", \\\"second\\\"";
    Job job = job(form.source() + more, all + ", COUNT(*) AS n | " + all);
    EventParser parser = new EventParser(job);
    Random random = new Random(3);
    byte[] signs = "[]{},:\"\n\r n0".getBytes(UTF_8);
    for (int round = 0; round < Integer.getInteger("weir.rounds", 5000) / 50; round++) {
      List<byte[]> values = new ArrayList<>();
      Map<List<String>, Long> truth = new HashMap<>();
      long invalid = 0;
      while (values.size() < 30) {
        byte[] value = form.write(BidResponses.next(random));
        for (int edits = random.nextInt(3); edits > 0 && value.length > 0; edits--) {
          int at = random.nextInt(value.length);
          value[at] =
              random.nextBoolean()
                  ? signs[random.nextInt(signs.length)]
                  : (byte) (value[at] ^ (1 << random.nextInt(8)));
        }
        values.add(value);
        for (ParsedEvent event : parser.parseAll(null, value)) {
          if (event.valid()) {
            truth.merge(
                event.fields().stream().map(its -> Objects.toString(its, null)).toList(),
                1L,
                Long::sum);
          }
          invalid += event.valid() ? 0 : 1;
        }
      }
      ExactTotals bill = billOf(job, job.queries().get(0), values);
      assertThat(firstMeasure(bill)).as("round %d", round).isEqualTo(truth);
      InvalidEvents.Count found = resultOf(job, values, null).invalidIn(job.queries().get(0));
      assertThat(found.seen()).as("round %d", round).isEqualTo(invalid);
      assertThat(found.rounded()).as("round %d", round).isEqualTo(bill.invalid());
    }
  }

  /** The sum of v and the reasons for invalid events. The verifier must agree on both. */
  private String read(String source, byte[] value) {
    reasons.clear();
    Job job = job(source, "SUM(v) AS v FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)");
    Result.Answer answer = resultOf(job, List.of(value), null).answers().get(0);
    long sum =
        answer.rows().isEmpty() ? 0 : (long) answer.rows().get(0).measures().get(0).estimate();
    List<ParsedEvent> events = new EventParser(job).parseAll(null, value);
    assertThat(
            events.stream()
                .filter(ParsedEvent::valid)
                .mapToLong(e -> (Long) e.fields().get(0))
                .sum())
        .isEqualTo(sum);
    assertThat(events).filteredOn(event -> !event.valid()).hasSameSizeAs(reasons);
    return (sum + " " + String.join("; ", reasons)).strip();
  }

  private static String source(String each, String path) {
    return "%s\nfields: {v: {type: integer, min: 0, path: '%s'}}"
        .formatted(each == null ? "" : "max_items: 3\neach: " + each, path);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '^',
      textBlock =
          """
          line    | v       | {'v':1}<n>{'v':2}                          | 3
          line    | v       | <bom>{'v':1}<r><n><r><n> <n>{'v':2}<r><n>  | 3
          line    | v       | {'v':1}<r><bom>{'v':2}<r>                  | 3
          line    | v       | <n>                                        | 0
          line    | v       | {'v':1}<n>{'v':<n>{'v':-1}                 | 1 malformed JSON; v must be an integer, at least 0
          line    | v       | {'v':1}<n>{'v':1}<n>{'v':1}<n>{'v':1}      | 0 more items than max_items, which is 3
          line    | v       | [{'v':1}]                                  | 0 not a JSON object but an array. See `each: item`
          item    | v       | <bom>[<r><n> {'v':1},<r><n> {'v':2} ]<r><n>| 3
          item    | v       | []                                         | 0
          item    | v       | [{'v':1},null,7]                           | 1 not a JSON object; not a JSON object
          item    | v       | [{'v':1},{'v':2}                           | 0 malformed JSON
          item    | v       | {'v':1}                                    | 0 the record is not a list, as `each` needs
          a[].b[] | a[].b[] | <bom>{'a':[{'b':[1,2]},{},null,{'b':[4]}]} | 7
          a[].b[] | a[].v   | {'a':[{'v':5,'b':[1,2]},{'b':[],'v':1}]}   | 10
          a[].b[] | v       | {'a':[{'b':[1,2]}],'v':4}                  | 8
          a[].b[] | a[0].v  | {'a':[{'v':5},{'b':[1,2],'v':1}]}          | 10
          a[].b[] | a[].b[] | {'a':[{'b':[1,1,1,1]}],'a':[{'b':[2]}]}    | 2
          a[].b[] | a[].b[] | {'a':[{'b':7}],'\\u0061':[{'b':[2]}]}      | 2
          a[].b[] | a[].b[] | {'a':[{'b':[1,1]},{'b':[1,1]}]}            | 0 more items than max_items, which is 3
          a[].b[] | a[].b[] | {'a':[{'b':[1]},{'b':{'c':1}}]}            | 0 a[].b is not a list, as `each` needs
          a[].b[] | a[].b[] | {'nbr':2}                                  | 0
          a.b[][] | a.b[][] | {'a':{'b':[[1,2],[],[4]]}}                 | 7
                  | v       | [{'v':1}]                                  | 0 not a JSON object but an array. See `each: item`
                  | v       | {'v':1}<n>{'v':2}                          | 0 more after the JSON object. For JSON Lines, see `each: line`
          """)
  void textAsPeopleSaveItIsReadOrItsFaultIsNamed(
      String each, String path, String text, String expected) {
    String json =
        text.replace('\'', '"')
            .replace("<n>", "\n")
            .replace("<r>", "\r")
            .replace("<bom>", "\uFEFF");
    assertThat(read(source(each, path), json.getBytes(UTF_8))).isEqualTo(expected);
  }

  @Test
  void textInUtf16IsNamed() {
    assertThat(read(source("line", "v"), "{\"v\":1}\n{\"v\":2}".getBytes(UTF_16)))
        .isEqualTo("0 text in UTF-16. Write it in UTF-8");
  }

  @Test
  void binaryListsOfNumbersAndAnAvroArrayAreRead() {
    String proto =
        "format: protobuf\nschema: 'syntax = \"proto3\"; message R { repeated int64 a = 1; }'\n";
    assertThat(read(proto + source("a[]", "a[]"), new byte[] {10, 2, 5, 6, 8, 7})).isEqualTo("18");
    assertThat(read(proto + source("a[]", "a[]"), new byte[0])).isEqualTo("0");
    String array =
        "{\"type\":\"array\",\"items\":{\"type\":\"record\",\"name\":\"R\",\"fields\":[{\"name\":\"v\",\"type\":\"long\"}]}}";
    assertThat(
            read(
                "format: avro\nschema: '" + array + "'\n" + source("item", "v"),
                Events.avro(array, "[{\"v\":1},{\"v\":2}]")))
        .isEqualTo("3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'A':{'b':[1,2]}} | 3
          null              | 0
          {'long':5}        | 0 a.b is not a list, as `each` needs
          {'string':'x'}    | 0 a.b is not a list, as `each` needs
          """)
  void aScalarBranchOfAUnionOnTheWayToTheListIsNoEmptyList(String branch, String expected) {
    String schema =
        """
        {'type':'record','name':'R','fields':[{'name':'a','type':['null','long','string',\
        {'type':'record','name':'A','fields':[{'name':'b','type':{'type':'array','items':'long'}}]}]}]}"""
            .replace('\'', '"');
    byte[] value = Events.avro(schema, "{'a':%s}".formatted(branch).replace('\'', '"'));

    assertThat(read("format: avro\nschema: '" + schema + "'\n" + source("a.b[]", "a.b[]"), value))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'A':{'b':[{'v':2},{'v':3}]}}", "{'B':{'c':[{'w':5}]}}"})
  void eachBranchOfAUnionHasItsOwnAliases(String branch) {
    String schema =
        """
        {'type':'record','name':'R','fields':[{'name':'a','type':[\
        {'type':'record','name':'A','fields':[{'name':'b','type':{'type':'array','items':\
        {'type':'record','name':'V','fields':[{'name':'v','type':'long'}]}}}]},\
        {'type':'record','name':'B','fields':[{'name':'c','aliases':['b'],'type':{'type':'array','items':\
        {'type':'record','name':'W','fields':[{'name':'w','aliases':['v'],'type':'long'}]}}}]}]}]}"""
            .replace('\'', '"');
    byte[] value = Events.avro(schema, "{'a':%s}".formatted(branch).replace('\'', '"'));
    String format = "format: avro\nschema: '" + schema + "'\n";

    assertThat(read(format + source("a.b[]", "a.b[].v"), value)).isEqualTo("5");
    assertThat(read(format + source(null, "a.b[0].v"), value)).isIn("2", "5");
  }

  @ParameterizedTest
  @CsvSource({"0a020805, 5", "0805, 0 b is not a list", "0a020805 0805, 0 b is not a list"})
  void aProtobufListOfAnotherWireTypeIsNoEmptyList(String hex, String expected) {
    String format =
        "format: protobuf\nschema: 'syntax = \"proto3\";"
            + " message R { message B { int64 v = 1; } repeated B b = 1; }'\n";
    byte[] value = HexFormat.of().parseHex(hex.replace(" ", ""));

    assertThat(read(format + source("b[]", "b[].v"), value)).startsWith(expected);
  }

  @Test
  void aRegisteredSchemaThatLacksTheListIsNoEmptyList() throws IOException {
    Response response = new Response("eu", List.of(new Seat("s", List.of(new Bid("c", 5, null)))));
    byte[] value = BidResponses.AVRO.write(response);
    try (LocalRegistry registry = new LocalRegistry()) {
      registry.register(1, "AVRO", BidResponses.AVRO_SCHEMA);
      registry.register(2, "AVRO", BidResponses.AVRO_SCHEMA.replace("seatbid", "seats"));
      String source =
          "format: avro\nregistry: %s\n%s"
              .formatted(registry.address(), source("seatbid[].bid[]", "seatbid[].bid[].price"));
      assertThat(read(source, LocalRegistry.framed(1, value))).isEqualTo("5");
      assertThat(read(source, LocalRegistry.framed(2, value)))
          .isEqualTo("0 its schema has no seatbid[].bid[]");
      assertThat(read(source, LocalRegistry.framed(3, value))).contains("has no schema 3");
    }
  }

  private static Response ofBids(int count, String campaign, long price) {
    return new Response(
        "eu", List.of(new Seat("s", Collections.nCopies(count, new Bid(campaign, price, null)))));
  }

  @ParameterizedTest
  @EnumSource
  void aKeyNamesEveryItemAndARecordWithTooManyCountsAsItsKeyAlone(BidResponses form) {
    Job job = job("key: cid\n" + form.source(), BY_CAMPAIGN);
    List<byte[]> values =
        Stream.of(MAX_ITEMS, MAX_ITEMS + 1).map(n -> form.write(ofBids(n, "c", 7))).toList();
    Result result = resultOf(job, values, "k");
    Result.Row row = result.answers().get(0).rows().get(0);
    assertThat(row.group()).containsExactly("k");
    assertThat(row.measures())
        .map(Bound::estimate)
        .containsExactly(7.0 * MAX_ITEMS, MAX_ITEMS + 1.0);
    assertThat(result.invalid().seen()).isOne();
  }

  @Test
  void aKeyThatContradictsALaterItemIsNoticed() {
    var bids = List.of(new Bid("k", 1, null), new Bid("c", 1, null));
    for (BidResponses form : BidResponses.values()) {
      byte[] value = form.write(new Response("eu", List.of(new Seat("s", bids))));
      EventBatch.Events record = batch(0, List.of(value), "k").open();
      record.next();
      assertThat(
              new KeyCheck(job("key: cid\n" + form.source(), BY_CAMPAIGN))
                  .faultOf(record)
                  .orElseThrow()
                  .example())
          .isEqualTo("k, with cid = c");
    }
  }

  @Test
  void eachItemOfOneOfTwoSourcesHasItsOwnTimeAndItsRecordsHeader() {
    Job job =
        JobFile.parse(
                """
    sources:
      plain: {topic: p, fields: {app: {type: text}, at: {type: timestamp}, v: {type: integer, min: 0}}}
      lines:
        topic: l
        each: line
        max_items: 3
        fields: {app: {type: text, header: app}, at: {type: timestamp}, v: {type: integer, min: 0}}
    queries:
      q:
        sql: >
          SELECT app, "at", SUM(2 * v) AS v FROM (SELECT app, "at", v FROM plain UNION ALL SELECT app, "at", v FROM lines)
          GROUP BY TUMBLE(INTERVAL '10' SECOND), app, "at"
    """)
            .numberedBy(
                new Sources.Numbering() {
                  @Override
                  public Optional<String> topicOf(int partition) {
                    return Optional.of(partition == 0 ? "p" : "l");
                  }

                  @Override
                  public OptionalLong joinedMs(int partition) {
                    return OptionalLong.empty();
                  }
                });
    var totals = new ExactTotals(new CompiledJob(job), job.queries().get(0), Decoders.of(job));
    for (int partition : new int[] {1, 0, 1}) {
      String value =
          partition == 0 ? "{'app':'a','at':1,'v':100}" : "{'at':1,'v':1}\n{'at':2,'v':5}";
      SimpleRecord[] records =
          Stream.of("a", "b")
              .map(
                  app ->
                      new SimpleRecord(
                          0,
                          null,
                          value.replace('\'', '"').getBytes(UTF_8),
                          new Header[] {new RecordHeader("app", app.getBytes(UTF_8))}))
              .toArray(SimpleRecord[]::new);
      totals.beginPartition(partition);
      totals.add(
          0,
          new FetchedBatch(
              MemoryRecords.withRecords(Compression.NONE, records).buffer(),
              0,
              new RecordIterator()));
    }
    assertThat(firstMeasure(totals))
        .isEqualTo(
            Map.of(
                List.of("a", "1"),
                404L,
                List.of("b", "1"),
                4L,
                List.of("a", "2"),
                20L,
                List.of("b", "2"),
                20L));
    assertThat(totals.events()).isEqualTo(6);
  }

  @Test
  void aMissingRecordMayHaveHeldMaxItems() {
    var compiled = new CompiledJob(job(BidResponses.JSON.source(), BY_CAMPAIGN));
    Function<OffsetSpan, Partial> read =
        span -> {
          BatchScanner scanner = scanner(compiled);
          byte[] value = BidResponses.JSON.write(ofBids(2, "c", 7));
          scanner.read(0, batch(span.from(), List.of(value), null), true);
          return finish(scanner, span);
        };
    Result result =
        merge(
            compiled,
            new SamplePlanner(compiled),
            read.apply(new OffsetSpan(0, 0, 1, true, false, false)),
            read.apply(new OffsetSpan(0, 6, 7, false, true, false)));
    assertThat(result.eventsMissing()).hasValue(5);
    assertThat(result.answers().get(0).rows().get(0).measures())
        .map(Bound::high)
        .containsExactly(28.0 + 5 * MAX_ITEMS * MAX_PRICE, 4.0 + 5 * MAX_ITEMS);
  }

  @Test
  void aRecordThatIsCutOffEarlyMayHaveHeldMaxItems() {
    Job job = job(BidResponses.ARRAY.source(), BY_CAMPAIGN);
    List<byte[]> values =
        new ArrayList<>(Collections.nCopies(199, BidResponses.ARRAY.write(ofBids(10, "c", 1))));
    values.add("[{".getBytes(UTF_8));
    var shortfalls = new BillShortfalls(List.of(billOf(job, job.queries().get(0), values)));
    shortfalls.requireWithin(0.006, Set.of());
    assertThatThrownBy(() -> shortfalls.requireWithin(0.004, Set.of()))
        .hasMessageContaining("12 of the 2002 events are invalid");
  }

  /** All of a record's bids are for one campaign at one price, so its items err together. */
  @ParameterizedTest
  @CsvSource({
    "5, 0.1, false, 12",
    "200, 0.9, false, 12",
    "1, 0.1, true, 100",
    "5, 0.1, true, 100",
    "200, 0.5, true, 100"
  })
  void boundsOverSkippedRecordsHold(int campaigns, double keep, boolean areFewLong, int most) {
    String source = BidResponses.LINES.source().replace("max_items: 12", "max_items: " + most);
    var compiled = new CompiledJob(job(source, BY_CAMPAIGN));
    var planner = new SamplePlanner(compiled);
    Random random = new Random(4);
    int ranges = 30;
    int length = 50;
    long rows = 0;
    long held = 0;
    for (int window = 0; window < (campaigns < 10 ? 200 : 20); window++) {
      BatchScanner scanner = scanner(compiled);
      Map<String, double[]> truth = new HashMap<>();
      for (int range = 0; range < ranges; range++) {
        int read = (int) (keep * length);
        List<byte[]> values = new ArrayList<>();
        for (int i = 0; i < length; i++) { // Records are alike, so the first are a fair sample.
          int bids = areFewLong ? (random.nextInt(100) == 0 ? most : 1) : random.nextInt(most + 1);
          String campaign = "c" + random.nextInt(1 + random.nextInt(campaigns));
          int price = 1 + random.nextInt(MAX_PRICE);
          double[] sums = truth.computeIfAbsent(campaign, any -> new double[2]);
          sums[0] += bids * price;
          sums[1] += bids;
          if (i < read) {
            byte[] line = BidResponses.LINES.write(ofBids(1, campaign, price));
            values.add(new String(line, UTF_8).repeat(bids).getBytes(UTF_8));
          }
        }
        long from = (long) range * length;
        scanner.readInRange(0, batch(from, values, null), false);
        scanner.endRange(0, from, read, length - read);
        scanner.endBlock();
      }
      var span = new OffsetSpan(0, 0, (long) ranges * length, true, true, false);
      for (Result.Row row :
          merge(compiled, planner, finish(scanner, span)).answers().get(0).rows()) {
        for (int measure = 0; measure < 2; measure++, rows++) {
          Bound bound = row.measures().get(measure);
          double actual = truth.get(row.group().get(0))[measure];
          held += bound.low() <= actual && actual <= bound.high() ? 1 : 0;
        }
      }
    }
    assertThat((double) held / (double) rows).isGreaterThanOrEqualTo(0.95);
  }

  @Test
  void itemsCannotBeDroppedAsCopies() {
    String text =
        "topic: t\n"
            + source("line", "v")
            + "\nqueries: {q: {unique: {field: v, within: 1m}, sql: \"SELECT COUNT(*) AS n FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)\"}}";
    assertThatThrownBy(() -> JobFile.parse(text)).hasMessageContaining("only whole records");
  }

  private static TopicSample sampleOf(BidResponses form) {
    Random random = new Random(5);
    return new TopicSample(
        "t",
        Stream.generate(() -> BidResponses.next(random))
            .limit(300)
            .map(each -> new TopicSample.Entry(form.write(each), 0))
            .toList(),
        0);
  }

  @ParameterizedTest
  @EnumSource
  void aDraftReadsEveryBid(BidResponses form) {
    TopicSample sample = sampleOf(form);
    String text =
        switch (form) {
          case LINES, ARRAY, JSON -> JobDraft.of(sample, "weir");
          case AVRO ->
              JobDraft.of(sample, "weir", binary(Encoding.Kind.AVRO, BidResponses.AVRO_SCHEMA));
          case PROTOBUF ->
              JobDraft.of(
                  sample, "weir", binary(Encoding.Kind.PROTOBUF, BidResponses.PROTO_SCHEMA));
        };
    Job job = JobFile.parse(text);
    Random random = new Random(5);
    List<Bid> bids =
        Stream.generate(() -> BidResponses.next(random))
            .limit(300)
            .flatMap(each -> each.bids().stream())
            .toList();
    var rows =
        billOf(
                job,
                job.queries().get(0),
                sample.entries().stream().map(TopicSample.Entry::value).toList())
            .rows()
            .values();
    assertThat(text).contains("max_items: 100 ");
    assertThat(rows.stream().mapToLong(row -> row.get(1).longValue()).sum())
        .isEqualTo(bids.stream().mapToLong(Bid::price).sum());
    assertThat(new JobTrial(job, sample).report())
        .contains(
            "the %d events in the last 300 records".formatted(bids.size()), "0.0% of the events");
  }

  private static BinaryAllFieldsReader binary(Encoding.Kind kind, String schema) {
    return BinaryAllFieldsReader.ofSchema(
        new Encoding(kind, Optional.of(schema), Optional.empty(), Optional.empty()));
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON", "AVRO", "PROTOBUF"})
  void aCheckSaysHowManyBidsTheFirstOnesLeaveOut(BidResponses form) {
    String firstOnly = form.source().replaceAll("(each|max_items): .*", "").replace("[].", "[0].");
    var sample =
        new TopicSample("t", List.of(new TopicSample.Entry(form.write(ofBids(4, "c", 1)), 0)), 0);
    assertThat(new JobTrial(job(firstOnly, BY_CAMPAIGN), sample).report())
        .contains("would leave out 75.0% of the items of seatbid[].bid[]", "`each`")
        .doesNotContain("0.0% of the events");
  }

  @ParameterizedTest
  @CsvSource({
    "CID|REGION, cid|region",
    "REGION:CID, region:cid",
    "CID, cid",
    "CID|ID,",
    "ID,",
    "REGION,",
    "CID|x,"
  })
  void aDraftDeclaresAKeyThatNamesItsGroupAndNothingFiner(String form, String declared) {
    List<TopicSample.Entry> entries = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      String value =
          "{\"id\":\"e%d\",\"cid\":\"c%d\",\"region\":\"r%d\"}".formatted(i, i % 7, i % 2);
      String key =
          form.replace("CID", "c" + i % 7).replace("REGION", "r" + i % 2).replace("ID", "e" + i);
      entries.add(
          new TopicSample.Entry(
              (i % 3 == 0 ? "" : key).getBytes(UTF_8), value.getBytes(UTF_8), Map.of(), 0));
    }
    assertThat(JobDraft.of(new TopicSample("t", entries, 0), "weir"))
        .contains(declared == null ? "\"weir\"\n\nfields:" : "key: \"" + declared + '"');
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          each: line                                | v     | add `max_items`
          max_items: 3                              | v     | only for a source with `each`
          each: line;max_items: 0                   | v     | from 1 to 100000
          each: bids;max_items: 3                   | v     | as in seatbid[].bid[]
          each: a[0].b[];max_items: 3               | v     | as in seatbid[].bid[]
          each: line;max_items: 3;format: avro      | v     | only JSON has lines
          each: item;max_items: 3;format: protobuf  | v     | Name its repeated field
          format: json                              | a[].v | Add `each: a[]` and `max_items`
          each: a[];max_items: 3                    | b[].v | not where `each` leads
          each: line;max_items: 3                   | a[].v | not where `each` leads
          each: a[];max_items: 3                    | a.v   | begin it with a[]
          each: a[];max_items: 3;format: protobuf;schema: 'message R { optional int32 a = 1, optional int32 v = 2, }' | v | no member a[]
          """)
  void aJobThatCannotBeReadIsRefusedWithItsRemedy(String settings, String path, String remedy) {
    String text =
        settings.replace(';', '\n').replace(',', ';')
            + "\nfields: {v: {type: integer, path: '"
            + path
            + "'}}";
    assertThatThrownBy(() -> job(text, "v, COUNT(*) AS n | v"))
        .isInstanceOf(SetupException.class)
        .hasMessageContaining(remedy);
  }

  private static boolean isRefused(ExactTotals bill) {
    try {
      new BillShortfalls(List.of(bill)).requireWithin(0.001, List.of());
      return false;
    } catch (SetupException refused) {
      return true;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRecordThatCannotBeUsedWeighsAsAllItsItems(BidResponses form) {
    Job job = job(form.source(), BY_CAMPAIGN);
    Query query = job.queries().get(0);
    for (int items : new int[] {MAX_ITEMS + 1, 500}) {
      List<byte[]> values =
          new ArrayList<>(Collections.nCopies(5000, form.write(ofBids(10, "c", 7))));
      values.add(form.write(ofBids(items, "c", 7)));

      Result result = resultOf(job, values, null);

      assertThat(result.invalidIn(query).rounded()).isEqualTo(items);
      assertThat(result.invalid().eventsIn(result.events())).isEqualTo(50_000 + items);
      assertThat(isRefused(billOf(job, query, values))).isEqualTo(items == 500);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ARRAY", "JSON", "AVRO"})
  void soDoesOneThatIsCutShort(BidResponses form) {
    Job job = job(form.source(), BY_CAMPAIGN);
    byte[] whole = form.write(ofBids(500, "c", 7));
    List<byte[]> values = new ArrayList<>(Collections.nCopies(5000, form.write(ofBids(1, "c", 7))));
    values.add(Arrays.copyOf(whole, whole.length - 1));

    ExactTotals bill = billOf(job, job.queries().get(0), values);

    assertThat(bill.invalid()).isBetween(500L, 501L);
    assertThat(isRefused(bill)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a[0].v", "m.v", "m.x[1].v"})
  void anItemRepeatsOnlyWhatFieldsReadOfItsRecord(String path) {
    String many = String.join(",", Collections.nCopies(100_000, "1"));
    String text =
        "{'m':{'v':1,'big':[%s],'x':[[%s],{'w':[%s],'v':2}],'v':2},'a':[{'b':[%s],'v':2}]}"
            .formatted(many, many, many, many);
    String source = source("a[].b[]", path).replace("max_items: 3", "max_items: 100000");

    assertThat(read(source, text.replace('\'', '"').getBytes(UTF_8))).isEqualTo("200000");
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON", "AVRO", "PROTOBUF"})
  void aRecordWhoseItemsShareTooMuchIsInvalid(BidResponses form) {
    Job job = job(form.source().replace("max_items: " + MAX_ITEMS, "max_items: 9000"), BY_CAMPAIGN);
    Response usual = ofBids(9000, "c", 7);
    String huge = "x".repeat(60_000);

    resultOf(job, List.of(form.write(new Response(huge, usual.seats()))), null);
    resultOf(job, List.of(form.write(usual)), huge);

    assertThat(reasons).hasSize(2).allMatch(reason -> reason.contains("share over 512 MiB"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SUM(v) AS v, COUNT(*) FILTER (WHERE v > 0) AS n; false; 1",
        "SUM(v) AS v, COUNT(*) FILTER (WHERE v > 0) AS n; true; 2",
        "SUM(v) AS v, COUNT(*) AS n; false; 2"
      })
  void aKeyAloneMakesNoEmptyRowOfAGroupThatCannotExist(
      String columns, boolean isOptional, int rows) {
    String fields =
        "{cid: {type: text}, r: {type: text, optional: %s}, v: {type: integer, min: 0}}";
    Job job =
        job(
            "key: cid\nfields: " + fields.formatted(isOptional),
            "cid, r, " + columns + " | cid, r");
    byte[] junk = "junk".getBytes(UTF_8);
    List<byte[]> values = List.of("{\"cid\":\"k\",\"r\":\"eu\",\"v\":1}".getBytes(UTF_8), junk);
    var bill = new ExactTotals(new CompiledJob(job), job.queries().get(0), Decoders.of(job));
    bill.add(0, batch(0, values, "k"));

    Result result = resultOf(job, values, "k");

    assertThat(result.answers().get(0).rows()).hasSize(rows);
    assertThat(result.invalidIn(job.queries().get(0)).seen()).isOne();
    assertThat(bill.rows()).hasSize(rows);
    assertThat(new EventParser(job).parseAll("k".getBytes(UTF_8), junk).get(0).fields().isEmpty())
        .isEqualTo(rows == 1);
  }

  @Test
  void debeziumsMarkForAnUnsentListHasNoItems() {
    String mark = "__debezium_unavailable_value";
    String numbers = mark.chars().boxed().toList().toString();
    String schema =
        "{\"type\":\"record\",\"name\":\"R\",\"fields\":[{\"name\":\"a\",\"type\":{\"type\":\"array\",\"items\":\"int\"}}]}";
    String proto = "'syntax = \"proto3\"; message R { repeated int32 a = 1; }'";
    String list = "\n" + source("a[]", "a[]").replace("max_items: 3", "max_items: 99");
    String record = "{\"a\":" + numbers + "}";
    String map = "{\"m\":{\"%s\":\"%s\"}}".formatted(mark, mark);

    assertThat(
            List.of(
                read(list, record.getBytes(UTF_8)),
                read(source("m.a[]", "m.a[]"), map.getBytes(UTF_8)),
                read("format: avro\nschema: '" + schema + "'" + list, Events.avro(schema, record)),
                read(
                    "format: protobuf\nschema: " + proto + list,
                    ("\n\034" + mark).getBytes(UTF_8))))
        .allMatch(answer -> answer.startsWith("0 what `each` leads through was not sent"));
  }
}
