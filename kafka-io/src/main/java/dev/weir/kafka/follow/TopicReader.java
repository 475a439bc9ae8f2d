package dev.weir.kafka.follow;

import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.follow.RecordSink.Damage;
import dev.weir.kafka.log.TopicLeaders;
import dev.weir.kafka.probe.SlowBrokerProbe;
import dev.weir.kafka.probe.SuccessorProbe;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads topics' records on the caller's thread: a range at once, or onward a step at a time. It is
 * the one class that takes records from Kafka's consumer. A {@link TopicFollower} steps one on a
 * shared thread, and a writer that must know how far it has read steps its own.
 *
 * <p>Its partition counts and offsets are those of proven leaders, and its steps leave a leader
 * that was deposed unawares. It does not give up a fetch that is only slow.
 *
 * <p>Every method throws a {@link KafkaException} if Kafka refuses, or makes no progress for the
 * reader's patience. For one thread.
 */
public final class TopicReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicReader.class);
  public static final Duration USUAL_PATIENCE = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration POLL_WHILE_PROVING = Duration.ofMillis(5);

  /** All brokers answer at once, and by default each may send 50 MB of a busy topic. */
  private static final int SAMPLE_BYTES_FROM_A_BROKER = 2 << 20;

  private final KafkaSettings kafka;
  private final Consumer<byte[], byte[]> consumer;
  private final Duration patience;

  /** For each partition that it steps through, the offset after the last record handed over. */
  private final Map<TopicPartition, Long> handedTo = new HashMap<>();

  private final Map<TopicPartition, Long> provenEnds = new HashMap<>();

  /** Empty on a consumer that is not Kafka's own. */
  private final Optional<SuccessorProbe> successors;

  /** One that reads committed records. */
  public TopicReader(KafkaSettings kafka) {
    this(kafka, IsolationLevel.READ_COMMITTED, USUAL_PATIENCE);
  }

  public TopicReader(KafkaSettings kafka, IsolationLevel level, Duration patience) {
    this(kafka, kafka.briefConsumer(level), patience);
  }

  /** It takes the consumer over. */
  public TopicReader(KafkaSettings kafka, Consumer<byte[], byte[]> consumer, Duration patience) {
    this.kafka = kafka;
    this.consumer = consumer;
    this.patience = patience;
    successors =
        consumer instanceof KafkaConsumer<?, ?> stock
            ? Optional.of(new SuccessorProbe(kafka, stock))
            : Optional.empty();
    if (consumer instanceof KafkaConsumer<?, ?> stock) {
      SlowBrokerProbe.watch(kafka, stock);
    }
  }

  /** One for a few records from each of many partitions. */
  public static TopicReader sampling(KafkaSettings kafka) {
    var settings = Map.of("fetch.max.bytes", SAMPLE_BYTES_FROM_A_BROKER, "fetch.max.wait.ms", 10);
    return new TopicReader(kafka, kafka.consumer(settings), USUAL_PATIENCE);
  }

  /** One for going on past the end, which lets an idle broker hold its fetches. */
  public static TopicReader lasting(KafkaSettings kafka, int recordsPerStep) {
    Map<String, Object> settings =
        Map.of("fetch.min.bytes", 1, "fetch.max.wait.ms", 500, "max.poll.records", recordsPerStep);
    return lasting(kafka, kafka.consumer(settings));
  }

  /** The same on a consumer, which it takes over. */
  public static TopicReader lasting(KafkaSettings kafka, KafkaConsumer<byte[], byte[]> consumer) {
    return new TopicReader(kafka, consumer, Duration.ofMinutes(1));
  }

  /** In order; empty if there is no such topic. */
  public List<TopicPartition> partitionsOf(String topic) {
    Supplier<Integer> told = () -> consumer.partitionsFor(topic, patience).size();
    // The first answer shows whether there is another broker to ask.
    Optional<Integer> first =
        successors.filter(probe -> !probe.knowsBrokers()).map(any -> told.get());
    int count = prove(topic).map(TopicLeaders::partitions).or(() -> first).orElseGet(told);
    return IntStream.range(0, count).mapToObj(number -> new TopicPartition(topic, number)).toList();
  }

  /** The leaders of a topic's partitions, as far as it knows them without asking. */
  public List<PartitionInfo> knownLeaders(String topic) {
    try {
      return consumer.partitionsFor(topic, Duration.ZERO);
    } catch (TimeoutException notKnownYet) {
      return List.of();
    }
  }

  public long start(TopicPartition partition) {
    return starts(List.of(partition)).get(partition);
  }

  public Map<TopicPartition, Long> starts(List<TopicPartition> partitions) {
    return fromProvenLeaders(partitions, () -> consumer.beginningOffsets(partitions, patience));
  }

  public long end(TopicPartition partition) {
    return ends(List.of(partition)).get(partition);
  }

  public Map<TopicPartition, Long> ends(List<TopicPartition> partitions) {
    var ends = fromProvenLeaders(partitions, () -> consumer.endOffsets(partitions, patience));
    provenEnds.putAll(ends);
    return ends;
  }

  /**
   * A consumer learns of a topic's leaders only with its first question, and can be corrected only
   * then. So that question is put twice.
   */
  private <T> T fromProvenLeaders(List<TopicPartition> partitions, Supplier<T> question) {
    if (successors.isEmpty()) {
      return question.get();
    }
    SuccessorProbe probe = successors.get();
    if (!probe.knowsLeadersOf(partitions)) {
      T first = question.get();
      if (probe.isOnlyBroker()) {
        return first;
      }
    }
    partitions.stream().map(TopicPartition::topic).distinct().forEach(this::prove);
    return question.get();
  }

  private Optional<TopicLeaders> prove(String topic) {
    return successors.flatMap(probe -> probe.prove(topic, patience));
  }

  /** The first offset that is stamped at or after a time, if there is one. */
  public OptionalLong offsetAt(TopicPartition partition, long timeMs) {
    var times = Map.of(partition, Math.max(0, timeMs));
    var found =
        fromProvenLeaders(List.of(partition), () -> consumer.offsetsForTimes(times, patience))
            .get(partition);
    return found == null ? OptionalLong.empty() : OptionalLong.of(found.offset());
  }

  /** Reads all that a topic holds now. One that does not exist holds nothing. */
  public void readAll(String topic, RecordSink sink) {
    readRanges(partition -> 0, ends(partitionsOf(topic)), sink, () -> false);
  }

  /** Reads from a time to the present end. */
  public void readSince(TopicPartition partition, long timeMs, RecordSink sink) {
    long end = end(partition);
    readRange(partition, offsetAt(partition, timeMs).orElse(end), end, sink);
  }

  /** Reads what is left of the offsets from {@code from} up to, and without, {@code to}. */
  public void readRange(TopicPartition partition, long from, long to, RecordSink sink) {
    readRange(partition, from, to, sink, () -> false);
  }

  /** The same, but it stops as soon as the caller has had enough. */
  public void readRange(
      TopicPartition partition, long from, long to, RecordSink sink, BooleanSupplier hasEnough) {
    readRanges(any -> from, from < to ? Map.of(partition, to) : Map.of(), sink, hasEnough);
  }

  /** The same for several partitions at once. Steps after it need a {@link #begin}. */
  public void readRanges(
      ToLongFunction<TopicPartition> from,
      Map<TopicPartition, Long> ends,
      RecordSink sink,
      BooleanSupplier hasEnough) {
    begin(ends.keySet(), from);
    java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> inRange =
        record -> {
          if (record.offset() < ends.get(partitionOf(record)) && !hasEnough.getAsBoolean()) {
            sink.take(record);
          }
        };
    Map<TopicPartition, Long> unfinished = new HashMap<>(ends);
    repeatUntil(
        unfinished,
        hasEnough,
        () -> {
          long left = offsetsBefore(unfinished);
          step(inRange, damaged -> getPast(damaged, sink), POLL);
          if (offsetsBefore(unfinished) > left) {
            throw new TimeoutException(ends.keySet() + " lost records while being read");
          }
          // Or else a busy partition's later records would crowd out the others'. It is not just
          // held, since the consumer would keep all that it has fetched of it.
          if (unfinished.entrySet().removeIf(end -> position(end.getKey()) >= end.getValue())
              && !unfinished.isEmpty()) {
            keepOnly(unfinished.keySet());
          }
        });
  }

  /** Says which partitions the next {@link #step} reads, and from where. */
  public void begin(Collection<TopicPartition> partitions, ToLongFunction<TopicPartition> from) {
    keepOnly(partitions);
    consumer.resume(partitions);
    partitions.forEach(partition -> readFrom(partition, from.applyAsLong(partition)));
  }

  /** Any of them that is new needs a {@link #readFrom}. */
  void keepOnly(Collection<TopicPartition> partitions) {
    handedTo.keySet().retainAll(Set.copyOf(partitions));
    partitions.forEach(partition -> handedTo.putIfAbsent(partition, 0L));
    consumer.assign(partitions);
  }

  /**
   * Adds a partition to its steps, or moves in one. A deposed leader would say that it lacks the
   * offset, and the consumer would go back to the start. So the leader is proven first.
   */
  public void readFrom(TopicPartition partition, long offset) {
    if (offset > provenEnds.getOrDefault(partition, 0L)) {
      successors.ifPresent(probe -> probe.doubt(partition));
    }
    if (handedTo.put(partition, offset) == null) {
      consumer.assign(handedTo.keySet());
    }
    consumer.seek(partition, offset);
  }

  /** Steps leave a partition out while it is held. */
  public void hold(TopicPartition partition, boolean isHeld) {
    if (isHeld) {
      consumer.pause(List.of(partition));
    } else {
      consumer.resume(List.of(partition));
    }
  }

  /**
   * Closes this reader, and has a fresh one go on after its last record, with nothing held. A
   * leader that was deposed without knowing it goes on answering fetches with nothing new, so this
   * one would never leave it.
   */
  public TopicReader replaceWith(TopicReader fresh) {
    close();
    fresh.begin(handedTo.keySet(), handedTo::get);
    return fresh;
  }

  /**
   * Hands over the next few records. If there are none, it waits up to so long.
   *
   * @return the bytes of their values, and at least 1 for each
   */
  public long step(RecordSink sink, Duration wait) {
    return step(sink::take, damaged -> getPast(damaged, sink), wait);
  }

  /** The same, for partitions that differ in how they {@link #getPast} damage. */
  long step(
      java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> each,
      Function<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> atDamage,
      Duration wait) {
    successors.ifPresent(probe -> probe.check(handedTo.keySet()));
    Iterable<ConsumerRecord<byte[], byte[]>> records;
    try {
      records = pollProvenLeaders(wait);
    } catch (CorruptRecordException e) {
      dropFetches();
      throw e;
    } catch (KafkaException e) {
      records = atDamage.apply(blamedBy(e));
    }
    long bytes = 0;
    for (var record : records) {
      bytes += Math.max(1, record.serializedValueSize());
      handedTo.replace(partitionOf(record), record.offset() + 1);
      each.accept(record);
    }
    return bytes;
  }

  /**
   * A broker sends from its log's pages, so a log that is cut back meanwhile arrives as zeros. The
   * consumer would keep that answer, and fail on it at every poll.
   */
  private void dropFetches() {
    Set<TopicPartition> held = Set.copyOf(consumer.paused());
    consumer.unsubscribe();
    consumer.assign(handedTo.keySet());
    Map.copyOf(handedTo).forEach(this::readFrom);
    consumer.pause(held);
  }

  private Iterable<ConsumerRecord<byte[], byte[]>> pollProvenLeaders(Duration wait) {
    // A position remembers its leader, so it is set again.
    Set<TopicPartition> unproven =
        successors
            .map(
                probe ->
                    probe.unproven(
                        handedTo.keySet(), each -> consumer.seek(each, handedTo.get(each))))
            .orElse(Set.of());
    if (unproven.isEmpty()) {
      return consumer.poll(wait);
    }
    unproven.removeAll(consumer.paused());
    consumer.pause(unproven);
    try {
      return consumer.poll(Collections.min(List.of(wait, POLL_WHILE_PROVING)));
    } finally {
      consumer.resume(unproven);
    }
  }

  /** Steps until it has passed all before an offset. The sink may get later records too. */
  public void stepTo(TopicPartition partition, long offset, RecordSink sink) {
    repeatUntil(Map.of(partition, offset), () -> false, () -> step(sink, POLL));
  }

  private void repeatUntil(
      Map<TopicPartition, Long> ends, BooleanSupplier hasEnough, Runnable step) {
    new Patience(patience)
        .repeat(
            () -> hasEnough.getAsBoolean() ? 0 : offsetsBefore(ends),
            step,
            () ->
                "Cannot read up to %s. Is a broker down? After a power cut, start a node first."
                    .formatted(ends));
  }

  /** Its steps have passed all before this offset, markers and aborted records included. */
  public long position(TopicPartition partition) {
    return consumer.position(partition, patience);
  }

  /** The same without waiting. Empty while it is being checked with a new leader. */
  public OptionalLong knownPosition(TopicPartition partition) {
    try {
      return OptionalLong.of(consumer.position(partition, Duration.ZERO));
    } catch (TimeoutException notCheckedYet) {
      return OptionalLong.empty();
    }
  }

  /** Whether its steps have passed all that is before these offsets. */
  public boolean hasReached(Map<TopicPartition, Long> ends) {
    return offsetsBefore(ends) == 0;
  }

  private long offsetsBefore(Map<TopicPartition, Long> ends) {
    return ends.keySet().stream()
        .mapToLong(each -> Math.max(0, ends.get(each) - position(each)))
        .sum();
  }

  /**
   * The partition whose damage a poll has failed on. Any other failure is thrown again. The
   * consumer has no class for this exception, and names the partition only in its text.
   */
  private TopicPartition blamedBy(KafkaException e) {
    String text = String.valueOf(e.getMessage());
    return consumer.assignment().stream()
        .filter(
            each ->
                text.contains(" from " + each + ". If needed, please seek past the record")
                    || (text.startsWith("Encountered corrupt message")
                        && text.endsWith(" " + each)))
        .findAny()
        .orElseThrow(() -> e);
  }

  /**
   * Moves past a damaged batch, at which Kafka's consumer would stop for ever, and gives what could
   * be saved. Such a batch cannot say how long it is, so with no copy each call skips one offset.
   */
  List<ConsumerRecord<byte[], byte[]>> getPast(TopicPartition damaged, RecordSink sink) {
    long offset = position(damaged);
    if (sink.damage() == Damage.PASS_OVER) {
      LOG.warn("The record at offset {} of {} is damaged, and is passed over", offset, damaged);
    } else {
      Optional<SoundCopy> copy = SoundCopy.find(kafka, damaged, offset);
      if (copy.isPresent()) {
        LOG.warn(
            "Offset {} of {} is damaged on its leader, and is read from a replica",
            offset,
            damaged);
        consumer.seek(damaged, copy.get().nextOffset());
        return copy.get().records();
      } else if (sink.damage() == Damage.MEND_OR_FAIL) {
        throw new KafkaException(
            "Offset %d of %s is damaged on every replica, and cannot be done without. Restore that partition from a backup."
                .formatted(offset, damaged));
      }
      LOG.error("Offset {} of {} is damaged on every replica, and is passed over", offset, damaged);
    }
    readFrom(damaged, offset + 1);
    sink.onPassedOver().accept(damaged, offset);
    return List.of();
  }

  public static TopicPartition partitionOf(ConsumerRecord<?, ?> record) {
    return new TopicPartition(record.topic(), record.partition());
  }

  /** Makes the present or next wait throw a {@code WakeupException}. For any thread. */
  void wake() {
    consumer.wakeup();
  }

  @Override
  public void close() {
    successors.ifPresent(SuccessorProbe::close);
    KafkaSettings.closeNow(consumer);
  }
}
