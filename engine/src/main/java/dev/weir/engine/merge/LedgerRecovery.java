package dev.weir.engine.merge;

import dev.weir.core.job.Job;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.engine.JobManifest;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JobVersionHeader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.PartitionTail;
import dev.weir.kafka.RecordKind;
import dev.weir.kafka.TopicNames;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a shard's ledger against what the shard has written, and adds what it lacks. The ledger is
 * only an index: its topic may be deleted, damaged, or lose its tail and leave no sign of that.
 *
 * <p>The last record of each result, pane and decision lists the published windows in a header, so
 * the end of any of those topics says all. What older builds wrote is read back window by window.
 */
final class LedgerRecovery {

  static final String HEADER = "weir.published";

  private static final Logger LOG = LoggerFactory.getLogger(LedgerRecovery.class);

  private record WindowRecord(String query, long windowStart) {}

  private final Function<IsolationLevel, Consumer<byte[], byte[]>> consumers;
  private final JobManifest version;
  private final String jobId;
  private final Job job;
  private final TopicNames topics;
  private final int shard;

  LedgerRecovery(
      Function<IsolationLevel, Consumer<byte[], byte[]>> consumers,
      JobManifest version,
      Job job,
      int shard) {
    this.consumers = consumers;
    this.version = version;
    this.job = job;
    this.shard = shard;
    jobId = version.id();
    topics = new TopicNames(job.namespace());
  }

  /**
   * Call only after a claim, when no earlier leader can commit any more.
   *
   * @param known the last ledger that could be read
   * @param inDoubt whether there is any sign that it is not the latest
   */
  PublicationLedger recover(PublicationLedger known, boolean inDoubt) {
    PublicationLedger all = known;
    OptionalLong trimmedAtMs = OptionalLong.empty();
    boolean foundAny = false;
    for (String topic : witnesses()) {
      var tail =
          new PartitionTail(consumers, new TopicPartition(topic, shard), known.settledBeforeMs());
      Findings found = new Findings(known, tail, IsolationLevel.READ_UNCOMMITTED);
      if (!found.ledger().equals(known)) {
        found = new Findings(known, tail, IsolationLevel.READ_COMMITTED);
      }
      all = all.union(found.ledger());
      if (topic.equals(topics.panes()) && found.lastOffset > found.lastListingOffset) {
        continue; // An older build wrote the last panes, and only the other topics say which.
      }
      if (found.areComplete) {
        trimmedAtMs = OptionalLong.empty();
        break;
      } else if (!foundAny && !found.windowsMs.isEmpty()) {
        foundAny = true;
        trimmedAtMs = tail.trimmedAtMs();
      }
      if (!inDoubt) {
        break;
      }
    }
    if (trimmedAtMs.isPresent()) {
      // Earlier windows may have had results that have expired: better none than two.
      all = all.including(job.windowOf(trimmedAtMs.getAsLong()), List.of(), job.windowLengthMs());
    }
    if (!all.equals(known)) {
      LOG.warn(
          "The ledger of shard {} is lost, damaged or behind. It is rebuilt, and the oldest window still owed is {}",
          shard,
          Instant.ofEpochMilli(all.settledBeforeMs()));
    }
    return all;
  }

  /** The topics to ask. The first is one that every commit writes to. */
  private List<String> witnesses() {
    return job.composes()
        ? List.of(topics.panes(), topics.results(), topics.decisions())
        : List.of(topics.results(), topics.decisions());
  }

  private Optional<Long> windowOf(ConsumerRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    if (Arrays.equals(record.key(), TopicNames.resultKey())) {
      return MergeDecision.parse(value).map(MergeDecision::windowMs);
    }
    if (value == null || !RecordKind.WINDOW.isOf(value)) {
      return Optional.empty();
    }
    return JsonRecords.parse(value, WindowRecord.class)
        .filter(window -> isPlainQuery(window.query()))
        .map(WindowRecord::windowStart);
  }

  private boolean isPlainQuery(String name) {
    return job.queries().stream()
        .anyMatch(query -> query.name().equals(name) && query.composition().isEmpty());
  }

  /** What the end of one topic says. */
  private final class Findings {
    private final PublicationLedger known;
    private final SortedSet<Long> windowsMs = new TreeSet<>();
    private PublicationLedger listed;
    private long lastOffset = -1;
    private long lastListingOffset = -1;

    /** Whether it got back to a commit of which it knows all that came before. */
    private boolean areComplete;

    Findings(PublicationLedger known, PartitionTail tail, IsolationLevel level) {
      this.known = known;
      listed = known;
      tail.read(level, this::take);
    }

    private boolean take(ConsumerRecord<byte[], byte[]> record) {
      if (JobIdHeader.isForeign(record, jobId)) {
        return false;
      }
      lastOffset = Math.max(lastOffset, record.offset());
      Optional<PublicationLedger> inHeader =
          Optional.ofNullable(record.headers().lastHeader(HEADER))
              .map(Header::value)
              .flatMap(PublicationLedger::parse);
      if (inHeader.isPresent()) {
        listed = listed.union(inHeader.get());
        lastListingOffset = Math.max(lastListingOffset, record.offset());
        areComplete = true;
      } else if (JobVersionHeader.of(record) == version.jobVersion()) {
        windowOf(record)
            .filter(w -> w >= version.firstWindowMs() && w == job.windowOf(w))
            .ifPresent(
                windowMs -> {
                  windowsMs.add(windowMs);
                  areComplete |= known.has(windowMs);
                });
      }
      return areComplete;
    }

    PublicationLedger ledger() {
      return listed.including(0, List.copyOf(windowsMs), job.windowLengthMs());
    }
  }
}
