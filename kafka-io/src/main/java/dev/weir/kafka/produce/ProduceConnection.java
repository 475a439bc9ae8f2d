package dev.weir.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A plaintext connection that sends ready-made batches to one partition, one at a time, with {@code
 * acks=all}. Kafka's producer cannot send a batch that it did not build.
 */
public final class ProduceConnection implements Closeable {

  /** The last but one before fields could be tagged, so a request's layout is fixed. */
  private static final short VERSION = 7;

  private static final short NULL_STRING = -1;
  private static final short ALL_REPLICAS = -1;
  private static final int TIMEOUT_MS = 15_000;

  private final SocketChannel channel = SocketChannel.open();
  private final DataInputStream responses;
  private final int topicBytes;

  /** A request up to its records. Only its own size and theirs change. */
  private final ByteBuffer head;

  public ProduceConnection(Node leader, TopicPartition partition) throws IOException {
    try {
      channel.socket().connect(new InetSocketAddress(leader.host(), leader.port()), TIMEOUT_MS);
      channel.socket().setTcpNoDelay(true);
      channel.socket().setSoTimeout(2 * TIMEOUT_MS);
      responses = new DataInputStream(new BufferedInputStream(channel.socket().getInputStream()));
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    byte[] topic = partition.topic().getBytes(UTF_8);
    topicBytes = topic.length;
    head = ByteBuffer.allocate(64 + topicBytes);
    head.putInt(0); // The size.
    head.putShort(ApiKeys.PRODUCE.id).putShort(VERSION);
    head.putInt(0).putShort(NULL_STRING); // The correlation id and the client's.
    head.putShort(NULL_STRING).putShort(ALL_REPLICAS).putInt(TIMEOUT_MS); // No transaction.
    head.putInt(1).putShort((short) topicBytes).put(topic);
    head.putInt(1).putInt(partition.partition());
    head.putInt(0).flip(); // The size of the records.
  }

  /**
   * Packs records into one LZ4 batch, outside the heap so that a socket takes it without a copy.
   */
  public static ByteBuffer pack(List<byte[]> keys, List<byte[]> values, long timestampMs) {
    return pack(keys, values, timestampMs, "lz4");
  }

  /** The same with any codec. */
  public static ByteBuffer pack(
      List<byte[]> keys, List<byte[]> values, long timestampMs, String codec) {
    SimpleRecord[] records = new SimpleRecord[values.size()];
    Arrays.setAll(records, i -> new SimpleRecord(timestampMs, keys.get(i), values.get(i)));
    ByteBuffer packed = MemoryRecords.withRecords(Compression.of(codec).build(), records).buffer();
    return ByteBuffer.allocateDirect(packed.remaining()).put(packed).flip();
  }

  /** Sends a batch, and gives the time with which the broker stamped it. */
  public long send(ByteBuffer records) throws IOException {
    long stampMs = write(records);
    if (stampMs < 0) {
      throw new IllegalStateException("The topic needs message.timestamp.type=LogAppendTime");
    }
    return stampMs;
  }

  /** The same for any topic. The time is negative if the broker did not stamp it. */
  public long write(ByteBuffer records) throws IOException {
    head.rewind().putInt(0, head.limit() - Integer.BYTES + records.remaining());
    head.putInt(head.limit() - Integer.BYTES, records.remaining());
    ByteBuffer[] request = {head, records};
    while (records.hasRemaining()) {
      channel.write(request);
    }
    ByteBuffer response = ByteBuffer.allocate(responses.readInt());
    responses.readFully(response.array());
    // Skips the correlation id, the count of topics, the name, the count of partitions and the
    // index.
    response.position(4 * Integer.BYTES + Short.BYTES + topicBytes);
    Errors error = Errors.forCode(response.getShort());
    if (error != Errors.NONE) {
      throw new IOException(error.message());
    }
    return response.getLong(response.position() + Long.BYTES); // After the base offset.
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
