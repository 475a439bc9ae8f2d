package dev.weir.engine.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.job.Job;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.SetupException;
import dev.weir.engine.job.UnverifiedWindows.Acceptance;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Every version that a job has had, as its job topic records them. Each version holds from its
 * first window until the first window of the next. Immutable.
 *
 * <p>The first record of each version counts, in whatever order the versions come. Anything else in
 * the topic is passed over.
 */
public final class JobHistory {

  /** The end of the latest version. */
  public static final long OPEN_END = Long.MAX_VALUE;

  /** Says that every window of a version is published, so that no node need run it again. */
  private record Finished(int format, int finished) {}

  private final Map<Integer, JobManifest> byNumber;
  private final List<JobManifest> versions;
  private final int movedVersions;
  private final Set<Integer> finished;
  private final Set<Acceptance> accepted;

  private final ParsedJobs jobs;

  /** The one part that changes. It is shared with every history that is made from this one. */
  private final InputNumbering numbering;

  /** Null until it is asked for. */
  private volatile UnverifiedWindows unverified;

  private JobHistory(
      Map<Integer, JobManifest> byNumber,
      Set<Integer> finished,
      Set<Acceptance> accepted,
      ParsedJobs jobs,
      InputNumbering numbering) {
    this.numbering = numbering;
    this.byNumber = byNumber;
    this.finished = finished;
    this.accepted = accepted;
    this.jobs = jobs;
    versions = Stream.iterate(1, byNumber::containsKey, n -> n + 1).map(byNumber::get).toList();
    movedVersions =
        versions.stream()
            .filter(JobManifest::moved)
            .mapToInt(its -> its.jobVersion() - 1)
            .max()
            .orElse(0);
  }

  /** The history that some versions make, which must be all from the first on. */
  public static JobHistory of(List<JobManifest> versions) {
    return versions.stream().reduce(empty(null, null), JobHistory::plus, (first, second) -> second);
  }

  /** The history of a job that has never changed. */
  public static JobHistory of(JobManifest only, Job job) {
    JobHistory history = empty(null, null).plus(only);
    history.jobs.whole(
        only.jobFile(), only, () -> job.onShards(only.shards()).numberedBy(history.numbering));
    return history;
  }

  /**
   * What the job topic says now, or empty if no node has ever run in this namespace.
   *
   * @throws SetupException if a version is of a later format
   */
  public static Optional<JobHistory> read(KafkaSettings kafka, TopicNames topics) {
    return read(kafka, topics, end -> {});
  }

  /**
   * The same, but it writes to the topic first, and throws if what it reads is from before that.
   */
  public static Optional<JobHistory> readProven(KafkaSettings kafka, TopicNames topics) {
    ProvenEnd proven = ProvenEnd.of(kafka, new TopicPartition(topics.job(), 0));
    return read(kafka, topics, proven::requireReachedBy);
  }

  private static Optional<JobHistory> read(
      KafkaSettings kafka, TopicNames topics, LongConsumer endCheck) {
    AtomicReference<JobHistory> history = new AtomicReference<>(empty(kafka, topics));
    try (TopicReader reader = new TopicReader(kafka)) {
      if (reader.partitionsOf(topics.job()).isEmpty()) {
        return Optional.empty();
      }
      TopicPartition partition = new TopicPartition(topics.job(), 0);
      long end = reader.end(partition);
      endCheck.accept(end);
      var soundTo = new AtomicLong(end);
      Consumer<ConsumerRecord<byte[], byte[]>> take =
          record ->
              Optional.ofNullable(record.value())
                  .ifPresent(json -> history.set(history.get().plus(json, topics)));
      reader.readRange(
          partition,
          0,
          end,
          RecordSink.of(take)
              .withTombstones()
              .mending()
              .whenPassedOver((any, offset) -> soundTo.accumulateAndGet(offset, Math::min)));
      if (soundTo.get() < end) {
        // A record after the damage may be a proposal that lost to it. Only winners have spares.
        history.set(empty(kafka, topics));
        reader.readRange(partition, 0, soundTo.get(), RecordSink.of(take).mending());
        List<InputPartitions> numbers = new ArrayList<>();
        reader.readRange(
            partition,
            0,
            end,
            RecordSink.of(record -> SpareManifests.numbersIn(record).ifPresent(numbers::add))
                .mending());
        numbers.forEach(history.get().numbering::take);
        Consumer<ConsumerRecord<byte[], byte[]>> takeSpare =
            record ->
                SpareManifests.in(record)
                    .ifPresent(json -> history.set(history.get().plus(json, topics)));
        reader.readRange(partition, 0, end, RecordSink.of(takeSpare).mending());
        reader.readRange(partition, 0, end, RecordSink.of(take).mending());
        DamagedJobTopic.requireHarmless(history.get(), numbers, reader, topics);
      }
    }
    return Optional.of(history.get()).filter(found -> !found.versions.isEmpty());
  }

  private static JobHistory empty(KafkaSettings kafka, TopicNames topics) {
    return new JobHistory(
        Map.of(),
        Set.of(),
        Set.of(),
        new ParsedJobs(JobManifest::job),
        new InputNumbering(kafka, topics));
  }

  /** This history with one more record of the job topic. */
  JobHistory plus(byte[] json, TopicNames topics) {
    JsonNode record = JsonRecords.parse(json, JsonNode.class).orElse(MissingNode.getInstance());
    int format = record.path("format").asInt();
    // A later format may not even parse, and must not be passed over as junk.
    if (format > JobManifest.FORMAT
        && (versions.isEmpty() || record.path("job_version").asInt() == versions.size() + 1)) {
      throw new SetupException(
          ("The job '%s' needs a later version of Weir: it has format %d, and this version reads"
                  + " up to %d. Upgrade this one, or give it its own namespace.")
              .formatted(topics.namespace(), format, JobManifest.FORMAT));
    }
    int done = record.path("finished").asInt();
    if (done > 0 && byNumber.containsKey(done + 1)) {
      Set<Integer> more = new HashSet<>(finished);
      more.add(done);
      return new JobHistory(byNumber, more, accepted, jobs, numbering);
    }
    if (record.has("accepted_query")) {
      return with(JsonRecords.parse(json, Acceptance.class).stream().toList());
    }
    if (!record.has("job_file")) {
      numbering.take(json);
    }
    return JobManifest.parse(json).map(this::plus).orElse(this);
  }

  /** A job from before 0.1.0 has no input id, and takes that of the first copy which has one. */
  private JobHistory plus(JobManifest version) {
    JobManifest known = byNumber.get(version.jobVersion());
    if (known != null
        && (known.inputId() != null || !version.equals(known.withInputId(version.inputId())))) {
      return this;
    }
    Map<Integer, JobManifest> more = new HashMap<>(byNumber);
    more.put(version.jobVersion(), version);
    Optional.ofNullable(version.inputs()).ifPresent(numbering::take);
    return new JobHistory(more, finished, accepted, jobs, numbering);
  }

  /**
   * The union of this history and a later reading of the job topic.
   *
   * @throws SetupException if that is of another job
   */
  JobHistory including(JobHistory other) {
    requireSameJob(other);
    numbering.take(other.numbering);
    return other.versions.stream()
        .reduce(with(other.accepted), JobHistory::plus, (first, second) -> second);
  }

  /** A loaded copy is another job, though its first version is numbered as this one's next. */
  void requireSameJob(JobHistory other) {
    if (!first().isSameAs(other.first())) {
      throw new SetupException(
          ("The job '%s' was deleted while this node ran it, and another has begun under that name."
                  + " Start this node again to join the new one.")
              .formatted(job(first()).namespace()));
    }
  }

  /**
   * Throws if a later reading of the job topic lacks one of these versions. The seal that ended the
   * version before has then gone too, so a node that starts would run that one beside this process.
   */
  public void requireKeptIn(JobHistory later) {
    including(later);
    for (int i = 0; i < versions.size(); i++) {
      if (i >= later.versions.size() || !versions.get(i).isSameAs(later.versions.get(i))) {
        throw new SetupException(
            ("Kafka no longer has version %d of the job '%s', as after a restore from a backup."
                    + " Start this node again to join the job as it is now, and apply the change again.")
                .formatted(i + 1, job(first()).namespace()));
      }
    }
  }

  /** Whether a record says that it belongs to none of these versions. */
  public boolean isForeign(ConsumerRecord<byte[], byte[]> record) {
    return JobIdHeader.of(record)
        .filter(id -> versions.stream().map(JobManifest::id).noneMatch(id::equals))
        .isPresent();
  }

  /** The same versions, with their files read in another way. */
  public JobHistory parsedBy(Function<JobManifest, Job> parser) {
    return new JobHistory(byNumber, finished, accepted, new ParsedJobs(parser), numbering);
  }

  /** This history with more of its unverified windows accepted. */
  public JobHistory with(Collection<Acceptance> others) {
    Set<Acceptance> more = new HashSet<>(accepted);
    return more.addAll(others)
        ? new JobHistory(byNumber, finished, Set.copyOf(more), jobs, numbering)
        : this;
  }

  public UnverifiedWindows unverified() {
    if (unverified == null) {
      unverified = UnverifiedWindows.of(this, accepted);
    }
    return unverified;
  }

  public InputNumbering numbering() {
    return numbering;
  }

  /** What its partition numbers stand for, as far as it has heard. */
  public InputPartitions partitions() {
    return numbering.table(outline(first()));
  }

  /** The topics of all its sources so far, in order. Unlike an outline, it parses only one file. */
  public List<String> inputTopics() {
    return jobs.summary(latest()).outline().topics();
  }

  /** The first version on this cluster that has a source. */
  public JobManifest firstWith(int source) {
    return versionsHere().stream()
        .filter(each -> source < outline(each).sources().count())
        .findFirst()
        .orElseThrow();
  }

  /** Oldest first. */
  public List<JobManifest> versions() {
    return versions;
  }

  /** Those that run on this cluster, oldest first. That is all, unless the job has been moved. */
  public List<JobManifest> versionsHere() {
    return versions.subList(movedVersions, versions.size());
  }

  /** The first on this cluster. Its id is the job's. */
  public JobManifest first() {
    return versions.get(movedVersions);
  }

  /** Where the first window on this cluster starts, if the job came from another; or else 0. */
  public long movedMs() {
    return first().moved() ? first().firstWindowMs() : 0;
  }

  /** It may not have begun yet. */
  public JobManifest latest() {
    return versions.get(versions.size() - 1);
  }

  /** The version that holds at a time. The first also stands for the time before the job began. */
  public JobManifest at(long timeMs) {
    int index = versions.size() - 1;
    while (index > 0 && versions.get(index).firstWindowMs() > timeMs) {
      index--;
    }
    return versions.get(index);
  }

  /**
   * Where a version ends, which is the start of the next one's first window; or {@link #OPEN_END}.
   */
  public long endMs(JobManifest version) {
    int number = version.jobVersion();
    return number < versions.size() ? versions.get(number).firstWindowMs() : OPEN_END;
  }

  /** The versions that hold at some time in [fromMs, toMs), oldest first. */
  public List<JobManifest> between(long fromMs, long toMs) {
    return versions.subList(
        at(fromMs).jobVersion() - 1, at(Math.max(fromMs, toMs - 1)).jobVersion());
  }

  /** The versions that may still owe results, oldest first. */
  public List<JobManifest> unfinished() {
    return versionsHere().stream().filter(each -> !finished.contains(each.jobVersion())).toList();
  }

  /** As {@link JobManifest#job}, and quick after the first time. */
  public Job job(JobManifest version) {
    ParsedJobs.Counted counted = counted(version);
    return counted.whole(
        counted.dropped().isEmpty()
            ? stated(version)
            : jobs.keeping(version, counted.dropped(), job -> job.numberedBy(numbering)));
  }

  /** As its text gives it, with no {@link LateCounter}s. */
  private Job stated(JobManifest version) {
    return jobs.whole(version.jobFile(), version, () -> jobs.parse(version).numberedBy(numbering));
  }

  private ParsedJobs.Counted counted(JobManifest version) {
    return jobs.counted(version, versions);
  }

  /**
   * A version's {@linkplain Job#outline outline}, for whoever looks at many and decodes nothing.
   */
  public Job outline(JobManifest version) {
    return counted(version).outline();
  }

  /** The whole job of which {@link #outline} gave this very object, or it {@link Job#asRun}. */
  @SuppressWarnings("ReferenceEquality") // Versions that differ in their rows have equal outlines.
  public Job jobOf(Job outline) {
    return job(
        versions.stream()
            .filter(each -> outline(each).fields() == outline.fields())
            .findAny()
            .orElseThrow());
  }

  /** The start of the window that ends at a time, which may be another version's. */
  public long windowBefore(long timeMs) {
    return jobAt(timeMs - 1).windowOf(timeMs - 1);
  }

  /**
   * The version that composed a window which is published with the pane that ends at a time. If its
   * query was removed before then, that is the last to have had it.
   */
  public JobManifest composerOf(ComposedWindow window, long paneEndMs) {
    int index = versions.indexOf(at(window.endMs() - 1));
    while (index < versions.indexOf(at(paneEndMs - 1))
        && outline(versions.get(index + 1)).composes(window.query())) {
      index++;
    }
    return versions.get(index);
  }

  /** The job by which a version writes a window, which knows if any of its panes is misread. */
  public Job jobFor(ComposedWindow window, JobManifest last) {
    long startMs = window.result().windowMs();
    return unverified().anyIn(window.query(), last.jobVersion(), startMs, startMs + 1)
        ? job(last).withMisreadPanes(window.query())
        : job(last);
  }

  public Job jobAt(long timeMs) {
    return job(at(timeMs));
  }

  /** The latest version that is this job, whatever the comments and layout of its file. */
  public Optional<JobManifest> find(String jobFile) {
    return IntStream.range(0, versions.size())
        .mapToObj(back -> versions.get(versions.size() - 1 - back))
        .filter(version -> isGivenBy(version, jobFile))
        .findFirst();
  }

  private boolean isGivenBy(JobManifest version, String jobFile) {
    Job job;
    try {
      job =
          jobs.whole(
              jobFile,
              version,
              () -> {
                Job stated = version.read(jobFile);
                return stated
                    .onShards(Math.max(stated.shards(), version.shards()))
                    .numberedBy(numbering);
              });
    } catch (SetupException byThatVersionsRules) {
      return false;
    }
    return jobs.summary(version).hash() == job.hashCode() && stated(version).equals(job);
  }

  /** The record which says that every window of a version is published. */
  public static ProducerRecord<byte[], byte[]> finishedRecord(TopicNames topics, int version) {
    byte[] json = JsonRecords.write(new Finished(JobManifest.FORMAT, version));
    return new ProducerRecord<>(topics.job(), 0, null, json);
  }
}
