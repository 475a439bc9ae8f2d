package dev.weir.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.CommitLabel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Packs records without keys into batches for one partition. A record costs a copy and its share of
 * the compression, where a producer's {@code send} makes a dozen objects and takes three locks. One
 * thread uses an instance at a time.
 */
public final class ReadyBatchWriter {
  /** Kafka's default limit on a batch. */
  public static final int USUAL_BATCH_BYTES = 1 << 20;

  /** Records are compressed once there are this many bytes, while they are still in the cache. */
  private static final int STAGING_BYTES = 32 << 10;

  private static final int LONGEST_VARINT = 5;

  /** A record's attributes, its time since the batch's own, and the length of its null key. */
  private static final int ONE_BYTE_FIELDS = 3;

  private static final int LONGEST_PREFIX = ONE_BYTE_FIELDS + 3 * LONGEST_VARINT;

  /** Lengths from 64 to this are varints of two bytes, so a row's can be filled in at its end. */
  private static final int LONGEST_SHORT_ROW = (1 << 13) - 1;

  /** Bytes that can be written straight into a batch. */
  public interface Content {
    int bytes();

    /** Fills the next {@link #bytes} of a buffer. */
    void writeTo(ByteBuffer out);
  }

  private final Compression compression;
  private final boolean isLz4;
  private final int largestBatchBytes;
  private final int mostBlockOfRowsBytes;
  private final List<Header> onEveryRecord;
  private final Consumer<ReadyBatch> receiver;
  private final List<ReadyBatch> ended = new ArrayList<>();

  // What the open batch has yet to compress. Only one of the two has any.
  private ByteBuffer staging = ByteBuffer.allocate(0);
  private final RowText rows = new RowText();
  private boolean hasBlockOfRows;
  private RowText.Phrase lastPhrase;

  // The open batch, if the count is not 0.
  private int count;
  private BatchCompressor compressor;
  private SortedMap<Integer, CompletableFuture<RecordMetadata>> fates;
  private long expectedBytes;

  // The row in hand, if it is in a block of rows.
  private long valueStart;
  private int prefixBytes;

  /**
   * @param codec named as in a producer's {@code compression.type}
   * @param largestBatchBytes what the topic accepts
   */
  public ReadyBatchWriter(
      String codec,
      int largestBatchBytes,
      List<Header> onEveryRecord,
      Consumer<ReadyBatch> receiver) {
    this(
        switch (codec) {
          case "gzip" -> Compression.gzip().level(1).build();
          case "zstd" -> Compression.zstd().level(1).build();
          default -> Compression.of(codec).build();
        },
        largestBatchBytes,
        onEveryRecord,
        receiver);
  }

  private ReadyBatchWriter(
      Compression compression,
      int largestBatchBytes,
      List<Header> onEveryRecord,
      Consumer<ReadyBatch> receiver) {
    this.compression = compression;
    isLz4 = compression.type() == CompressionType.LZ4;
    this.largestBatchBytes = largestBatchBytes;
    mostBlockOfRowsBytes =
        largestBatchBytes < 4 * RowText.MOST_BLOCK_BYTES
            ? Math.min(RowText.FURTHEST_MATCH, largestBatchBytes / 2)
            : RowText.MOST_BLOCK_BYTES;
    this.onEveryRecord = onEveryRecord;
    this.receiver = receiver;
  }

  /** One that writes through a producer, and is good for that producer's open transaction only. */
  public static ReadyBatchWriter through(
      Producer<byte[], byte[]> producer,
      TopicPartition partition,
      String codec,
      int largestBatchBytes) {
    var queue = new ProducerQueue(producer, partition);
    return new ReadyBatchWriter(
        codec, largestBatchBytes, CommitLabel.headersOf(producer), queue::add);
  }

  /** An empty one for the same partition, which another thread may fill meanwhile. */
  public ReadyBatchWriter another() {
    return new ReadyBatchWriter(compression, largestBatchBytes, onEveryRecord, receiver);
  }

  public int largestBatchBytes() {
    return largestBatchBytes;
  }

  /** Tells it about how many compressed bytes are to come, which saves growing by steps. */
  public void expect(long bytes) {
    expectedBytes = bytes;
  }

  /** Adds a record. Its fate is known no sooner than its batch has been handed over. */
  public Future<RecordMetadata> send(byte[] value, Iterable<Header> headers) {
    byte[] encoded = encode(headers);
    stage(value.length, encoded.length).put(value).put(encoded);
    return fateOfLast();
  }

  /** The same for a record that also carries a {@linkplain BlockHeader block}. */
  public Future<RecordMetadata> send(byte[] value, Iterable<Header> headers, Content block) {
    // A block's header is the last, so only the empty value at the end has to be replaced.
    byte[] encoded = encode(onEveryRecord, BlockHeader.covered(headers));
    int before = encoded.length - 1;
    int headerBytes = before + ByteUtils.sizeOfVarint(block.bytes()) + block.bytes();
    ByteBuffer out = stage(value.length, headerBytes).put(value).put(encoded, 0, before);
    ByteUtils.writeVarint(block.bytes(), out);
    block.writeTo(out);
    return fateOfLast();
  }

  private Future<RecordMetadata> fateOfLast() {
    return fates.computeIfAbsent(count - 1, last -> new CompletableFuture<>());
  }

  /** Headers as a record holds them. */
  public byte[] encode(Iterable<Header> headers) {
    return encode(headers, onEveryRecord);
  }

  private static byte[] encode(Iterable<Header> first, Iterable<Header> second) {
    List<byte[]> pieces = new ArrayList<>();
    for (Iterable<Header> headers : List.of(first, second)) {
      headers.forEach(each -> pieces.addAll(List.of(each.key().getBytes(UTF_8), each.value())));
    }
    int most = pieces.stream().mapToInt(piece -> LONGEST_VARINT + piece.length).sum();
    byte[] encoded = new byte[LONGEST_VARINT + most];
    ByteBuffer out = ByteBuffer.wrap(encoded);
    ByteUtils.writeVarint(pieces.size() / 2, out);
    for (byte[] piece : pieces) {
      ByteUtils.writeVarint(piece.length, out);
      out.put(piece);
    }
    return Arrays.copyOf(encoded, out.position());
  }

  /** Begins a record, whose value and headers must then be put into the buffer. */
  private ByteBuffer stage(int valueBytes, int headerBytes) {
    int content = valueBytes + headerBytes;
    if (hasBlockOfRows || staging.position() + content > STAGING_BYTES) {
      compress();
    }
    makeRoomInBatch(staging.position() + content);
    int wanted = staging.position() + LONGEST_PREFIX + content;
    if (staging.capacity() < wanted) {
      staging = ByteBuffer.allocate(wanted + Math.min(wanted, STAGING_BYTES)).put(staging.flip());
    }
    int varints = ByteUtils.sizeOfVarint(count) + ByteUtils.sizeOfVarint(valueBytes);
    ByteUtils.writeVarint(ONE_BYTE_FIELDS + varints + content, staging);
    staging.put((byte) 0).put((byte) 0);
    ByteUtils.writeVarint(count++, staging);
    ByteUtils.writeVarint(-1, staging);
    ByteUtils.writeVarint(valueBytes, staging);
    return staging;
  }

  /**
   * Begins a record whose value has at least 64 bytes, and gives the text into which to write it.
   *
   * @param mostBytes of its value and its headers
   */
  public RowText beginRow(int mostBytes) {
    if (!isLz4 || mostBytes > LONGEST_SHORT_ROW - LONGEST_PREFIX) {
      if (hasBlockOfRows) {
        compress();
      }
      return rows.beginPlain(mostBytes);
    }
    if (!hasBlockOfRows || rows.blockBytes() + LONGEST_PREFIX + mostBytes > mostBlockOfRowsBytes) {
      beginBlockOfRows();
    }
    // Its length, its attributes and time, its number, its null key, and its value's length.
    long start = rows.position();
    rows.beginRecord();
    rows.put(0, Short.BYTES + 2);
    int number = count++ << 1;
    for (; number >= 0x80; number >>>= 7) {
      rows.put((byte) (number | 0x80));
    }
    rows.put(number | 1 << Byte.SIZE, 2 + Short.BYTES);
    valueStart = rows.position();
    prefixBytes = (int) (valueStart - start);
    return rows;
  }

  private void beginBlockOfRows() {
    compress();
    makeRoomInBatch(mostBlockOfRowsBytes);
    rows.beginBlock(mostBlockOfRowsBytes);
    hasBlockOfRows = true;
  }

  /**
   * Ends that record.
   *
   * @param last what its text ended with, alone or in a longer passage. It has at least 16 bytes:
   *     the end of the value, and then the {@linkplain #encode headers}.
   */
  public void endRow(RowText.Phrase last, int headerBytes) {
    if (hasBlockOfRows) {
      if (last != lastPhrase) { // Storing a reference is dearer than comparing it.
        lastPhrase = last;
      }
      int content = (int) (rows.position() - valueStart);
      rows.endRecord(
          prefixBytes,
          shortVarint(prefixBytes - Short.BYTES + content),
          shortVarint(content - headerBytes));
    } else {
      stage(rows.size() - headerBytes, headerBytes).put(rows.buffer(), 0, rows.size());
    }
  }

  private static short shortVarint(int length) {
    return (short) (((length << 1) & 0x7F) | 0x80 | ((length >> 6) << Byte.SIZE));
  }

  private void makeRoomInBatch(int bytes) {
    if (count > 0
        && (compressor.mostBytesWith(bytes) > largestBatchBytes
            || !compressor.canBeUnpackedWith(bytes))) {
      endBatch();
    }
    if (count == 0) {
      compressor =
          new BatchCompressor(compression, (int) Math.min(expectedBytes, largestBatchBytes));
      fates = new TreeMap<>();
    }
  }

  private void compress() {
    if (hasBlockOfRows) {
      rows.endBlock(lastPhrase);
      compressor.add(rows);
      hasBlockOfRows = false;
    } else if (staging.position() > 0) {
      compressor.add(staging.array(), staging.position());
      staging.clear();
    }
  }

  /** Ends the open batch, if there is one. It is held until {@link #handOver}. */
  public void endBatch() {
    if (count == 0) {
      return;
    }
    compress();
    var unused = fateOfLast();
    var batch =
        new ReadyBatch(compressor.finish(), compression, count, System.currentTimeMillis(), fates);
    ended.add(batch);
    expectedBytes = Math.max(0, expectedBytes - batch.bytes());
    count = 0;
  }

  /** Gives the receiver each batch that has ended. For the thread that owns the receiver. */
  public void handOver() {
    ended.forEach(receiver);
    ended.clear();
  }

  /** Ends the open batch, and hands all over. */
  public void finish() {
    endBatch();
    handOver();
  }
}
