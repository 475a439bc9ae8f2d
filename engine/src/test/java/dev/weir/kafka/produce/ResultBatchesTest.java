package dev.weir.kafka.produce;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Field;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.block.ResultLayout;
import dev.weir.engine.block.ResultPart;
import dev.weir.engine.block.ResultSender;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.batch.FetchedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** It is in this package so as to open the batches, which Kafka's own parser then reads. */
class ResultBatchesTest {

  private static final byte[] WINDOW = "{\"kind\":\"window\"}".getBytes(UTF_8);
  private static final int USUAL = ReadyBatchWriter.USUAL_BATCH_BYTES;
  private static final int ROOMY = 16 << 20;

  @ParameterizedTest
  @CsvSource({"lz4, 60", "zstd, 3", "gzip, 3", "snappy, 3", "none, 3"})
  void oddRowsComeOutOfABatchAsTheyAreWrittenAlone(String codec, int trials) {
    for (int seed = 0; seed < trials; seed++) {
      Random random = new Random(seed);
      List<ResultPart> parts = List.of(part(oddBlock(random)), part(oddBlock(random)));

      List<FetchedBatch> batches = send(parts, new ResultLayout(true, codec), USUAL);

      var records = records(batches);
      assertThat(texts(records.stream().map(ConsumerRecord::value).toList()))
          .isEqualTo(texts(parts.stream().flatMap(part -> part.json().stream()).toList()));
      assertThat(records).allMatch(record -> JobVersionHeader.of(record) == 7);
      assertThat(texts(fromBlocks(batches)))
          .isEqualTo(texts(records.stream().map(ConsumerRecord::value).toList()));
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 3", "false, 1"})
  void aLargeResultTakesFewBatchesAndKeepsItsOrder(boolean hasJsonRows, int expected) {
    ResultPart part = part(block(130_000, 4, Bound::exact));

    List<FetchedBatch> batches = send(List.of(part), new ResultLayout(hasJsonRows, "lz4"), ROOMY);

    assertThat(batches).hasSize(expected);
    assertThat(Arrays.deepEquals(fromBlocks(batches).toArray(), part.json().toArray())).isTrue();
    List<byte[]> others = new ArrayList<>();
    batches.forEach(batch -> batch.forEachWithoutBlock(record -> others.add(record.value())));
    assertThat(others).containsExactly(WINDOW);
  }

  @Test
  void extrapolatedMeasuresThatRepeatTheRowBeforeTakeNextToNoBytes() {
    IntFunction<Bound> bound = n -> new Bound((n >> 7) + 0.1, 0.05, (n >> 7) + 1.0 / 3, 0.5, 4e15);
    var layout = new ResultLayout(true, "lz4");

    long ofOne = ResultSender.discard(List.of(part(block(20_000, 1, bound))), layout);
    long ofFour = ResultSender.discard(List.of(part(block(20_000, 4, bound))), layout);

    assertThat(ofFour - ofOne).isLessThan(20_000 * 10);
  }

  /** The longer a query's and a measure's names, the longer the matches beside a row's prefix. */
  @Test
  void rowsLikeTheirNeighboursComeOutWholeWhateverTheLengthsOfTheirMatches() {
    Random random = new Random(1);
    for (int length = 1; length < 560; length++) {
      int step = 1 << random.nextInt(12);
      ResultBlock rows =
          block(
              length % 100 == 0 ? 9000 : 140,
              2,
              n -> Bound.exact(99_000 + (n >> 1) * step + random.nextInt(2)));
      var heading =
          new ResultBlock.Heading(
              "q".repeat(length),
              0,
              1,
              false,
              0,
              0.95,
              false,
              rows.heading().groupFields(),
              List.of("m", "n".repeat(560 - length)));
      ResultPart part = part(new ResultBlock(heading, rows.published(), Optional.empty()));

      var records = records(send(List.of(part), new ResultLayout(true, "lz4"), ROOMY));

      assertThat(texts(records.stream().map(ConsumerRecord::value).toList()))
          .isEqualTo(texts(part.json()));
    }
  }

  @Test
  void aRowThatDiffersFromTheLastInFiveBytesTakesAMatchForEach() {
    ResultPart part = part(block(20_000, 1, n -> Bound.exact(1_000_000 + n)));

    long ofBlocks = ResultSender.discard(List.of(part), new ResultLayout(false, "lz4"));
    long ofBoth = ResultSender.discard(List.of(part), new ResultLayout(true, "lz4"));

    assertThat(ofBoth - ofBlocks).isLessThan(20_000 * 27);
  }

  @Test
  void theEndsOfAnExactMeasureTakeNextToNoBytesInABlockOfNarrowRows() {
    Random random = new Random(1);
    ResultPart part = part(block(20_000, 1, n -> Bound.exact(random.nextDouble())));

    assertThat(ResultSender.discard(List.of(part), new ResultLayout(false, "lz4")))
        .isLessThan(20_000 * 22);
  }

  @Test
  void coveredRowsAreLeftOutOfABatchThatAStockProducerHasPackedAgain() {
    ResultPart part = part(block(12_000, 4, Bound::exact));
    SimpleRecord[] copies =
        records(send(List.of(part), new ResultLayout(true, "lz4"), ROOMY)).stream()
            .map(each -> new SimpleRecord(0, null, each.value(), each.headers().toArray()))
            .toArray(SimpleRecord[]::new);

    var batch = fetched(MemoryRecords.withRecords(Compression.lz4().build(), copies));

    assertThat(texts(fromBlocks(List.of(batch)))).isEqualTo(texts(part.json()));
  }

  @ParameterizedTest
  @CsvSource({"lz4", "none"})
  void blocksOfManyExtrapolatedMeasuresFitInBatchesThatAStockBrokerTakes(String codec) {
    Random random = new Random(1);
    var block = block(8000, 12, n -> new Bound(2 + random.nextDouble(), 1, 3, 0.5, n));

    assertThat(send(List.of(part(block)), new ResultLayout(true, codec), USUAL))
        .hasSizeGreaterThan(3)
        .allMatch(batch -> batch.bytes() < 1 << 20);
  }

  @ParameterizedTest
  @CsvSource({"1", "5000000"})
  void aZstdFrameStatesItsSize(int bytes) {
    var compressor = new BatchCompressor(Compression.zstd().build(), 0);
    byte[] records = "row ".repeat(bytes).getBytes(UTF_8);
    compressor.add(records, bytes);

    byte[] frame = Utils.toArray(compressor.finish().position(RECORD_BATCH_OVERHEAD));

    assertThat(Zstd.getFrameContentSize(frame)).isEqualTo(bytes);
    assertThat(Zstd.decompress(frame, bytes)).isEqualTo(Arrays.copyOf(records, bytes));
  }

  /** Whatever Weir's codec, since a broker may compress a batch again with zstd. */
  @ParameterizedTest
  @CsvSource({"zstd", "lz4", "snappy"})
  void theResultsOfManyQueriesShareNoZstdBatchThatLibrdkafkaCouldNotUnpack(String codec) {
    List<ResultPart> parts = Collections.nCopies(4, part(block(30_000, 4, Bound::exact)));

    List<FetchedBatch> batches = send(parts, new ResultLayout(true, codec), ROOMY);

    long rows = 0;
    for (FetchedBatch batch : batches) {
      var records = records(List.of(batch));
      rows += records.size();
      assertThat(records.stream().mapToLong(each -> each.value().length).sum())
          .isLessThan(100_000_000 / 3);
    }
    assertThat(rows).isEqualTo(4 * 30_001);
  }

  @ParameterizedTest
  @CsvSource({
    "false, lz4, 100000",
    "true, lz4, 100000",
    "true, lz4, 20000",
    "true, none, 20000",
    "true, zstd, 100000",
    "false, gzip, 20000",
    "true, snappy, 500000"
  })
  void rowsFitATopicThatTakesOnlySmallBatches(boolean hasJsonRows, String codec, int limit) {
    Random random = new Random(1);
    var block = block(8000, 4, n -> Bound.exact(random.nextInt(1_000_000)));

    var batches = send(List.of(part(block)), new ResultLayout(hasJsonRows, codec), limit);

    assertThat(batches).allMatch(batch -> batch.bytes() <= limit).hasSizeLessThan(8000 / 10);
    assertThat(texts(fromBlocks(batches))).hasSize(8000 + 1);
  }

  @ParameterizedTest
  @CsvSource({"lz4", "none"})
  void aForgedCountOfCoveredRowsHidesNothingBeyondItsBatch(String codec) {
    List<FetchedBatch> batches = new ArrayList<>();
    var out =
        new ReadyBatchWriter(
            codec,
            ROOMY,
            List.of(),
            batch -> batches.add(fetched(batch.from(1, (short) 0, 0, false))));
    var headers = BlockHeader.carrying(new byte[1], BlockHeader.covering(1 << 30, List.of()));
    var unused = out.send("forged".getBytes(UTF_8), headers);
    out.endBatch();
    unused = out.send(WINDOW, List.of());
    out.finish();

    assertThat(texts(fromBlocks(batches))).containsExactly("forged", new String(WINDOW, UTF_8));
  }

  @Test
  void theBuffersOfAPublishedBlockLieEndToEnd() {
    var batches =
        send(List.of(part(block(999, 12, Bound::exact))), new ResultLayout(true, "none"), USUAL);
    ByteBuffer stream = BlockHeader.blockIn(records(batches).get(0).headers()).orElseThrow();

    RecordBatch rows = rowsOf(stream.order(LITTLE_ENDIAN));
    for (int i = 0, end = 0; i < rows.buffersLength(); i++) {
      if (rows.buffers(i).length() > 0) {
        assertThat(rows.buffers(i).offset()).isBetween((long) end, end + 7L);
        end = (int) (rows.buffers(i).offset() + rows.buffers(i).length());
      }
    }
  }

  private static RecordBatch rowsOf(ByteBuffer stream) {
    for (int at = 0; ; ) {
      int length = stream.getInt(at + Integer.BYTES);
      Message message = Message.getRootAsMessage(stream.slice(at + Long.BYTES, length));
      if (message.headerType() == MessageHeader.RecordBatch) {
        return (RecordBatch) message.header(new RecordBatch());
      }
      at += Long.BYTES + length + (int) message.bodyLength();
    }
  }

  private static List<FetchedBatch> send(List<ResultPart> parts, ResultLayout layout, int limit) {
    List<FetchedBatch> batches = new ArrayList<>();
    var out =
        new ReadyBatchWriter(
            layout.codec(),
            limit,
            List.of(),
            batch -> batches.add(fetched(batch.from(1, (short) 0, 0, false))));
    var sender = new ResultSender(out, layout);
    List<Header> headers = JobVersionHeader.headers(7);
    parts.forEach(part -> sender.send(part, headers));
    sender.finish();
    return batches;
  }

  private static FetchedBatch fetched(MemoryRecords batch) {
    batch.firstBatch().ensureValid();
    return new FetchedBatch(batch.buffer(), 0, null);
  }

  private static List<ConsumerRecord<byte[], byte[]>> records(List<FetchedBatch> batches) {
    assertThat(batches).allMatch(FetchedBatch::parsesInOrder);
    var partition = new TopicPartition("t", 0);
    return batches.stream().flatMap(batch -> batch.records(partition).stream()).toList();
  }

  /** Each record as a reader of blocks would have it. */
  private static List<byte[]> fromBlocks(List<FetchedBatch> batches) {
    List<byte[]> json = new ArrayList<>();
    for (FetchedBatch batch : batches) {
      batch.forEachUncovered(
          record ->
              json.addAll(
                  ResultBlock.in(record)
                      .map(ResultBlock::jsonRows)
                      .orElse(List.of(record.value()))));
    }
    return json;
  }

  private static List<String> texts(List<byte[]> records) {
    return records.stream().map(record -> new String(record, UTF_8)).toList();
  }

  private static ResultPart part(ResultBlock rows) {
    return new ResultPart(Optional.of(rows), WINDOW);
  }

  private static ResultBlock block(int size, int measures, IntFunction<Bound> boundOfRow) {
    List<Result.Row> rows =
        IntStream.range(0, size)
            .mapToObj(
                n ->
                    new Result.Row(
                        List.of("c" + n),
                        Collections.nCopies(measures, boundOfRow.apply(n)),
                        Result.Basis.EXACT,
                        Set.of()))
            .toList();
    return new ResultBlock(
        heading(List.of(Field.text("name")), measures),
        new ResultBlock.Rows(ResultRows.of(measures, rows), new BitSet()),
        Optional.empty());
  }

  private static ResultBlock.Heading heading(List<Field> fields, int measures) {
    List<String> names = IntStream.range(0, measures).mapToObj(m -> "m" + m).toList();
    return new ResultBlock.Heading("q", 0, 1, false, 0, 0.95, false, fields, names);
  }

  /** Names and numbers of many lengths, of which some repeat, as do the ends of rows. */
  private static ResultBlock oddBlock(Random random) {
    List<Field> fields =
        List.of(Field.text("a"), Field.integer("n", -99, 99), Field.text("b"))
            .subList(0, random.nextInt(4));
    int measures = random.nextInt(8) == 0 ? 40 : random.nextInt(4);
    List<Result.Row> rows = new ArrayList<>();
    BitSet uncertain = new BitSet();
    for (int size = random.nextInt(1 << random.nextInt(11)); rows.size() < size; ) {
      uncertain.set(rows.size(), random.nextInt(5) == 0);
      int changed = rows.isEmpty() ? measures : random.nextInt(measures + 1);
      rows.add(
          new Result.Row(
              fields.stream().map(field -> oddValue(field, random)).toList(),
              IntStream.range(0, measures)
                  .mapToObj(
                      m ->
                          m < changed
                              ? oddBound(random)
                              : rows.get(rows.size() - 1).measures().get(m))
                  .toList(),
              random.nextBoolean() ? Result.Basis.EXACT : Result.Basis.SAMPLED,
              random.nextInt(9) == 0 ? Set.of(Result.Reason.ACCURACY) : Set.of()));
    }
    var columns = new ResultBlock.Rows(ResultRows.of(measures, rows), uncertain);
    return new ResultBlock(
        heading(fields, measures),
        columns,
        Optional.of(columns).filter(any -> random.nextInt(4) == 0));
  }

  private static String oddValue(Field field, Random random) {
    if (random.nextInt(20) == 0) {
      return null;
    } else if (!field.isText()) {
      return Long.toString(random.nextLong() >> random.nextInt(Long.SIZE));
    }
    String piece = List.of("x", "x", "ab", "\0", "\"", "\\", "é").get(random.nextInt(7));
    return piece.repeat(random.nextInt(random.nextInt(30) == 0 ? 2000 : 20));
  }

  private static Bound oddBound(Random random) {
    double real = random.nextDouble() * 1000;
    return switch (random.nextInt(8)) {
      case 0 -> Bound.UNDEFINED;
      case 1 -> new Bound(real, -real / 3, Double.POSITIVE_INFINITY, real * 1e-9, 77);
      case 3 -> new Bound(real, real, real + random.nextInt(2), random.nextInt(2), 77);
      case 2 -> Bound.exact(real);
      default -> Bound.exact(random.nextInt(1 << random.nextInt(12)));
    };
  }
}
