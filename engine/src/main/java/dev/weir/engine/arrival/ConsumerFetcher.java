package dev.weir.engine.arrival;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.KafkaSettings;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;

/**
 * Serves requests for given offsets from one {@code KafkaConsumer}. A partition is resumed only
 * while a request wants it, and is sought only when that request does not begin where the last one
 * ended. So a reader that keeps up gets the consumer's usual prefetching, and one that skips a
 * range wastes at most one fetch of it, which is never unpacked. One thread owns an instance.
 */
final class ConsumerFetcher implements AutoCloseable {
  /** About the most that one request is given, once its records are decompressed. */
  private static final int REQUEST_BYTES = 8 << 20;

  /** The consumer holds up to one fetch for each partition, and this much for all of them. */
  private static final int PREFETCH_BYTES = 32 << 20;

  /** A fetch that waits at a broker holds up any that a seek makes necessary. */
  private static final int BROKER_WAIT_MS = 5;

  private static final long POLL_MS = 3;
  private static final int TRICKLE_RECORDS = 64;

  /** A partition that has records and gives none for this long is left for the next request. */
  private static final long PATIENCE_MS = 100;

  private static final long FORGET_NS = 10_000_000_000L;
  private static final long NOWHERE = -1;

  private static final class Request {
    final List<Want> unstarted;
    final Consumer<Map<Integer, Fetched<?>>> handler;
    final Map<Integer, Fetched<?>> answers = new HashMap<>();
    final int bytesEach;
    int unfinished;

    Request(List<Want> wants, Consumer<Map<Integer, Fetched<?>>> handler) {
      unstarted = new ArrayList<>(wants);
      this.handler = handler;
      unfinished = wants.size();
      bytesEach = REQUEST_BYTES / Math.max(1, wants.size());
    }
  }

  /** A partition that the consumer is assigned, and the read of it that is under way, if any. */
  private static final class Assigned {
    final TopicPartition name;
    long position = NOWHERE;
    long wantedNs;
    Request request;
    PolledBatchCollector read;
    long wantedBytes;
    long waitedMs;

    Assigned(TopicPartition name) {
      this.name = name;
    }
  }

  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final String topic;
  private final IntToLongFunction knownEnd;
  private final ConsumedBatch.View view = new ConsumedBatch.View();
  private final Map<Integer, Assigned> assigned = new HashMap<>();
  private final List<Assigned> reading = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();

  /**
   * Connects when it is first asked for something.
   *
   * @param knownEnd gives an offset that a partition is known to reach, for when the consumer's own
   *     last fetch is older than that knowledge
   */
  ConsumerFetcher(KafkaSettings kafka, String topic, int partitions, IntToLongFunction knownEnd) {
    this.topic = topic;
    this.knownEnd = knownEnd;
    int fetchBytes = Math.max(64 << 10, Math.min(1 << 20, PREFETCH_BYTES / (1 + partitions)));
    consumer =
        kafka.bufferConsumer(
            Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "fetch.min.bytes",
                1,
                "fetch.max.wait.ms",
                BROKER_WAIT_MS,
                "fetch.max.bytes",
                REQUEST_BYTES / 2,
                "max.partition.fetch.bytes",
                fetchBytes,
                "max.poll.records",
                512,
                "receive.buffer.bytes",
                -1,
                "request.timeout.ms",
                3000));
  }

  /** A later {@link #poll} calls the handler, with each partition that could be read. */
  void fetch(List<Want> wants, Consumer<Map<Integer, Fetched<?>>> handler) {
    requests.add(new Request(wants, handler));
  }

  boolean isBusy() {
    return !requests.isEmpty();
  }

  /** Polls once, for a few milliseconds at most, and says whether any request was answered. */
  boolean poll(boolean mayWait) {
    for (Request request : requests) {
      request.unstarted.removeIf(want -> start(request, want));
    }
    if (!reading.isEmpty()) {
      long beganNs = System.nanoTime();
      ConsumerRecords<ByteBuffer, ByteBuffer> records = pollConsumer(mayWait ? POLL_MS : 0);
      long tookMs = (System.nanoTime() - beganNs) / 1_000_000;
      // A busy poll does not count as waiting, since other partitions' records may have filled it.
      boolean isIdle = records.count() < TRICKLE_RECORDS;
      long waitedMs = mayWait && isIdle ? Math.max(1, Math.min(POLL_MS, tookMs)) : 0;
      for (Assigned partition : List.copyOf(reading)) {
        advance(partition, records, waitedMs);
      }
    }
    List<Request> answered = requests.stream().filter(each -> each.unfinished == 0).toList();
    requests.removeAll(answered);
    answered.forEach(request -> request.handler.accept(request.answers));
    return !answered.isEmpty();
  }

  /** Begins to read a partition for a request. False if another request is still reading it. */
  private boolean start(Request request, Want want) {
    Assigned partition = assigned.get(want.partition());
    if (partition == null) {
      partition = assign(want.partition());
    } else if (partition.read != null) {
      return false;
    }
    if (partition.position != want.offset()) {
      // With the epoch, the consumer checks that the log still leads up to the offset.
      consumer.seek(partition.name, new OffsetAndMetadata(want.offset(), want.lastEpoch(), ""));
      partition.position = want.offset();
    }
    consumer.resume(List.of(partition.name));
    partition.request = request;
    partition.read = new PolledBatchCollector(want.offset(), view);
    partition.wantedBytes = Math.min(want.mostBytes(), request.bytesEach);
    partition.wantedNs = System.nanoTime();
    partition.waitedMs = 0;
    reading.add(partition);
    return true;
  }

  /**
   * Assigns a partition to the consumer, and drops those that have long been unwanted, with what
   * was prefetched of them.
   */
  private Assigned assign(int number) {
    long nowNs = System.nanoTime();
    assigned.values().removeIf(old -> old.read == null && nowNs - old.wantedNs > FORGET_NS);
    Assigned partition = new Assigned(new TopicPartition(topic, number));
    assigned.put(number, partition);
    consumer.assign(assigned.values().stream().map(each -> each.name).toList());
    return partition;
  }

  private ConsumerRecords<ByteBuffer, ByteBuffer> pollConsumer(long timeoutMs) {
    try {
      return consumer.poll(Duration.ofMillis(timeoutMs));
    } catch (OffsetOutOfRangeException e) {
      for (TopicPartition name : e.partitions()) {
        OffsetAndMetadata kept =
            e instanceof LogTruncationException cut ? cut.divergentOffsets().get(name) : null;
        fail(
            assigned.get(name.partition()),
            kept == null
                ? Fetched.failed(Outcome.OUT_OF_RANGE)
                : new Fetched<>(Outcome.DIVERGED, List.of(), kept.offset(), -1));
      }
    } catch (AuthorizationException e) {
      throw e;
    } catch (KafkaException e) {
      // The consumer names a corrupt record's partition only in its message.
      Assigned corrupt =
          assigned.values().stream().filter(p -> isNamed(p.name, e)).findAny().orElseThrow(() -> e);
      long at = corrupt.position;
      fail(corrupt, corrupt.read == null ? null : corrupt.read.finish(at + 1, at + 1));
    }
    return ConsumerRecords.empty();
  }

  private static boolean isNamed(TopicPartition partition, KafkaException e) {
    return Pattern.compile(" " + Pattern.quote(partition.toString()) + "\\b")
        .matcher(String.valueOf(e.getMessage()))
        .find();
  }

  /**
   * Ends a read that failed. It seeks elsewhere, or every later poll would fail in the same way.
   */
  private void fail(Assigned partition, Fetched<?> answer) {
    if (partition != null) {
      consumer.seek(partition.name, 0);
      partition.position = NOWHERE;
      if (partition.read != null) {
        finish(partition, answer);
      }
    }
  }

  private void advance(
      Assigned partition, ConsumerRecords<ByteBuffer, ByteBuffer> records, long waitedMs) {
    PolledBatchCollector read = partition.read;
    OffsetAndMetadata next = records.nextOffsets().get(partition.name);
    if (next != null) {
      read.add(records.records(partition.name), next.offset());
      partition.position = read.nextOffset();
    }
    partition.waitedMs += waitedMs;
    OptionalLong lag = consumer.currentLag(partition.name);
    long end =
        Math.max(
            partition.position + lag.orElse(0), knownEnd.applyAsLong(partition.name.partition()));
    // The consumer's lag may date from an old prefetch, so it waits a moment for a newer one.
    boolean hasWaited = System.nanoTime() - partition.wantedNs >= POLL_MS * 1_000_000;
    boolean isAtEnd = lag.isPresent() && partition.position >= end && hasWaited;
    if (isAtEnd || read.bytes() >= partition.wantedBytes) {
      finish(partition, read.finish(end, -1));
    } else if (partition.waitedMs >= PATIENCE_MS) {
      finish(partition, read.isEmpty() ? null : read.finish(end, -1));
    }
  }

  /** Ends the read of a partition. The answer is null if it could not be read. */
  private void finish(Assigned partition, Fetched<?> answer) {
    consumer.pause(List.of(partition.name));
    if (answer != null) {
      partition.request.answers.put(partition.name.partition(), answer);
    }
    partition.request.unfinished--;
    partition.request = null;
    partition.read = null;
    reading.remove(partition);
  }

  @Override
  public void close() {
    KafkaSettings.closeNow(consumer);
  }
}
