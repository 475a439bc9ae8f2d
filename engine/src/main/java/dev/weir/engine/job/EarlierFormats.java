package dev.weir.engine.job;

import dev.weir.core.format.Migrations;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.SetupException;
import dev.weir.kafka.KafkaSettings;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;

/** What the module {@code migrate} does for versions of a job that earlier releases began. */
public interface EarlierFormats {

  static EarlierFormats get() {
    return Migrations.of(EarlierFormats.class).orElseThrow();
  }

  /** Those that every version of its format has, and those that it has kept. */
  Set<JobTrait> traitsOf(JobManifest version);

  /**
   * What the next version keeps of it: its meaning, and any more without which its text is refused.
   */
  Set<JobTrait> traitsAfter(JobManifest version);

  /** Whether its nodes keep to their seal if the next version writes to the same ledger. */
  boolean mayShareLedger(JobManifest version);

  /** What a text means as the file of such a version, or of one that has kept its traits. */
  Job read(String jobFile, JobManifest version);

  /** The transactional ids that its nodes had, where this build's have others. */
  List<String> formerWriters(JobManifest version, Job job);

  /**
   * Makes a job fit for this build's nodes, unless it is. Any number of nodes may call it at once,
   * and may die in it.
   *
   * @param clock the log's
   * @throws SetupException if it cannot be done, and nothing has changed
   * @throws org.apache.kafka.common.KafkaException if it should be tried again
   */
  JobHistory upgrade(KafkaSettings kafka, Admin admin, JobHistory known, LongSupplier clock);
}
