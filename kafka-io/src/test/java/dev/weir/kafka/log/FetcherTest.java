package dev.weir.kafka.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.job.Decoder;
import dev.weir.core.scan.BatchSlice;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.scan.EventBlock;
import dev.weir.kafka.ThreadProgress;
import dev.weir.kafka.batch.BatchSplitter;
import dev.weir.kafka.batch.FetchedBatch;
import dev.weir.kafka.batch.RecordIterator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

/** Weir's own walk over a response's bytes, against what Kafka's classes write and read. */
class FetcherTest {

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private static final Compression LZ4 = Compression.lz4().build();

  // Places in a batch's header.
  private static final int LENGTH_AT = 8;
  private static final int MAGIC_AT = 16;
  private static final int CRC_AT = 17;
  private static final int ATTRIBUTES_AT = 21;
  private static final int RECORDS_AT = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  private static final int FUZZ_TRIALS = Integer.getInteger("weir.fuzz", 1000);

  private static final ByteBuffer KEY = ByteBuffer.wrap(new byte[] {'k'});
  private static final ByteBuffer NONE = ByteBuffer.allocate(0);
  private static final int RECORD_BYTES = 8;

  private record Seen(long offset, ByteBuffer key, ByteBuffer value) {}

  private final Random random = new Random(1);
  private final RecordIterator iterator = new RecordIterator();
  private int longestBlock;

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void everyCodecGivesTheRecordsThatKafkaReads(CompressionType codec) {
    List<MemoryRecords> log = new ArrayList<>();
    long offset = 1L << 40;
    for (int count : new int[] {1, 2000, 3, 500}) {
      log.add(MemoryRecords.withRecords(offset, Compression.of(codec).build(), awkward(count)));
      offset += count;
    }

    assertThat(walk(fetch(log))).isEqualTo(kafkasReading(log));
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void aWalkThatRunsOutOfTimeSaysWhereToGoOn(CompressionType codec) {
    FetchedBatch batch = ofLargeEvents(codec);
    List<Long> offsets = new ArrayList<>();
    int walks = 0;

    for (long from = 0; from < batch.nextOffset(); walks++) {
      EventBatch.Events at = BatchSlice.of(batch, from, batch.nextOffset()).open();
      at.limitTimeTo(0);
      while (at.next()) {
        offsets.add(at.offset());
      }
      assertThat(at.stoppedAt()).isGreaterThan(from);
      from = at.stoppedAt();
    }

    assertThat(walks).isGreaterThan(3);
    assertThat(offsets).isEqualTo(LongStream.range(0, 30).boxed().toList());
    assertThat(count(batch)).as("the next walk has no limit").isEqualTo(30);
  }

  @Test
  void aLongWalkShowsThatItsThreadIsNotStuck() {
    ThreadProgress progress = new ThreadProgress();
    progress.adopt();

    count(ofLargeEvents(CompressionType.ZSTD));

    assertThat(progress.count()).isGreaterThan(10);
  }

  private FetchedBatch ofLargeEvents(CompressionType codec) {
    SimpleRecord[] events = new SimpleRecord[30];
    Arrays.fill(events, new SimpleRecord(new byte[40_000]));
    var records = MemoryRecords.withRecords(Compression.of(codec).build(), events);
    return fetch(List.of(records)).batches().get(0);
  }

  @ParameterizedTest
  @EnumSource(BLOCKSIZE.class)
  void lz4FramesOfOtherClientsAreReadWhateverTheirOptions(BLOCKSIZE size) throws IOException {
    MemoryRecords plain = MemoryRecords.withRecords(Compression.NONE, awkward(1000));

    assertThat(walk(fetch(List.of(reframed(plain, size)))))
        .isEqualTo(kafkasReading(List.of(plain)));
  }

  @ParameterizedTest
  @EnumSource(BLOCKSIZE.class)
  void walkingAnLz4BatchAllocatesNeitherForItsRecordsNorANewBuffer(BLOCKSIZE size)
      throws IOException {
    MemoryRecords records =
        reframed(MemoryRecords.withRecords(Compression.NONE, awkward(3000)), size);
    FetchedBatch batch = fetch(List.of(records)).batches().get(0);
    count(batch);

    long before = THREADS.getCurrentThreadAllocatedBytes();
    int events = count(batch);
    long bytes = THREADS.getCurrentThreadAllocatedBytes() - before;

    assertThat(events).isEqualTo(3000);
    assertThat(bytes).isLessThan(16L * events);
  }

  @ParameterizedTest
  @EnumSource(names = {"LZ4", "ZSTD"})
  void aRecordTooLongToHoldKeepsItsKeyAndSparesItsNeighbours(CompressionType codec) {
    byte[] key = "key".getBytes(UTF_8);
    SimpleRecord small = new SimpleRecord(key, key);
    SimpleRecord huge = new SimpleRecord(key, new byte[3 * RecordIterator.LONGEST_RECORD]);
    FetchedBatch batch =
        fetch(
                List.of(
                    MemoryRecords.withRecords(
                        Compression.of(codec).build(), small, huge, small, huge)))
            .batches()
            .get(0);

    ByteBuffer whole = ByteBuffer.wrap(key);
    assertThat(walk(batch))
        .containsExactly(
            new Seen(0, whole, whole),
            new Seen(1, whole, NONE),
            new Seen(2, whole, whole),
            new Seen(3, whole, NONE));
    assertThat(iterator.buffer().length).isLessThan(2 * RecordIterator.LONGEST_RECORD);
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void aBatchLeftHalfReadDoesNotSpoilTheNext(CompressionType codec) {
    List<MemoryRecords> log =
        List.of(MemoryRecords.withRecords(Compression.of(codec).build(), awkward(2000)));
    fetch(log).batches().get(0).open().next();

    assertThat(walk(fetch(log))).isEqualTo(kafkasReading(log));
  }

  @Test
  void aRecordHasTheBrokersStampAndNotItsProducers() {
    MemoryRecords records = MemoryRecords.withRecords(LZ4, new SimpleRecord(5, new byte[1]));
    records.batches().forEach(batch -> batch.setMaxTimestamp(TimestampType.LOG_APPEND_TIME, 77));

    EventBatch.Events at = fetch(List.of(records)).batches().get(0).open();

    assertThat(at.next()).isTrue();
    assertThat(at.timestampMs()).isEqualTo(77);
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void aRecordThatNoBrokerStampedHasItsProducersTimestamp(CompressionType codec) {
    SimpleRecord[] records = awkward(300);
    List<Long> stamps = new ArrayList<>();

    var log = List.of(MemoryRecords.withRecords(Compression.of(codec).build(), records));
    for (EventBatch.Events at = fetch(log).batches().get(0).open(); at.next(); ) {
      stamps.add(at.timestampMs());
    }

    assertThat(stamps).isEqualTo(Arrays.stream(records).map(SimpleRecord::timestamp).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {Integer.MIN_VALUE, -1, 0, 3, 1_000_000, 2_000_000_000, Integer.MAX_VALUE})
  void aFalseRecordLengthMakesTheRestOfItsBatchInvalid(int length) {
    ByteBuffer body = ByteBuffer.allocate(100);
    body.put(record(0, RECORD_BYTES)).put(record(1, length)).put(record(2, RECORD_BYTES));

    assertThat(walk(forged(3, CompressionType.GZIP, body.flip())))
        .containsExactly(new Seen(0, KEY, KEY), new Seen(1, NONE, NONE), new Seen(2, NONE, NONE));
  }

  @Test
  void aGzipBatchMayHaveAnyNumberOfMembers() {
    ByteBuffer empty = packed(CompressionType.GZIP, ByteBuffer.allocate(0));
    ByteBuffer members = ByteBuffer.allocate(3 << 20);
    for (int record = 0; record < 2; record++) {
      for (int i = 0; i < 50_000; i++) {
        members.put(empty.duplicate());
      }
      ByteBuffer body = ByteBuffer.allocate(100).put(record(record, RECORD_BYTES));
      members.put(packed(CompressionType.GZIP, body.flip()));
    }

    assertThat(walk(batchOf(2, CompressionType.GZIP, members.flip())))
        .containsExactly(new Seen(0, KEY, KEY), new Seen(1, KEY, KEY));
  }

  @Test
  void aRecordIsAtItsPlaceInTheBatchWhateverOffsetItClaims() {
    ByteBuffer body = ByteBuffer.allocate(100);
    body.put(record(50, RECORD_BYTES)).put(record(-7, RECORD_BYTES));

    assertThat(walk(forged(2, CompressionType.NONE, body.flip())))
        .containsExactly(new Seen(0, KEY, KEY), new Seen(1, KEY, KEY));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, -7})
  void aBatchSaysWhetherASearchThatStopsThereGivesAFalseOffset(int claimed) {
    ByteBuffer body = ByteBuffer.allocate(100).put(record(claimed, RECORD_BYTES));

    assertThat(forged(1, CompressionType.NONE, body.flip()).claimsFalseOffset())
        .isEqualTo(claimed != 0);
  }

  @Test
  void recordsBeyondWhatABatchMayUnpackToAreInvalid() {
    int valueBytes = 15 << 20;
    SimpleRecord[] records = new SimpleRecord[12];
    Arrays.fill(records, new SimpleRecord(new byte[valueBytes]));
    var log = List.of(MemoryRecords.withRecords(Compression.zstd().build(), records));
    List<Integer> lengths = new ArrayList<>();

    for (EventBatch.Events at = fetch(log).batches().get(0).open(); at.next(); ) {
      lengths.add(at.valueLength());
    }

    assertThat(lengths.subList(0, 9)).containsOnly(valueBytes);
    assertThat(lengths.subList(9, lengths.size())).containsExactly(0, 0, 0);
  }

  /** Snappy's own stream believes its lengths, but a broker has decompressed it with the same. */
  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void aBatchOfAnyBytesGivesOneEventForEachOffsetAndTheSameOnesEachTime(CompressionType codec) {
    for (int trial = 0; trial < FUZZ_TRIALS; trial++) {
      int count = 1 + random.nextInt(random.nextInt(50) == 0 ? 400 : 2);
      ByteBuffer plain = MemoryRecords.withRecords(Compression.NONE, awkward(count)).buffer();
      boolean damagesFrame = codec != CompressionType.SNAPPY && random.nextBoolean();
      ByteBuffer body = plain.slice(RECORDS_AT, plain.limit() - RECORDS_AT);
      ByteBuffer packed =
          damagesFrame ? damaged(packed(codec, body)) : packed(codec, damaged(body));
      int claimed = count + random.nextInt(2);
      FetchedBatch batch = batchOf(claimed, codec, packed);

      List<Seen> seen = walk(batch);
      assertThat(details(batch.open(), true)).isEqualTo(details(batch.open(), false));
      count(fetch(List.of(transactional(0, 1))).batches().get(0)); // Leaves other bytes behind.

      assertThat(seen.stream().map(Seen::offset).toList())
          .isEqualTo(LongStream.range(0, claimed).boxed().toList());
      assertThat(walk(batch)).isEqualTo(seen);
    }
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void aBatchThatIsUnpackedAtOnceGivesWhatItsWalkDoesAndStaysInItsRoom(CompressionType codec) {
    int accepted = 0;
    for (int trial = 0; trial < FUZZ_TRIALS; trial++) {
      int count = 1 + random.nextInt(6);
      ByteBuffer plain = MemoryRecords.withRecords(Compression.NONE, awkward(count)).buffer();
      ByteBuffer body = plain.slice(RECORDS_AT, plain.limit() - RECORDS_AT);
      ByteBuffer packed = packed(codec, trial % 3 == 1 ? damaged(body) : body);
      boolean damagesFrame = trial % 3 == 2 && codec != CompressionType.SNAPPY;
      FetchedBatch batch = batchOf(count, codec, damagesFrame ? damaged(packed) : packed, true);
      int from = random.nextInt(100);
      int limit = from + random.nextInt(4 * body.remaining());
      int first = random.nextInt(EventBlock.MOST_EVENTS);
      byte[] buffer = new byte[limit + Decoder.PADDING];
      EventBlock block = new EventBlock();

      int end = batch.unpackInto(buffer, from, limit, block, first);

      assertThat(Arrays.copyOf(buffer, from)).isEqualTo(new byte[from]);
      assertThat(Arrays.copyOfRange(buffer, limit, buffer.length)).containsOnly(0);
      if (end >= 0) {
        accepted++;
        List<Seen> seen = new ArrayList<>();
        for (int i = first; i < first + count; i++) {
          seen.add(
              new Seen(
                  i - first,
                  copy(buffer, block.keyStarts[i], block.keyLengths[i]),
                  copy(buffer, block.valueStarts[i], block.valueLengths[i])));
        }
        assertThat(seen).isEqualTo(walk(batch));
      }
    }
    assertThat(accepted).isGreaterThan(FUZZ_TRIALS / 50);
  }

  @Test
  void snappyWithoutAFrameIsReadAsOtherClientsWriteIt() throws IOException {
    MemoryRecords plain = MemoryRecords.withRecords(Compression.NONE, awkward(40));
    ByteBuffer body = plain.buffer().position(RECORDS_AT);
    ByteBuffer packed = ByteBuffer.wrap(Snappy.compress(Utils.toArray(body)));

    assertThat(walk(batchOf(40, CompressionType.SNAPPY, packed)))
        .isEqualTo(kafkasReading(List.of(plain)));
  }

  @Test
  void aWalkByBlocksGivesWhatAWalkByRecordsDoes() {
    FetchedBatch batch =
        fetch(List.of(MemoryRecords.withRecords(LZ4, awkward(2000)))).batches().get(0);

    for (long end : new long[] {1, 77, 1000, 2000}) {
      assertThat(details(batch.open().until(end), true))
          .hasSize((int) end)
          .isEqualTo(details(batch.open().until(end), false));
    }
    assertThat(longestBlock).isGreaterThan(3);
  }

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void aBatchThatWasLeftAnywhereGivesAllItsRecordsWhenOpenedAgain(CompressionType codec) {
    for (int count : new int[] {2, 600}) {
      MemoryRecords log = MemoryRecords.withRecords(Compression.of(codec).build(), awkward(count));
      List<Seen> whole = walk(fetch(List.of(log)));
      for (int stop : new int[] {0, 1, 2, 3, 4, 300, count}) {
        FetchedBatch batch = fetch(List.of(log)).batches().get(0);
        details(batch.open().until(stop), true);

        assertThat(walk(batch)).isEqualTo(whole);
      }
    }
  }

  private List<List<Object>> details(EventBatch.Events at, boolean byBlocks) {
    List<List<Object>> all = new ArrayList<>();
    EventBlock block = new EventBlock();
    while (at.next()) {
      int count = byBlocks ? at.takeBlock(block) : 1;
      longestBlock = Math.max(longestBlock, count);
      for (int i = 0; i < count; i++) {
        if (byBlocks) {
          at.moveTo(block, i);
        }
        all.add(
            List.of(
                at.offset(),
                at.timestampMs(),
                at.isTombstone(),
                copy(at.buffer(), at.keyStart(), at.keyLength()),
                copy(at.buffer(), at.valueStart(), at.valueLength()),
                Arrays.toString(at.header("header".getBytes(StandardCharsets.UTF_8)))));
      }
    }
    return all;
  }

  @Test
  void aValueThatEndsWithTheBufferIsStillFollowedByPadding() throws IOException {
    SimpleRecord record = new SimpleRecord(new byte[iterator.buffer().length - 16]);
    MemoryRecords plain = MemoryRecords.withRecords(Compression.NONE, record);

    assertThat(walk(fetch(List.of(reframed(plain, BLOCKSIZE.SIZE_256KB))))).hasSize(1);
  }

  @Test
  void aBatchCanBeOpenedAgainAfterAnotherWasLeftHalfRead() {
    List<MemoryRecords> log =
        List.of(
            MemoryRecords.withRecords(0L, LZ4, awkward(500)),
            MemoryRecords.withRecords(500L, Compression.gzip().build(), awkward(500)));
    Fetched<FetchedBatch> fetched = fetch(log);
    fetched.batches().forEach(batch -> batch.open().next());

    assertThat(walk(fetched)).isEqualTo(kafkasReading(log));
  }

  @Test
  void abortedBatchesAndMarkersHoldOffsetsButNoEvents() {
    List<MemoryRecords> log =
        List.of(
            transactional(10, 1), // Its transaction began before the fetch did.
            transactional(12, 2),
            MemoryRecords.withRecords(14L, LZ4, awkward(2)),
            marker(16, 1, ControlRecordType.ABORT),
            transactional(17, 1),
            marker(19, 2, ControlRecordType.COMMIT),
            transactional(20, 2),
            marker(22, 1, ControlRecordType.COMMIT),
            transactional(23, 1));

    Fetched<FetchedBatch> fetched = read(bytes(log), aborted(1, 23), aborted(2, 20), aborted(1, 4));

    assertThat(fetched.batches())
        .extracting(FetchedBatch::events)
        .containsExactly(0, 2, 2, 0, 2, 0, 0, 0, 0);
    assertThat(fetched.batches())
        .extracting(FetchedBatch::nextOffset)
        .containsExactly(12L, 14L, 16L, 17L, 19L, 20L, 22L, 23L, 25L);
  }

  @Test
  void aBatchCutShortByTheFetchSizeIsLeftForTheNextFetch() {
    List<MemoryRecords> log = List.of(transactional(0, 1), transactional(2, 1));
    for (int extra = 0; extra < Math.min(200, log.get(1).sizeInBytes()); extra++) {
      Fetched<FetchedBatch> fetched = read(bytes(log).limit(log.get(0).sizeInBytes() + extra));

      assertThat(fetched.batches()).hasSize(1);
      assertThat(fetched.endsInCorruption()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {LENGTH_AT, MAGIC_AT, CRC_AT, RECORDS_AT})
  void aCorruptBatchIsReportedAndThoseBeforeItAreRead(int damagedAt) {
    List<MemoryRecords> log =
        List.of(transactional(0, 1), transactional(2, 1), transactional(4, 1));
    ByteBuffer bytes = bytes(log);
    int at = log.get(0).sizeInBytes() + damagedAt;
    bytes.put(at, (byte) ~bytes.get(at));

    Fetched<FetchedBatch> fetched = read(bytes);

    assertThat(walk(fetched)).isEqualTo(kafkasReading(log.subList(0, 1)));
    assertThat(fetched.corruptUntil()).isEqualTo(4);
  }

  @Test
  void aHeaderThatIsWipedOutIsSkippedToTheNextGoodBatchAtOnce() {
    List<MemoryRecords> log =
        List.of(transactional(0, 1), transactional(2, 1), transactional(900, 1));
    ByteBuffer bytes = bytes(log);
    bytes.put(log.get(0).sizeInBytes(), new byte[RECORDS_AT]);

    assertThat(read(bytes).corruptUntil()).isEqualTo(900);
  }

  @Test
  void aCorruptBatchAtTheEndIsSkippedByItsOwnWord() {
    ByteBuffer bytes = bytes(List.of(transactional(70, 1)));
    bytes.put(MAGIC_AT, (byte) 9);

    assertThat(read(bytes).corruptUntil()).isEqualTo(72);
  }

  /** With and without keys, values and headers; a few that are long and will not compress. */
  private SimpleRecord[] awkward(int count) {
    SimpleRecord[] records = new SimpleRecord[count];
    for (int i = 0; i < count; i++) {
      Header[] headers = new Header[random.nextInt(3)];
      Arrays.setAll(headers, h -> new RecordHeader("header", field(20)));
      long timestamp = random.nextLong(1L << random.nextInt(60));
      records[i] =
          new SimpleRecord(timestamp, field(40), field(i % 250 == 2 ? 400_000 : 600), headers);
    }
    return records;
  }

  private byte[] field(int longest) {
    byte[] bytes = new byte[random.nextInt(6) == 0 ? 0 : random.nextInt(longest)];
    Arrays.fill(bytes, (byte) random.nextInt());
    if (random.nextBoolean()) {
      random.nextBytes(bytes);
    }
    return random.nextInt(6) == 0 ? null : bytes;
  }

  private MemoryRecords transactional(long offset, long producer) {
    return MemoryRecords.withTransactionalRecords(
        offset, LZ4, producer, (short) 0, 0, 0, awkward(2));
  }

  private static MemoryRecords marker(long offset, long producer, ControlRecordType type) {
    return MemoryRecords.withEndTransactionMarker(
        offset, 0, 0, producer, (short) 0, new EndTransactionMarker(type, 0));
  }

  private static AbortedTransaction aborted(long producer, long firstOffset) {
    return new AbortedTransaction().setProducerId(producer).setFirstOffset(firstOffset);
  }

  /** Compresses a plain batch with every option that Kafka's Java producer never uses. */
  private static MemoryRecords reframed(MemoryRecords plain, BLOCKSIZE size) throws IOException {
    byte[] batch = Utils.toArray(plain.buffer());
    int length = batch.length - RECORDS_AT;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(batch, 0, RECORDS_AT);
    try (var frame =
        new LZ4FrameOutputStream(
            out,
            size,
            length,
            FLG.Bits.BLOCK_INDEPENDENCE,
            FLG.Bits.BLOCK_CHECKSUM,
            FLG.Bits.CONTENT_SIZE,
            FLG.Bits.CONTENT_CHECKSUM)) {
      frame.write(batch, RECORDS_AT, length);
    }
    return sealed(ByteBuffer.wrap(out.toByteArray()), CompressionType.LZ4);
  }

  /** A record whose key and value are {@link #KEY}, and that claims this offset and length. */
  private static ByteBuffer record(int offsetDelta, int length) {
    ByteBuffer record = ByteBuffer.allocate(20);
    ByteUtils.writeVarint(length, record);
    ByteUtils.writeVarint(offsetDelta, record.putShort((short) 0));
    return record.put(new byte[] {2, 'k', 2, 'k', 0}).flip();
  }

  /** Overwrites a few runs of bytes, mostly near the start, and may cut the end off. */
  private ByteBuffer damaged(ByteBuffer original) {
    byte[] bytes = Utils.toArray(original);
    for (int runs = 1 + random.nextInt(3); runs > 0; runs--) {
      int at = random.nextInt(random.nextBoolean() ? Math.min(16, bytes.length) : bytes.length);
      int to = Math.min(bytes.length, at + 1 + random.nextInt(random.nextBoolean() ? 1 : 60));
      Arrays.fill(bytes, at, to, (byte) random.nextInt());
    }
    return ByteBuffer.wrap(
        bytes, 0, random.nextInt(4) == 0 ? random.nextInt(bytes.length) : bytes.length);
  }

  private static ByteBuffer packed(CompressionType codec, ByteBuffer body) {
    ByteBufferOutputStream packed = new ByteBufferOutputStream(100);
    try (var out = Compression.of(codec).build().wrapForOutput(packed, (byte) 2)) {
      out.write(Utils.toArray(body));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.buffer().flip();
  }

  private FetchedBatch forged(int count, CompressionType codec, ByteBuffer body) {
    return batchOf(count, codec, packed(codec, body));
  }

  private FetchedBatch batchOf(int count, CompressionType codec, ByteBuffer packed) {
    return batchOf(count, codec, packed, false);
  }

  /** A batch with a good checksum around any bytes. */
  private FetchedBatch batchOf(
      int count, CompressionType codec, ByteBuffer packed, boolean isStampedByBroker) {
    SimpleRecord[] records = new SimpleRecord[count];
    Arrays.fill(records, new SimpleRecord(new byte[0]));
    ByteBuffer header = MemoryRecords.withRecords(Compression.NONE, records).buffer();
    ByteBuffer bytes = ByteBuffer.allocate(RECORDS_AT + packed.remaining());
    bytes.put(header.limit(RECORDS_AT)).put(packed).flip();
    MemoryRecords sealed = sealed(bytes, codec);
    if (isStampedByBroker) {
      sealed.batches().iterator().next().setMaxTimestamp(TimestampType.LOG_APPEND_TIME, 1);
    }
    return fetch(List.of(sealed)).batches().get(0);
  }

  /** Makes a batch's header agree with the bytes that follow it. */
  private static MemoryRecords sealed(ByteBuffer bytes, CompressionType codec) {
    bytes.putInt(LENGTH_AT, bytes.limit() - LENGTH_AT - Integer.BYTES);
    bytes.putShort(ATTRIBUTES_AT, codec.id);
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate().position(ATTRIBUTES_AT));
    return MemoryRecords.readableRecords(bytes.putInt(CRC_AT, (int) crc.getValue()));
  }

  /** Off the heap, as a response is. */
  private static ByteBuffer bytes(List<MemoryRecords> log) {
    ByteBuffer bytes =
        ByteBuffer.allocateDirect(log.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
    log.forEach(records -> bytes.put(records.buffer()));
    return bytes.flip();
  }

  private Fetched<FetchedBatch> fetch(List<MemoryRecords> log) {
    return read(bytes(log));
  }

  private Fetched<FetchedBatch> read(ByteBuffer bytes, AbortedTransaction... aborted) {
    PartitionData data = new PartitionData().setRecords(MemoryRecords.readableRecords(bytes));
    return BatchSplitter.split(data.setAbortedTransactions(List.of(aborted)), iterator);
  }

  private static int count(FetchedBatch batch) {
    int events = 0;
    for (EventBatch.Events at = batch.open(); at.next(); ) {
      events++;
    }
    return events;
  }

  private static List<Seen> walk(Fetched<FetchedBatch> fetched) {
    return fetched.batches().stream().flatMap(batch -> walk(batch).stream()).toList();
  }

  private static List<Seen> walk(FetchedBatch batch) {
    List<Seen> seen = new ArrayList<>();
    for (EventBatch.Events at = batch.open(); at.next(); ) {
      seen.add(
          new Seen(
              at.offset(),
              copy(at.buffer(), at.keyStart(), at.keyLength()),
              copy(at.buffer(), at.valueStart(), at.valueLength())));
    }
    return seen;
  }

  private static ByteBuffer copy(byte[] buffer, int start, int length) {
    assertThat(buffer.length - start - length)
        .as("padding")
        .isGreaterThanOrEqualTo(Decoder.PADDING);
    return ByteBuffer.wrap(Arrays.copyOfRange(buffer, start, start + length));
  }

  private static List<Seen> kafkasReading(List<MemoryRecords> log) {
    UnaryOperator<ByteBuffer> orEmpty = bytes -> bytes == null ? ByteBuffer.allocate(0) : bytes;
    List<Seen> seen = new ArrayList<>();
    for (MemoryRecords records : log) {
      records
          .records()
          .forEach(
              r ->
                  seen.add(new Seen(r.offset(), orEmpty.apply(r.key()), orEmpty.apply(r.value()))));
    }
    return seen;
  }
}
