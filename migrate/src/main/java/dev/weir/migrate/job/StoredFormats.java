package dev.weir.migrate.job;

import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.SetupException;
import dev.weir.engine.job.EarlierFormats;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;

/** How the job formats 1 to 6 differ from the newest. A manifest with no format has the first. */
public final class StoredFormats implements EarlierFormats {

  private static final Set<JobTrait> UP_TO_FORMAT_2 =
      Set.of(
          JobTrait.FAILING_LENGTHS,
          JobTrait.VIEWS_HIDE_SOURCES,
          JobTrait.ONE_SUM_OF_SQUARES,
          JobTrait.UNNAMED_RECORDS,
          JobTrait.BOUNDS_MIX_GROUPS);

  private static final Set<JobTrait> UP_TO_FORMAT_3 =
      Set.of(
          JobTrait.ONE_VALIDITY,
          JobTrait.STRICT_VALUES,
          JobTrait.LITERAL_CSV,
          JobTrait.CALCITE_FUNCTIONS,
          JobTrait.UNSPANNED_GROUPS,
          JobTrait.UNNAMED_COMPOSER_RECORDS,
          JobTrait.UNSTATED_CROWDING,
          JobTrait.UNWATCHED_INPUT);

  private static final Set<JobTrait> UP_TO_FORMAT_4 =
      Set.of(JobTrait.ROUNDED_SUMS, JobTrait.UNUSED_IN_TOTAL);

  /**
   * What a job means. Its other traits are bugs, or are true only of records that it has stored.
   */
  private static final Set<JobTrait> MEANING =
      EnumSet.range(JobTrait.ONE_VALIDITY, JobTrait.ONE_SUM_OF_SQUARES);

  @Override
  public Set<JobTrait> traitsOf(JobManifest version) {
    Set<JobTrait> traits = EnumSet.noneOf(JobTrait.class);
    List<Set<JobTrait>> byLastFormat = List.of(UP_TO_FORMAT_2, UP_TO_FORMAT_3, UP_TO_FORMAT_4);
    byLastFormat.stream().skip(Math.max(0, version.format() - 2)).forEach(traits::addAll);
    traits.addAll(version.kept());
    return traits;
  }

  @Override
  public Job read(String jobFile, JobManifest version) {
    try {
      return read(jobFile, version, version.traits());
    } catch (SetupException byLaterChecks) {
      if (!version.isOfEarlierFormat()) {
        throw byLaterChecks;
      }
      return read(jobFile, version, plus(version.traits(), JobTrait.UNCHECKED));
    }
  }

  private static Job read(String jobFile, JobManifest version, Set<JobTrait> traits) {
    Map<String, Set<Misreading>> inSql = new HashMap<>();
    Job job = JobFile.parse(jobFile, traits, inSql::putAll);
    if (version.format() <= 6 && job.hasItems() && !job.has(JobTrait.UNWEIGHED_RECORDS)) {
      return read(jobFile, version, plus(traits, JobTrait.UNWEIGHED_RECORDS));
    }
    return job.withMisreadings(Misreadings.of(job, jobFile, version.format(), inSql));
  }

  @Override
  public Set<JobTrait> traitsAfter(JobManifest version) {
    Set<JobTrait> meaning = EnumSet.copyOf(MEANING);
    meaning.retainAll(version.traits());
    for (Set<JobTrait> traits : List.of(meaning, plus(meaning, JobTrait.UNCHECKED))) {
      if (isAccepted(version.jobFile(), traits)) {
        return traits;
      }
    }
    return plus(plus(meaning, JobTrait.UNCHECKED), JobTrait.ROUNDED_SUMS);
  }

  private static boolean isAccepted(String jobFile, Set<JobTrait> traits) {
    try {
      JobFile.parse(jobFile, traits);
      return true;
    } catch (SetupException refused) {
      return false;
    }
  }

  private static Set<JobTrait> plus(Set<JobTrait> traits, JobTrait another) {
    Set<JobTrait> all = EnumSet.of(another);
    all.addAll(traits);
    return all;
  }

  /** From format 4 on, a node passes over a record of its ledger that has another key or id. */
  @Override
  public boolean mayShareLedger(JobManifest version) {
    return version.format() >= 4;
  }

  @Override
  public List<String> formerWriters(JobManifest version, Job job) {
    var topics = new TopicNames(job.namespace(), version.jobVersion());
    List<String> ids = new ArrayList<>();
    if (version.format() <= 2 && version.jobVersion() > 1) {
      for (int shard = 0; shard < version.shards(); shard++) {
        ids.add(topics.transactionalId(shard));
      }
    }
    if (version.format() <= 3 && job.composes()) {
      ids.add(topics.composerTransactionalId(/* ofRecounts= */ false));
    }
    return ids;
  }

  @Override
  public JobHistory upgrade(
      KafkaSettings kafka, Admin admin, JobHistory known, LongSupplier clock) {
    return new JobUpgrade(kafka, admin, known, clock).run(step -> {});
  }
}
