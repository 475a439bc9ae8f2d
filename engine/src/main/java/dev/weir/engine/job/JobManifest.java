package dev.weir.engine.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.weir.core.format.Migrations;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.InputIds;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.JobIdHeader;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * One version of a job: what every node must agree on to publish its windows. Each new node of a
 * new job proposes one, and the first in the job topic holds. Later versions are made from it, and
 * together they are the {@link JobHistory}.
 *
 * @param jobFile the text of the job file
 * @param firstWindowMs the start of the first window that is owed a result under this version
 * @param shards never fewer than the version before had
 * @param inputId the {@link InputIds} of the topics as the job first read them; null if that is not
 *     known
 * @param format the form of the records that nodes exchange, up to {@link #FORMAT}; 0 is read as 1
 * @param arrival null unless some topic's windows are by arrival
 * @param jobVersion counts from 1
 * @param pinned whether only a command may replace it with an earlier version's file
 * @param inputs as of this version's beginning; null in a job that began before this table was
 *     stored
 * @param kept the traits that it has taken over from the version before; see {@link #traits}
 * @param topicsOf the earlier version whose topics it uses; 0 if it has its own
 * @param moved whether the job came to this cluster with it, so that no earlier version ran here
 * @param coordinators by shard, the partition of Kafka's transaction log that its writers use.
 *     Later shards repeat the list. It is the same in all of a job's versions on one cluster, and
 *     is empty if that is left to the hash codes of their plain names
 */
public record JobManifest(
    @JsonProperty("job_file") String jobFile,
    @JsonProperty("first_window") long firstWindowMs,
    long seed,
    int shards,
    @JsonProperty("input_id") String inputId,
    int format,
    @JsonInclude(JsonInclude.Include.NON_NULL) Arrival arrival,
    @JsonProperty("job_version") int jobVersion,
    boolean pinned,
    @JsonInclude(JsonInclude.Include.NON_NULL) InputPartitions inputs,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<JobTrait> kept,
    @JsonProperty("topics_of") @JsonInclude(JsonInclude.Include.NON_DEFAULT) int topicsOf,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean moved,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> coordinators) {

  /**
   * Says that windows are cut at recorded offsets, since brokers did not stamp the input when the
   * job began.
   *
   * @param fromLogStart whether the first window begins with the oldest record, however stamped
   * @param topics null for all. If there are others, the job follows the brokers' clock.
   */
  public record Arrival(
      boolean fromLogStart, @JsonInclude(JsonInclude.Include.NON_NULL) List<String> topics) {
    public Arrival(boolean fromLogStart) {
      this(fromLogStart, null);
    }
  }

  /**
   * The one format that this build writes. Raise it with any change that an older node would
   * misread, and convert what is stored in {@link EarlierFormats}. Every later manifest must keep
   * the members {@code format} and {@code job_version}.
   */
  public static final int FORMAT = 7;

  /** An id is asked for with each record, of which a thousand readers send 10,000 a second. */
  private static final Map<List<Object>, String> IDS = new ConcurrentHashMap<>();

  private static final int MOST_IDS = 256;

  /** A manifest from before versions is of the first. */
  public JobManifest {
    jobVersion = Math.max(1, jobVersion);
    // The job topic is read again now and then, and its files may be large.
    jobFile = jobFile == null ? null : jobFile.intern();
    kept =
        kept == null || kept.isEmpty()
            ? Set.of()
            : Collections.unmodifiableSet(EnumSet.copyOf(kept));
    coordinators = coordinators == null ? List.of() : List.copyOf(coordinators);
  }

  /** One that has kept no traits. */
  public JobManifest(
      String jobFile,
      long firstWindowMs,
      long seed,
      int shards,
      String inputId,
      int format,
      Arrival arrival,
      int jobVersion,
      boolean pinned,
      InputPartitions inputs) {
    this(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        inputId,
        format,
        arrival,
        jobVersion,
        pinned,
        inputs,
        null,
        0,
        false,
        null);
  }

  /** The first version of a new job. */
  public JobManifest(String jobFile, long firstWindowMs, long seed, int shards, String inputId) {
    this(jobFile, firstWindowMs, seed, shards, inputId, FORMAT, null, 1, false, null);
  }

  /**
   * Whether a pane is read only to make the first composed windows whole, so that no plain query is
   * owed a result for it.
   *
   * @param job this version's
   */
  public boolean isLeadIn(Job job, long paneMs) {
    return jobVersion == 1
        && job.composes()
        && paneMs < firstWindowMs + ComposedQuery.leadInMs(job);
  }

  /** Whether its panes hold the counts of {@link LateCounter}s. */
  public boolean countsLateEvents() {
    return format >= 6;
  }

  /** Differs from that of any other version, and of any other job that has had the namespace. */
  public String id() {
    if (IDS.size() > MOST_IDS) {
      IDS.clear();
    }
    return IDS.computeIfAbsent(
        Arrays.asList(jobVersion, firstWindowMs, seed, shards, jobFile, inputId),
        key -> digest(List.of(jobVersion, firstWindowMs, seed, shards, digest(jobFile)) + inputId));
  }

  /** Whether an earlier release began it. */
  @JsonIgnore
  public boolean isOfEarlierFormat() {
    return format < FORMAT;
  }

  /**
   * The id on this version's partials, plans and checkpoints. If an earlier release began it, that
   * release's unfinished work has another, and so is done again.
   */
  public String workId() {
    return isOfEarlierFormat() ? id() + "-" + FORMAT : id();
  }

  /** What this version's records in a topic carry as their id. */
  public String idIn(String topic) {
    return TopicNames.isScratch(topic) ? workId() : id();
  }

  /** Whether a record in one of this version's own topics is from a node of another job. */
  public boolean isForeign(ConsumerRecord<byte[], byte[]> record) {
    return JobIdHeader.of(record)
        .map(named -> !named.equals(idIn(record.topic())))
        .orElseGet(
            () ->
                TopicNames.isScratch(record.topic())
                    || !traits().contains(JobTrait.UNNAMED_RECORDS));
  }

  private static String digest(String text) {
    return Long.toHexString(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getMostSignificantBits());
  }

  /** Whether they are one version, though only one may have been given an input id. */
  boolean isSameAs(JobManifest other) {
    boolean lacksId = inputId == null || other.inputId == null;
    return lacksId ? withInputId(null).equals(other.withInputId(null)) : equals(other);
  }

  public JobManifest withInputs(InputPartitions table) {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        inputId,
        format,
        arrival,
        jobVersion,
        pinned,
        table,
        kept,
        topicsOf,
        moved,
        coordinators);
  }

  public JobManifest coordinatedBy(List<Integer> partitions) {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        inputId,
        format,
        arrival,
        jobVersion,
        pinned,
        inputs,
        kept,
        topicsOf,
        moved,
        partitions);
  }

  /** Whether it follows no broker's stamps at all. */
  public boolean byArrival() {
    return arrival != null && arrival.topics() == null;
  }

  public boolean isByArrival(String topic) {
    return byArrival() || (arrival != null && arrival.topics().contains(topic));
  }

  public JobManifest withArrival(Arrival how) {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        inputId,
        format,
        how,
        jobVersion,
        pinned,
        inputs,
        kept,
        topicsOf,
        moved,
        coordinators);
  }

  /** The version that follows this one from a time on. */
  public JobManifest next(String file, long fromMs, int nextFormat, boolean isPinned) {
    return new JobManifest(
        file,
        fromMs,
        seed,
        shards,
        inputId,
        nextFormat,
        arrival,
        jobVersion + 1,
        isPinned,
        inputs,
        null,
        0,
        false,
        coordinators);
  }

  /** The same, using the topics that an earlier version does. */
  public JobManifest inTopicsOf(JobManifest earlier) {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        inputId,
        format,
        arrival,
        jobVersion,
        pinned,
        inputs,
        kept,
        earlier.topicsOf > 0 ? earlier.topicsOf : earlier.jobVersion,
        moved,
        coordinators);
  }

  /** What another cluster keeps of a version that is over. Its partitions mean nothing there. */
  public JobManifest asPast() {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        inputId,
        format,
        arrival,
        jobVersion,
        pinned,
        null,
        kept,
        jobVersion > 1 ? 1 : 0,
        false,
        null);
  }

  /**
   * Its file, in the newest format, as the first version on another cluster. It has yet to be told
   * of its input.
   *
   * @param file its own, but for the addresses of registries
   */
  public JobManifest movedAs(int number, String file, long fromMs, long newSeed) {
    Set<JobTrait> traits = isOfEarlierFormat() ? EarlierFormats.get().traitsAfter(this) : kept;
    return new JobManifest(
        file, fromMs, newSeed, shards, null, FORMAT, null, number, pinned, null, traits, 1, true,
        null);
  }

  /** Its names, given those of any version of the job. */
  public TopicNames namesIn(TopicNames job) {
    return new TopicNames(job.namespace(), jobVersion, 0, topicsOf > 0 ? topicsOf : jobVersion);
  }

  /** The same with at least so many shards. */
  public JobManifest raisedTo(int leastShards) {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        Math.max(shards, leastShards),
        inputId,
        format,
        arrival,
        jobVersion,
        pinned,
        inputs,
        kept,
        topicsOf,
        moved,
        coordinators);
  }

  public JobManifest keeping(Set<JobTrait> traits) {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        inputId,
        format,
        arrival,
        jobVersion,
        pinned,
        inputs,
        traits,
        topicsOf,
        moved,
        coordinators);
  }

  /** How it differs from what its text gives as a new file. */
  public Set<JobTrait> traits() {
    return isOfEarlierFormat() ? EarlierFormats.get().traitsOf(this) : kept;
  }

  /** What a text means as this version's file. */
  Job read(String file) {
    return Migrations.of(EarlierFormats.class)
        .filter(any -> isOfEarlierFormat() || !kept.isEmpty())
        .map(earlier -> earlier.read(file, this))
        .orElseGet(() -> JobFile.parse(file, traits()));
  }

  /** The job, unless its file uses something that this build does not have. */
  public Job job() {
    try {
      return read(jobFile).onShards(shards);
    } catch (SetupException unknown) {
      throw new SetupException(
          "This version of Weir cannot read the file that the job runs. Use the version that wrote it,"
              + " or give this one its own namespace. "
              + unknown.getMessage(),
          unknown);
    }
  }

  /** Empty for anything else that somebody has written to the job topic. */
  public static Optional<JobManifest> parse(byte[] json) {
    return JsonRecords.parse(json, JobManifest.class)
        .filter(found -> found.jobFile != null && found.firstWindowMs >= 0 && found.shards > 0);
  }

  public ProducerRecord<byte[], byte[]> toRecord(Job job) {
    String topic = new TopicNames(job.namespace()).job();
    return new ProducerRecord<>(topic, 0, null, JsonRecords.write(this));
  }

  /** False for a topic that has replaced the one on which the job began. */
  public boolean isInput(String topicId) {
    return inputId == null
        || InputIds.in(inputId)
            .containsAll(InputIds.in(topicId).stream().filter(id -> !id.isEmpty()).toList());
  }

  public JobManifest withInputId(String topicId) {
    return new JobManifest(
        jobFile,
        firstWindowMs,
        seed,
        shards,
        topicId,
        format,
        arrival,
        jobVersion,
        pinned,
        inputs,
        kept,
        topicsOf,
        moved,
        coordinators);
  }

  /**
   * The latest version, or empty if no node has ever run in this namespace.
   *
   * @throws SetupException if it is of a later format
   */
  public static Optional<JobManifest> read(KafkaSettings kafka, TopicNames topics) {
    return JobHistory.read(kafka, topics).map(JobHistory::latest);
  }
}
