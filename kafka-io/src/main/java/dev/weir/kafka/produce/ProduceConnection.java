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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A plaintext connection that sends ready-made batches to a topic, one request at a time, with
 * {@code acks=all}. Kafka's producer cannot send a batch that it did not build.
 */
public final class ProduceConnection implements Closeable {

  /** The last but one before fields could be tagged, so a request's layout is fixed. */
  private static final short VERSION = 7;

  private static final short NULL_STRING = -1;
  private static final short ALL_REPLICAS = -1;
  private static final int TIMEOUT_MS = 15_000;

  private final SocketChannel channel = SocketChannel.open();
  private final DataInputStream responses;
  private final byte[] topic;

  public ProduceConnection(Node leader, String topic) throws IOException {
    this.topic = topic.getBytes(UTF_8);
    try {
      channel.socket().connect(new InetSocketAddress(leader.host(), leader.port()), TIMEOUT_MS);
      channel.socket().setTcpNoDelay(true);
      channel.socket().setSoTimeout(2 * TIMEOUT_MS);
      responses = new DataInputStream(new BufferedInputStream(channel.socket().getInputStream()));
    } catch (IOException e) {
      channel.close();
      throw e;
    }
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

  /**
   * Sends a batch to each of some partitions, in one request.
   *
   * @return for each partition, the time with which the broker stamped its batch, or -1 if the
   *     topic keeps producers' stamps
   */
  public Map<Integer, Long> send(Map<Integer, ByteBuffer> batches) throws IOException {
    ByteBuffer head = ByteBuffer.allocate(64 + topic.length);
    head.putInt(0); // The size.
    head.putShort(ApiKeys.PRODUCE.id).putShort(VERSION);
    head.putInt(0).putShort(NULL_STRING); // The correlation id and the client's.
    head.putShort(NULL_STRING).putShort(ALL_REPLICAS).putInt(TIMEOUT_MS); // No transaction.
    head.putInt(1).putShort((short) topic.length).put(topic).putInt(batches.size()).flip();
    ByteBuffer[] request = new ByteBuffer[1 + 2 * batches.size()];
    int parts = 0;
    request[parts++] = head;
    long left = head.remaining();
    for (var batch : batches.entrySet()) {
      int size = batch.getValue().remaining();
      request[parts++] = ByteBuffer.allocate(Long.BYTES).putInt(batch.getKey()).putInt(size).flip();
      request[parts++] = batch.getValue().duplicate();
      left += Long.BYTES + size;
    }
    head.putInt(0, Math.toIntExact(left) - Integer.BYTES);
    while (left > 0) {
      left -= channel.write(request);
    }
    return readStamps();
  }

  private Map<Integer, Long> readStamps() throws IOException {
    ByteBuffer response = ByteBuffer.allocate(responses.readInt());
    responses.readFully(response.array());
    // Skips the correlation id, the count of topics and the name.
    response.position(2 * Integer.BYTES + Short.BYTES + topic.length);
    Map<Integer, Long> stampsMs = new HashMap<>();
    for (int left = response.getInt(); left > 0; left--) {
      int partition = response.getInt();
      Errors error = Errors.forCode(response.getShort());
      if (error != Errors.NONE) {
        throw new IOException(error.message());
      }
      response.getLong(); // The base offset.
      stampsMs.put(partition, response.getLong());
      response.getLong(); // The log's start.
    }
    return stampsMs;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
