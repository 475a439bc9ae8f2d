package dev.weir.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import dev.weir.kafka.CommitLabel;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Packs records without keys into batches for one partition. A record costs a copy and its share of
 * the compression, where a producer's {@code send} makes a dozen objects and takes three locks. One
 * thread owns an instance.
 */
public final class ReadyBatchWriter {
  /** With what a codec may still hold back, this is under Kafka's default limit of 1 MiB. */
  private static final int MOST_BATCH_BYTES = 850_000;

  /** Records are compressed this many bytes at a time, while they are still in the cache. */
  private static final int STAGING_BYTES = 16 << 10;

  private static final int LONGEST_VARINT = 5;

  /** A record's attributes, its time since the batch's own, and the length of its null key. */
  private static final int ONE_BYTE_FIELDS = 3;

  private static final int LONGEST_PREFIX = ONE_BYTE_FIELDS + 3 * LONGEST_VARINT;

  private final Consumer<ReadyBatch> receiver;
  private final Compression compression;
  private final List<Header> onEveryRecord;
  private final byte[] stagingBytes = new byte[STAGING_BYTES];
  private final ByteBuffer staging = ByteBuffer.wrap(stagingBytes);

  // The open batch, if the count is not 0.
  private int count;
  private ByteBufferOutputStream packed;
  private OutputStream compressor;
  private Map<Integer, Callback> callbacks;
  private int lastBatchBytes = 1024;

  /** The codec is named as in a producer's {@code compression.type}. */
  public ReadyBatchWriter(String codec, List<Header> onEveryRecord, Consumer<ReadyBatch> receiver) {
    this(
        switch (codec) {
          case "gzip" -> Compression.gzip().level(1).build();
          case "zstd" -> Compression.zstd().level(1).build();
          default -> Compression.of(codec).build();
        },
        onEveryRecord,
        receiver);
  }

  private ReadyBatchWriter(
      Compression compression, List<Header> onEveryRecord, Consumer<ReadyBatch> receiver) {
    this.compression = compression;
    this.onEveryRecord = onEveryRecord;
    this.receiver = receiver;
  }

  /** One for another thread, whose batches this one can later {@link #append}. */
  public ReadyBatchWriter aside(Consumer<ReadyBatch> holder) {
    return new ReadyBatchWriter(compression, onEveryRecord, holder);
  }

  /** Ends the open batch, and hands on some that were written {@link #aside}. */
  public void append(List<ReadyBatch> batches) {
    endBatch();
    batches.forEach(receiver);
  }

  /** One that writes through a producer, and is good for that producer's open transaction only. */
  public static ReadyBatchWriter through(
      Producer<byte[], byte[]> producer, TopicPartition partition, String codec) {
    return new ReadyBatchWriter(
        codec, CommitLabel.headersOf(producer), new ProducerQueue(producer, partition)::add);
  }

  /** Adds a record. Its fate is known no sooner than its batch has ended. */
  public Future<RecordMetadata> send(byte[] value, Iterable<Header> headers) {
    add(value, value.length, encode(headers));
    var fate = new CompletableFuture<RecordMetadata>();
    callbacks.put(
        count - 1,
        (written, failure) -> {
          if (failure == null) {
            fate.complete(written);
          } else {
            fate.completeExceptionally(failure);
          }
        });
    return fate;
  }

  /** Headers as a record holds them, for any number of calls to {@link #add}. */
  public byte[] encode(Iterable<Header> headers) {
    List<Header> all = new ArrayList<>();
    headers.forEach(all::add);
    all.addAll(onEveryRecord);
    List<byte[]> pieces = new ArrayList<>();
    all.forEach(header -> pieces.addAll(List.of(header.key().getBytes(UTF_8), header.value())));
    int most = pieces.stream().mapToInt(piece -> LONGEST_VARINT + piece.length).sum();
    byte[] encoded = new byte[LONGEST_VARINT + most];
    ByteBuffer out = ByteBuffer.wrap(encoded);
    ByteUtils.writeVarint(all.size(), out);
    for (byte[] piece : pieces) {
      ByteUtils.writeVarint(piece.length, out);
      out.put(piece);
    }
    return Arrays.copyOf(encoded, out.position());
  }

  /** Adds a record whose value is the start of an array. */
  public void add(byte[] value, int length, byte[] encodedHeaders) {
    int content = length + encodedHeaders.length;
    if (count > 0 && packed.position() + staging.position() + content > MOST_BATCH_BYTES) {
      endBatch();
    }
    if (count == 0) {
      beginBatch();
    }
    if (staging.remaining() < LONGEST_PREFIX + content) {
      compressStaged();
    }
    int varints = ByteUtils.sizeOfVarint(count) + ByteUtils.sizeOfVarint(length);
    ByteUtils.writeVarint(ONE_BYTE_FIELDS + varints + content, staging);
    staging.put((byte) 0).put((byte) 0);
    ByteUtils.writeVarint(count++, staging);
    ByteUtils.writeVarint(-1, staging);
    ByteUtils.writeVarint(length, staging);
    if (content <= staging.remaining()) {
      staging.put(value, 0, length).put(encodedHeaders);
    } else {
      compressStaged();
      compress(value, length);
      compress(encodedHeaders, encodedHeaders.length);
    }
  }

  private void beginBatch() {
    packed = new ByteBufferOutputStream(lastBatchBytes + lastBatchBytes / 8);
    packed.position(RECORD_BATCH_OVERHEAD);
    compressor = compression.wrapForOutput(packed, RecordBatch.MAGIC_VALUE_V2);
    callbacks = new HashMap<>();
  }

  private void compressStaged() {
    compress(stagingBytes, staging.position());
    staging.clear();
  }

  private void compress(byte[] bytes, int length) {
    try {
      compressor.write(bytes, 0, length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public int recordsInOpenBatch() {
    return count;
  }

  /** Hands on the open batch, if there is one. */
  public void endBatch() {
    if (count == 0) {
      return;
    }
    compressStaged();
    try {
      compressor.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var batch =
        new ReadyBatch(
            packed.buffer().flip(), compression, count, System.currentTimeMillis(), callbacks);
    count = 0;
    lastBatchBytes = batch.bytes();
    receiver.accept(batch);
  }
}
