package dev.weir.engine.merge;

import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TimeSearch;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Reads the decisions topic, up to where it ended when this reader was created. */
public final class DecisionsTopicReader implements AutoCloseable {

  /** A record about a window is stamped after its start, but for the skew between brokers. */
  static final long SKEW_MS = 120_000;

  private final KafkaSettings kafka;
  private final Admin admin;
  private final TopicReader reader;
  private final Map<TopicPartition, Long> ends;

  public DecisionsTopicReader(KafkaSettings kafka, TopicNames topics) {
    this(kafka, topics, partition -> true);
  }

  /**
   * A reader of one shard's partition, which has that shard's decisions but only some of the
   * sampling records.
   */
  public static DecisionsTopicReader ofShard(KafkaSettings kafka, TopicNames topics, int shard) {
    return new DecisionsTopicReader(kafka, topics, partition -> partition == shard);
  }

  private DecisionsTopicReader(KafkaSettings kafka, TopicNames topics, IntPredicate wanted) {
    this.kafka = kafka;
    reader = new TopicReader(kafka.patient());
    try {
      ends =
          reader.ends(
              reader.partitionsOf(topics.decisions()).stream()
                  .filter(each -> wanted.test(each.partition()))
                  .toList());
    } catch (KafkaException e) {
      reader.close();
      throw e;
    }
    admin = ProvenAdmin.of(kafka);
  }

  /** Runs a lookup for a caller that must not wait on this topic. */
  public static void inOwnThread(Runnable lookup) {
    new DaemonThreads("decision-lookup").execute(lookup);
  }

  /** How many decisions the mergers have made about each window. It keeps none of them. */
  public NavigableMap<Long, Integer> countResults(long fromMs, long toMs) {
    NavigableMap<Long, Integer> counts = new TreeMap<>();
    readResults(fromMs, toMs, () -> false, d -> counts.merge(d.windowMs(), 1, Integer::sum));
    return counts;
  }

  /** Hands over all the mergers' decisions, in the order in which they were made. */
  public void forEachResult(Consumer<MergeDecision> receiver) {
    readResults(0, Long.MAX_VALUE, () -> false, receiver);
  }

  /** The decisions about a run of those windows, oldest window first. */
  public Collection<List<MergeDecision>> results(NavigableMap<Long, Integer> counts) {
    NavigableMap<Long, List<MergeDecision>> byWindow = new TreeMap<>();
    int[] left = {counts.values().stream().mapToInt(count -> count).sum()};
    readResults(
        counts.firstKey(),
        counts.lastKey() + 1,
        () -> left[0] <= 0,
        decision -> {
          byWindow.computeIfAbsent(decision.windowMs(), w -> new ArrayList<>()).add(decision);
          left[0]--;
        });
    return byWindow.values();
  }

  private void readResults(
      long fromMs, long toMs, BooleanSupplier enough, Consumer<MergeDecision> each) {
    read(
        fromMs,
        TopicNames.resultKey(),
        enough,
        bytes ->
            MergeDecision.parse(bytes)
                .filter(decision -> decision.windowMs() >= fromMs && decision.windowMs() < toMs)
                .ifPresent(each));
  }

  /**
   * The decisions past this reader's end, where an open transaction may hide committed ones. Some
   * may yet be aborted.
   */
  public List<MergeDecision> unsettledResults(Duration patience) {
    List<MergeDecision> found = new ArrayList<>();
    try (var tail = new TopicReader(kafka.patient(), IsolationLevel.READ_UNCOMMITTED, patience)) {
      tail.readRanges(
          ends::get,
          tail.ends(List.copyOf(ends.keySet())),
          withKey(
              TopicNames.resultKey(), bytes -> MergeDecision.parse(bytes).ifPresent(found::add)),
          () -> false);
    }
    return found;
  }

  /** The first decision that it finds about one window. */
  Optional<MergeDecision> result(long windowMs) {
    List<MergeDecision> found = new ArrayList<>();
    readResults(windowMs, windowMs + 1, () -> !found.isEmpty(), found::add);
    return found.stream().findFirst();
  }

  /** A composer's ledgers from about a time on, by the close that each was written for. */
  public NavigableMap<Long, ComposerLedger> composed(boolean ofRecounts, long fromMs) {
    NavigableMap<Long, ComposerLedger> byClose = new TreeMap<>();
    read(
        fromMs,
        TopicNames.composedKey(ofRecounts),
        () -> false,
        bytes ->
            ComposerLedger.parse(bytes)
                .ifPresent(ledger -> byClose.put(ledger.closedMs(), ledger)));
    return byClose;
  }

  /**
   * The sampling records that some decisions rest on, by their partials' id. The decisions come
   * oldest first.
   */
  public Map<Long, SamplingRecord> samplingRecords(List<MergeDecision> decisions) {
    Set<Long> wanted = new HashSet<>(partialsOf(decisions));
    Map<Long, SamplingRecord> samplingRecords = new HashMap<>();
    read(
        decisions.get(0).windowMs(),
        TopicNames.samplingRecordKey(),
        wanted::isEmpty,
        bytes ->
            SamplingRecord.parse(bytes)
                .filter(samplingRecord -> wanted.remove(samplingRecord.header().id()))
                .ifPresent(
                    samplingRecord ->
                        samplingRecords.put(samplingRecord.header().id(), samplingRecord)));
    return samplingRecords;
  }

  public static List<Long> partialsOf(List<MergeDecision> decisions) {
    return decisions.stream().flatMap(decision -> decision.partials().stream()).distinct().toList();
  }

  /** Hands over the records that have a key, from about a time on. */
  public void read(long fromMs, byte[] key, BooleanSupplier enough, Consumer<byte[]> each) {
    long timeMs = Math.max(SKEW_MS, fromMs) - SKEW_MS;
    var found = new TimeSearch(admin).first(ends.keySet(), timeMs);
    reader.readRanges(
        p -> found.containsKey(p) ? found.get(p).offset() : ends.get(p),
        ends,
        withKey(key, each),
        enough);
  }

  private static RecordSink withKey(byte[] key, Consumer<byte[]> each) {
    return RecordSink.of(record -> each.accept(record.value()))
        .unless(record -> !Arrays.equals(record.key(), key));
  }

  @Override
  public void close() {
    reader.close();
    admin.close(Duration.ZERO);
  }
}
