package dev.weir.lab.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.author.TopicSample;
import dev.weir.cli.watch.WindowSummary;
import dev.weir.engine.arrival.ProducerTimestampReader;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.produce.ProduceConnection;
import dev.weir.query.JobFile;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches that a broker accepts, and that a consumer or the broker's own search cannot pass. */
class ForgedBatchesIT {
  private static final int ATTRIBUTES_AT = 21;
  private static final int HEADER_BYTES = 61;
  private static final int LONGEST_RECORD = 16 << 20;

  /** Zigzag varints, like every number in a record. */
  private static final byte[] FALSE_LENGTH = {(byte) 0x80, (byte) 0x89, 0x7A};

  private static final byte FIFTY = 100;

  @TempDir private Path folder;

  /** Each forged batch is the first of its window, where a search by time stops. */
  @ParameterizedTest
  @ValueSource(strings = {"LogAppendTime", "CreateTime"})
  void aFalseLengthOrOffsetCostsNoOtherEventInResultsOrBills(String stamps) throws Exception {
    try (Site site = new Site(folder, "60s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, stamps);
      Impressions counted = new Impressions(site.input());
      counted.send(producer, 100, 1);
      long firstMs = nextWindow(site);
      forge(site, true, FALSE_LENGTH, (byte) 0);
      counted.send(producer, 100, 1);
      long secondMs = nextWindow(site);
      forge(site, false, new byte[] {12}, FIFTY);
      counted.send(producer, 100, 1);
      long endMs = nextWindow(site);

      site.startNode("--exact", "--roles", "reader,merger", "--start", firstMs);
      List<WindowSummary> windows = site.awaitBacklogAndWindowsPast(endMs);

      assertThat(windows).noneMatch(window -> window.reasons().contains("missing_input"));
      assertThat(Impressions.total(site.results(site.topics().results()), "impressions"))
          .isEqualTo(200);
      assertThat(BillsIT.billed(site, firstMs)).isEqualTo(200);
      // A producer can move a boundary that is cut by timestamps, with an offset as with a stamp.
      if (stamps.equals("LogAppendTime")) {
        assertThat(BillsIT.billed(site, secondMs)).isEqualTo(100);
      }
    }
  }

  /** The broker can then find neither the log's oldest timestamp nor its newest. */
  @Test
  void aJobBeginsAndBillsOnATrimmedLogWhoseOnlyBatchIsMalformed() throws Exception {
    try (Site site = new Site(folder, "60s");
        Admin admin = site.kafka().admin();
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      new Impressions(site.input()).send(producer, 10, 1);
      forge(site, true, FALSE_LENGTH, (byte) 0);
      var trim = Map.of(new TopicPartition(site.input(), 0), RecordsToDelete.beforeOffset(10));
      admin.deleteRecords(trim).all().get();
      long idleMs = nextWindow(site);

      site.startNode("--exact", "--roles", "reader,merger", "--start", "earliest");
      List<WindowSummary> windows = site.awaitBacklogAndWindowsPast(idleMs);

      assertThat(windows).anyMatch(window -> window.reasons().contains("invalid_input"));
      assertThat(BillsIT.billed(site, idleMs)).isZero();
    }
  }

  @Test
  void aSearchByProducersTimestampsNeedNotPassAnAbortedTransaction() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of("transactional.id", site.input()));
        var timestamps =
            new ProducerTimestampReader(site.kafka(), InputPartitions.of(site.input()))) {
      site.createInput(1, "CreateTime");
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(site.input(), 0, 12_345L, null, "aborted")).get();
      producer.abortTransaction();

      assertThat(
              await().atMost(Site.PATIENCE).until(() -> timestamps.oldestMs(0), t -> t.isPresent()))
          .hasValue(12_345);
    }
  }

  @Test
  void verifyAgreesWithResultsOnWhichRecordIsTooLong() throws Exception {
    Map<String, Object> large =
        Map.of("compression.type", "lz4", "max.request.size", 2 * LONGEST_RECORD);
    try (Site site = new Site(folder, "60s");
        var producer = Impressions.producer(large)) {
      site.createInput(1, "LogAppendTime");
      String event =
          """
          {"region":"eu","cost_micros":7,"type":"impression","campaign_id":"c"}""";
      // With no key, a record of this size is 9 bytes longer than its value.
      for (int length : List.of(LONGEST_RECORD - 9, LONGEST_RECORD - 8)) {
        String value = event + " ".repeat(length - event.length());
        producer.send(new ProducerRecord<>(site.input(), value)).get();
      }
      site.startNode("--exact", "--roles", "reader,merger", "--start", "earliest");
      site.awaitBacklogAndWindowsPast(System.currentTimeMillis());

      assertThat(Impressions.total(site.results(site.topics().results()), "spend")).isEqualTo(7);
      site.verify("--no-bill");
    }
  }

  @Test
  void aJobIsDraftedFromTheEventsAroundAMalformedBatch() throws Exception {
    try (Site site = new Site(folder);
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      Impressions events = new Impressions(site.input());
      events.send(producer, 10, 1);
      forge(site, true, FALSE_LENGTH, (byte) 0);
      events.send(producer, 10, 1);

      assertThat(TopicSample.take(site.kafka(), site.input(), 100, false).entries()).hasSize(20);
    }
  }

  @Test
  void verifyAgreesWithResultsOverAMalformedBatch() throws Exception {
    try (Site site = new Site(folder, "60s")) {
      site.createInput(1, "LogAppendTime");
      forge(site, true, FALSE_LENGTH, (byte) 0);
      site.startNode("--exact", "--roles", "reader,merger", "--start", "earliest");
      site.awaitBacklogAndWindowsPast(System.currentTimeMillis());

      site.verify();
    }
  }

  @Test
  void verifyAgreesWithResultsOverABatchThatUnpacksToTooMuch() throws Exception {
    String event =
        """
        {"region":"eu","cost_micros":7,"type":"impression","campaign_id":"c"}""";
    byte[] value = (event + " ".repeat(1 << 20)).getBytes(UTF_8);
    ByteBuffer batch =
        ProduceConnection.pack(
            nCopies(130, null), nCopies(130, value), System.currentTimeMillis(), "zstd");
    try (Site site = new Site(folder, "60s")) {
      site.createInput(1, "LogAppendTime");
      send(site, batch);
      site.startNode("--exact", "--roles", "reader,merger", "--start", "earliest");
      site.awaitBacklogAndWindowsPast(System.currentTimeMillis());

      site.verify("--no-bill");
    }
  }

  @Test
  void verifyAgreesWithResultsOverAFalseOffsetAndAFalseLength() throws Exception {
    try (Site site = new Site(folder, "60s");
        var producer = Impressions.producer(Map.of())) {
      site.createInput(1, "LogAppendTime");
      Impressions counted = new Impressions(site.input());
      counted.send(producer, 100, 1);
      nextWindow(site);
      forge(site, false, new byte[] {12}, FIFTY);
      counted.send(producer, 100, 1);
      forge(site, true, FALSE_LENGTH, (byte) 0);
      counted.send(producer, 100, 1);
      site.startNode("--exact", "--roles", "reader,merger", "--start", "earliest");
      site.awaitBacklogAndWindowsPast(System.currentTimeMillis());

      site.verify();
    }
  }

  private static long nextWindow(Site site) {
    long startMs =
        JobFile.parse(site.jobText()).windowOf(System.currentTimeMillis()) + Site.WINDOW_MS;
    await().atMost(Site.PATIENCE).until(() -> System.currentTimeMillis() > startMs);
    return startMs;
  }

  /** Sends a batch of one record with no key or value, which claims this length and offset. */
  private static void forge(Site site, boolean compressed, byte[] length, byte offsetDelta)
      throws Exception {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (var out = compressed ? new GZIPOutputStream(body) : body) {
      out.write(length);
      out.write(new byte[] {0, 0, offsetDelta, 1, 1, 0});
    }
    long nowMs = System.currentTimeMillis();
    ByteBuffer batch = ByteBuffer.allocate(HEADER_BYTES + body.size());
    batch.putLong(0).putInt(batch.capacity() - 12).putInt(-1).put((byte) 2).putInt(0);
    batch.putShort((short) (compressed ? 1 : 0)).putInt(0).putLong(nowMs).putLong(nowMs);
    batch.putLong(-1).putShort((short) -1).putInt(-1).putInt(1).put(body.toByteArray());
    CRC32C crc = new CRC32C();
    crc.update(batch.array(), ATTRIBUTES_AT, batch.capacity() - ATTRIBUTES_AT);
    batch.putInt(ATTRIBUTES_AT - Integer.BYTES, (int) crc.getValue());
    send(site, batch.flip());
  }

  private static void send(Site site, ByteBuffer batch) throws Exception {
    try (Admin admin = site.kafka().admin()) {
      Node leader = admin.describeCluster().nodes().get().iterator().next();
      try (var connection = new ProduceConnection(leader, site.input())) {
        connection.send(Map.of(0, batch));
      }
    }
  }
}
