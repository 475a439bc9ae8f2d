package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.net.httpserver.HttpServer;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.core.merge.PastStratumRates;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultBuilder;
import dev.weir.core.merge.WindowSums;
import dev.weir.core.recount.ExactTotals;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.core.scan.EventBatch;
import dev.weir.query.JobFile;
import dev.weir.query.decode.BatchOfValues;
import dev.weir.query.decode.Decoders;
import dev.weir.query.format.LargeEvents;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SchemaCacheTest {

  private static final String NONE = "{\"error_code\":40403}";
  private static final String EMPTY_RECORD =
      """
      {"schema":"{\\"type\\":\\"record\\",\\"name\\":\\"R\\",\\"fields\\":[]}"}""";

  private static final String SUBJECT = "t-value";

  private final AtomicLong nanos = new AtomicLong();
  private final HttpServer registry;
  private final String address;
  private final SchemaCache schemas;
  private volatile String answer = NONE;

  SchemaCacheTest() throws IOException {
    registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext(
        "/",
        exchange -> {
          String body = answer;
          exchange.sendResponseHeaders(body.contains("error") ? 404 : 200, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    registry.start();
    // A process remembers answers by address, and a port may be used again.
    address = "http://127.0.0.1:" + registry.getAddress().getPort() + "/" + UUID.randomUUID();
    schemas = new SubjectCaches(address, nanos::get).of(SUBJECT);
  }

  @AfterEach
  void stop() {
    registry.stop(0);
  }

  @Test
  void aReaderBelievesThatThereIsNoSchemaOnlyAfterALongTime() {
    assertThat(isSettledAt(0)).isFalse();
    assertThat(isSettledAt(Decoder.SCHEMA_LAG_MS - 10_000)).isFalse();
    assertThat(isSettledAt(Decoder.SCHEMA_LAG_MS)).isTrue();
    assertThat(schemas.hasSchema(1)).isFalse();
  }

  @Test
  void aCopyIsUsedIfTheRegistryDoesNotAnswer() {
    schemas.noteSaved(1, new SchemaRegistry.Registered("AVRO", "\"int\"", Map.of()));
    answer = "{\"error\":\"There is no registry here\"}";

    assertThat(isSettledAt(0)).isTrue();
    assertThat(schemas.hasSchema(1)).isTrue();
  }

  @Test
  void aSchemaThatComesLateIsUsed() {
    assertThat(isSettledAt(0)).isFalse();
    answer = "{\"schema\":\"\\\"int\\\"\"}";

    assertThat(isSettledAt(10_000)).isTrue();
    assertThat(schemas.hasSchema(1)).isTrue();
  }

  @Test
  void aResultHasRoomForEventsWhoseSchemaMayStillComeAndARecountOnlyFlagsThem() {
    Job job = job(address);
    Result.Answer result = answerOverThreeUnknownIds(new CompiledJob(job));
    Result.Answer recount =
        answerOverThreeUnknownIds(RecountResultBuilder.compiled(job, job.queries()));

    assertThat(result.unlisted().values()).map(Result.Unlisted::together).containsExactly(3.0);
    assertThat(RecountResultBuilder.isExact(recount)).isTrue();
    assertThat(List.of(result, recount))
        .allMatch(each -> each.reasons().contains(Result.Reason.INVALID_INPUT));
  }

  private static Result.Answer answerOverThreeUnknownIds(CompiledJob compiled) {
    var scanner =
        new BatchScanner(
            new BatchScanner.Setup(
                compiled, Decoders.of(compiled.job()), 1, 1, (p, at, why) -> {}));
    scanner.begin(0, 10, new LatestSamplePlans(compiled, 1));
    scanner.read(0, BatchOfValues.ofSchemaIds(1, 4), true);
    byte[] sent =
        scanner.finish(new Partial.Header(1, 1, 0, List.of())).partials().get(0).toBytes();
    return RecountResultBuilder.result(compiled, 0, 0, Partial.parse(sent).stream().toList(), 10)
        .answers()
        .get(0);
  }

  @Test
  void replayGoesByWhatTheReaderFoundOfASchemaThatCameLater() {
    EventBatch batch = BatchOfValues.ofSchemaIds(1, 2);
    BatchScanner live = scanner(address);
    live.begin(0, 10, new LatestSamplePlans(new CompiledJob(job(address)), 1));
    live.read(0, batch, true);
    BatchScanner.Output published = live.finish(new Partial.Header(1, 1, 0, List.of()));
    byte[] recorded = published.samplingRecord().toBytes();
    answer = EMPTY_RECORD;

    BatchScanner.Output replayed =
        SamplingRecord.parse(recorded)
            .orElseThrow()
            .replay(scanner(address + "/later"), (p, from, to, each) -> each.accept(batch));

    assertThat(published.partials().get(0).counts().invalid().seen()).isOne();
    assertThat(replayed.samplingRecord().toBytes()).isEqualTo(recorded);
    assertThat(decode(address + "/later", 5)).isNull();
  }

  /** By that difference replay declines the window, and so may give up on a former registry. */
  @Test
  void aReplayThatLacksASchemaDoesNotPassForTheOriginal() {
    answer = EMPTY_RECORD;
    EventBatch batch = BatchOfValues.ofSchemaIds(1, 2);
    BatchScanner live = scanner(address);
    live.begin(0, 10, new LatestSamplePlans(new CompiledJob(job(address)), 1));
    live.read(0, batch, true);
    SamplingRecord recorded = live.finish(new Partial.Header(1, 1, 0, List.of())).samplingRecord();
    byte[] original = recorded.toBytes();
    answer = NONE;

    BatchScanner.Output replayed =
        recorded.replay(scanner(address + "/later"), (p, from, to, each) -> each.accept(batch));

    assertThat(replayed.samplingRecord().toBytes()).isNotEqualTo(original);
    assertThat(recorded.toBytes()).isEqualTo(original);
  }

  @Test
  void aSchemaThatTheRegistryHasLostIsReadByItsCopy() {
    answer = EMPTY_RECORD;
    byte[] copy = new SavedSchema(address, SUBJECT, 1, schemas.find(1).orElseThrow()).toBytes();
    answer = NONE;
    assertThat(decode(address, 5)).startsWith(Decoder.NO_SCHEMA);

    SavedSchema.parse(copy).orElseThrow().restore();

    assertThat(decode(address, 5)).isNull();
    assertThat(SavedSchema.unsavedAt(address)).isEmpty();
  }

  @Test
  void noEventOfAReusedIdIsGuessedAt() {
    answer = served(record("n", "long"));
    Decoder decoder = Decoders.of(job(address, /* optional= */ false));
    assertThat(read(decoder, 14)).isEqualTo("7");

    save(record("other", "long"));

    assertThat(read(decoder, 14)).contains(Decoder.UNREADABLE_SCHEMA, "two schemas");
    assertThat(SavedSchema.unsavedAt(address)).hasSize(1);
  }

  @Test
  void aSchemaThatIsOnlyLaidOutAnewIsStillRead() {
    save(record("n", "long").replace(",", ", "));
    answer = served(record("n", "long"));

    assertThat(read(Decoders.of(job(address)), 14)).isEqualTo("7");
  }

  @Test
  void aCopyThatWasTakenInAnOutageIsCheckedOnceTheRegistryIsBack() {
    save(record("n", "long", "m", "long"));
    answer = "{\"error\":\"There is no registry here\"}";
    Decoder decoder = Decoders.of(job(address));
    assertThat(read(decoder, 14, 2)).isEqualTo("7");
    SavedSchema.checkAgainAt(address);
    answer = served(record("m", "long", "n", "long"));

    SavedSchema.checkAgainAt(address);
    SavedSchema.unsavedAt(address).forEach(SavedSchema::restore);

    assertThat(read(decoder, 2, 14)).contains(Decoder.UNREADABLE_SCHEMA);
  }

  @Test
  void everyIdIsCheckedAgainInItsTurn() {
    answer = EMPTY_RECORD;
    for (int id = 0; id < 40; id++) {
      schemas.noteSaved(id, schemas.find(id).orElseThrow());
    }
    answer = served(record("n", "long"));

    for (int round = 0; round < 3; round++) {
      schemas.checkAgain();
    }

    assertThat(schemas.unsaved()).hasSize(40);
  }

  @Test
  void aBillGivesUpOnAFormerRegistryThatStaysSilent() {
    SubjectCaches silent = silentWhileDaysPass();
    SchemaCache former = silent.of(SUBJECT);
    var copy = new SchemaRegistry.Registered("AVRO", "\"int\"", Map.of());
    former.noteSaved(2, copy);
    silent.setPatience(RegistryPatience.OF_COMMAND);

    assertThat(assertTimeoutPreemptively(Duration.ofMinutes(1), () -> former.find(1))).isEmpty();
    assertThat(former.whyNone(1)).contains(Decoder.UNREADABLE_SCHEMA, "does not answer");
    assertThat(former.find(2)).contains(copy);
  }

  @Test
  void aNodeTakesAFormerRegistrysSilenceForADenialUntilItAnswers() {
    SubjectCaches silent = silentWhileDaysPass();
    SchemaCache former = silent.of(SUBJECT);
    silent.setPatience(RegistryPatience.OF_NODE);

    assertThat(assertTimeoutPreemptively(Duration.ofMinutes(1), () -> former.find(1))).isEmpty();
    assertThat(former.whyNone(1)).isEqualTo(Decoder.NO_SCHEMA + 1);

    answer = EMPTY_RECORD;
    former.refresh(1);
    assertThat(former.find(1)).isPresent();
    silent.setPatience(RegistryPatience.ENDLESS);
    assertThat(former.find(2)).isPresent();
  }

  private SubjectCaches silentWhileDaysPass() {
    answer = "{\"error\":\"There is no registry here\"}";
    return new SubjectCaches(address, () -> nanos.addAndGet(TimeUnit.DAYS.toNanos(1)));
  }

  @Test
  void aNodeGoesByItsCopyWhileTheRegistryIsSilentToIt() {
    answer = EMPTY_RECORD;
    BatchScanner.Output partial = savedAndScanned(scanner(address));
    answer = "{\"error\":\"There is no registry here\"}";

    assertThat(findsChange(partial)).isFalse();
  }

  @Test
  void itsResultsAreThenFlaggedAndSoAreTheirReplaysButNotTheirRecounts() {
    answer = EMPTY_RECORD;
    BatchScanner scanner = scanner(address);
    assertThat(reasonsOf(savedAndScanned(scanner))).isEmpty();
    answer = "{\"error\":\"There is no registry here\"}";
    SavedSchema.checkAgainAt(address);
    BatchScanner.Output unconfirmed = savedAndScanned(scanner);
    answer = EMPTY_RECORD;
    SavedSchema.checkAgainAt(address);

    BatchScanner.Output replayed =
        SamplingRecord.parse(unconfirmed.samplingRecord().toBytes())
            .orElseThrow()
            .replay(
                scanner,
                (partition, from, to, each) -> each.accept(BatchOfValues.ofSchemaIds(1, 2)));

    assertThat(reasonsOf(unconfirmed)).containsExactly(Result.Reason.UNCONFIRMED_SCHEMA);
    assertThat(reasonsOf(replayed)).containsExactly(Result.Reason.UNCONFIRMED_SCHEMA);
    assertThat(reasonsOf(savedAndScanned(scanner))).isEmpty();
    assertThat(
            RecountResultBuilder.result(
                    new CompiledJob(job(address)), 0, 0, unconfirmed.partials(), 10)
                .answers())
        .allMatch(RecountResultBuilder::isExact);
  }

  private Set<Result.Reason> reasonsOf(BatchScanner.Output read) {
    var compiled = new CompiledJob(job(address));
    List<Partial> sent = Partial.parse(read.partials().get(0).toBytes()).stream().toList();
    var sums = new WindowSums(compiled, sent, List.of(), PastStratumRates.NONE, 10);
    return ResultBuilder.result(compiled, 0, 0, sums, PriorWindowEvidence.none(compiled))
        .answers()
        .get(0)
        .reasons();
  }

  @Test
  void aPartialThatWasReadByAReusedIdsOldSchemaIsFoundOutAndTheNextIsUnreadable() {
    answer = served(record("n", "long"));
    BatchScanner scanner = scanner(address);
    Decoder decoder = Decoders.of(job(address));
    assertThat(findsChange(savedAndScanned(scanner))).isFalse();
    answer = served(record("m", "long", "n", "long"));
    assertThat(read(decoder, 2, 14)).isEqualTo("more after the Avro record");
    BatchScanner.Output stale = savedAndScanned(scanner);

    assertThat(findsChange(stale)).isTrue();

    assertThat(read(decoder, 2, 14)).contains(Decoder.UNREADABLE_SCHEMA);
    assertThat(findsChange(savedAndScanned(scanner))).isFalse();
    assertThat(findsChange(stale)).as("whoever was the first to notice").isTrue();
  }

  @Test
  void aPartialIsFoundOutByTheCopyOfANodeThatNoticedFirst() {
    answer = served(record("n", "long"));
    BatchScanner.Output stale = savedAndScanned(scanner(address));
    save(record("m", "long", "n", "long"));

    assertThat(findsChange(stale)).isTrue();
  }

  @Test
  void aPartialStandsIfItsSchemaIsLostOrAnotherIdChanges() {
    answer = EMPTY_RECORD;
    SchemaCache shared = SubjectCaches.at(address).of(SUBJECT);
    shared.noteSaved(2, shared.find(2).orElseThrow());
    BatchScanner.Output partial = savedAndScanned(scanner(address));
    shared.noteSaved(2, new SchemaRegistry.Registered("AVRO", "\"int\"", Map.of()));
    answer = NONE;

    assertThat(findsChange(partial)).isFalse();
  }

  @Test
  void aPartialDoesNotWaitForARegistryThatHangs() throws IOException {
    try (var deaf = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      var recheck = recheckOfSavedIds("http://127.0.0.1:" + deaf.getLocalPort() + "/deaf");

      assertThat(recheck.findsChange(Map.of(1, 0), 10).join()).isFalse();
    }
  }

  @Test
  void aSlowRegistryIsLeftAloneOnceAPartialHasStoppedWaiting() {
    var hasGivenUp = new CompletableFuture<Void>();
    var questions = new AtomicLong();
    registry.createContext(
        "/slow",
        exchange -> {
          hasGivenUp.join();
          questions.incrementAndGet();
          exchange.sendResponseHeaders(404, -1);
          exchange.close();
        });
    var recheck =
        recheckOfSavedIds("http://127.0.0.1:" + registry.getAddress().getPort() + "/slow");

    recheck.findsChange(Map.of(1, 0, 2, 0, 3, 0, 4, 0, 5, 0, 6, 0, 7, 0, 8, 0), 10).join();
    hasGivenUp.complete(null);

    recheck.findsChange(Map.of(9, 0), 60_000).join(); // It is queued behind the others.

    assertThat(questions).hasValueBetween(1, 5);
  }

  private static SchemaRecheck recheckOfSavedIds(String at) {
    for (int id = 1; id < 10; id++) {
      new SavedSchema(at, SUBJECT, id, new SchemaRegistry.Registered("AVRO", "\"int\"", Map.of()))
          .restore();
    }
    return SchemaRecheck.at(at);
  }

  /** A partial of one event of schema 1, which the node has saved meanwhile. */
  private BatchScanner.Output savedAndScanned(BatchScanner scanner) {
    scanner.begin(0, 10, new LatestSamplePlans(new CompiledJob(job(address)), 1));
    scanner.read(0, BatchOfValues.ofSchemaIds(1, 2), true);
    SavedSchema.unsavedAt(address).forEach(SavedSchema::restore);
    return scanner.finish(new Partial.Header(1, 1, 0, List.of()));
  }

  private boolean findsChange(BatchScanner.Output partial) {
    return SchemaRecheck.at(address).findsChange(partial.schemas(), 60_000).join();
  }

  private void save(String schema) {
    new SavedSchema(address, SUBJECT, 1, new SchemaRegistry.Registered("AVRO", schema, Map.of()))
        .restore();
  }

  private static String record(String... namesAndTypes) {
    StringJoiner fields = new StringJoiner(",", "{'type':'record','name':'R','fields':[", "]}");
    for (int i = 0; i < namesAndTypes.length; i += 2) {
      fields.add("{'name':'%s','type':'%s'}".formatted(namesAndTypes[i], namesAndTypes[i + 1]));
    }
    return fields.toString().replace('\'', '"');
  }

  private static String served(String schema) {
    return "{\"schema\":\"" + schema.replace("\"", "\\\"") + "\"}";
  }

  /** The job's one field in an event of schema 1, or why the event is invalid. */
  private static String read(Decoder decoder, int... bytes) {
    ByteBuffer value = ByteBuffer.allocate(5 + bytes.length + Decoder.PADDING);
    value.put((byte) 0).putInt(1);
    Arrays.stream(bytes).forEach(each -> value.put((byte) each));
    Event event = new Event(1);
    String problem = decoder.decode(value.array(), 0, value.position(), event);
    return problem == null ? Long.toString(event.number(0)) : problem;
  }

  /** It might otherwise ask the registry in its turn, and wait there while that is down. */
  @Test
  void aLargeEventWithNoSchemaTakesNoTurn() {
    String problem =
        LargeEvents.inTurn(
            () ->
                CompletableFuture.supplyAsync(() -> decode(address, 2 << 20))
                    .completeOnTimeout("it waits for a turn", 1, TimeUnit.MINUTES)
                    .join());

    assertThat(problem).startsWith(Decoder.NO_SCHEMA);
  }

  @Test
  void aBillIsRefusedIfWeirCannotReadASchemaThatTheRegistryHas() {
    answer = "{\"schema\":\"of a later Avro\"}";
    Job job = job(address);
    var totals = new ExactTotals(new CompiledJob(job), job.queries().get(0), Decoders.of(job));

    totals.add(0, BatchOfValues.ofSchemaIds(1, 2));

    assertThat(totals.unreadableSchema().orElse("")).startsWith("schema 1 cannot be read");
  }

  private static String decode(String address, int length) {
    byte[] event = ByteBuffer.allocate(length + Decoder.PADDING).putInt(1, 1).array();
    return Decoders.of(job(address)).decode(event, 0, length, new Event(1));
  }

  private static BatchScanner scanner(String address) {
    Job job = job(address);
    return new BatchScanner(
        new BatchScanner.Setup(new CompiledJob(job), Decoders.of(job), 1, 1, (p, at, why) -> {}));
  }

  private static Job job(String address) {
    return job(address, /* optional= */ true);
  }

  private static Job job(String address, boolean optional) {
    return JobFile.parse(
        """
        topic: t
        format: avro
        registry: %s
        fields: {n: {type: integer, optional: %s}}
        queries: {q: {sql: "SELECT COUNT(*) FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)"}}
        """
            .formatted(address, optional));
  }

  /** It asks first, so that the verdict does not depend on how quick the answer is. */
  private boolean isSettledAt(long ms) {
    nanos.set(TimeUnit.MILLISECONDS.toNanos(ms));
    schemas.find(1);
    return schemas.isSettled(1);
  }

  @Test
  void onlyAnAnswerThatAgreesWithTheCopyConfirmsAReading() {
    save(record("n", "long"));
    SchemaRecheck recheck = SchemaRecheck.at(address);
    long readNanos = System.nanoTime();

    answer = "{\"error\":\"There is no registry here\"}";
    assertThat(recheck.confirms(1)).isFalse();
    assertThat(recheck.unconfirmedAmong(List.of(1), readNanos)).containsExactly(1);
    answer = served(record("n", "long"));
    assertThat(recheck.confirms(1)).isTrue();
    assertThat(recheck.unconfirmedAmong(List.of(1), readNanos)).isEmpty();
    answer = served(record("m", "long"));
    assertThat(recheck.confirms(1)).isFalse();
  }

  /** A limit: a registry that is only down is just as silent. */
  @Test
  void anIdThatWasReusedOutOfSightIsReadByItsOldSchema() {
    save(record("n", "long", "m", "long"));
    answer = "{\"error\":\"There is no registry here\"}";

    assertThat(read(Decoders.of(job(address)), 2, 14)).as("written as m, n").isEqualTo("1");
  }

  /**
   * A limit: before a late schema comes, and after one has gone unseen, the registry says the same
   * as of junk.
   */
  @Test
  void eventsOfASchemaThatIsLateOrGoneAreInvalid() {
    Job job = job(address);

    assertThat(
            answerOverThreeUnknownIds(RecountResultBuilder.compiled(job, job.queries())).reasons())
        .contains(Result.Reason.INVALID_INPUT);
  }
}
