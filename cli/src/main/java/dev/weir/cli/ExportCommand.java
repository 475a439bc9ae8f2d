package dev.weir.cli;

import dev.weir.cli.export.ExportStep;
import dev.weir.cli.export.ExportTopic;
import dev.weir.cli.export.ExportTurn;
import dev.weir.cli.export.ExportedQuery;
import dev.weir.cli.export.FlatRowExporter;
import dev.weir.cli.export.FlattenersByJobVersion;
import dev.weir.cli.export.StepExporter;
import dev.weir.cli.export.StepTopic;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobHistoryFollower;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.node.TopicClashes;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicPolicyProbe;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.probe.ProvenAdmin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = "Follow a query's results, and write them to a topic as flat rows with keys.",
    sortOptions = false)
final class ExportCommand implements Runnable {

  private static final Logger LOG = LoggerFactory.getLogger(ExportCommand.class);
  private static final long RETRY_MS = 1000;

  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private RunningJobOptions jobOptions;

  @Option(
      names = "--query",
      paramLabel = "NAME",
      description = "Default: the job's first, as it was when this export began.")
  private String queryName;

  @Option(
      names = "--into",
      paramLabel = "TOPIC",
      description =
          "Created if absent. Default: NAMESPACE.rows.QUERY, with .STEP after it for --step.")
  private String into;

  // Lets Kafka Connect's JDBC sinks load the rows. Off because it repeats the types in every row,
  // which other consumers do not need. Turn it on for such a sink. Neither gain nor cost was
  // measured; see journal/experiments/queries/export.md.
  @Option(
      names = "--with-schema",
      description = "Send the columns' types with each row, as Kafka Connect's JDBC sinks need.")
  private boolean withSchema;

  // Gives a warehouse one row for each group and step, where the default has one for each window:
  // 360 times fewer at 1h. Off because it hides single windows. Turn it on for reports. See
  // journal/decisions/export-by-step.md.
  @Option(
      names = "--step",
      paramLabel = "LENGTH",
      description =
          "Write each group's total for each such step, like 1h, in place of single windows.")
  private String stepText;

  /** Null without {@code --step}. */
  private ExportStep step;

  @Override
  public void run() {
    step = stepText == null ? null : ExportStep.parse(stepText);
    KafkaSettings kafka = kafkaOptions.connect();
    TopicNames topics = jobOptions.topics();
    JobHistory history = RunningJobOptions.history(kafka, topics);
    JobManifest manifest = history.latest();
    List<Job> versions = history.versions().stream().map(history::outline).toList();
    var turn = new ExportTurn(topics, queryName != null);
    String query = ExportedQuery.choose(versions, queryName, name -> isBegun(kafka, name, turn));
    boolean isNamed = into != null;
    into = outputOf(query);
    TopicClashes.requireFreeOutput(history, topics, into);
    var job = new JobHistoryFollower(kafka, topics, history);
    if (step != null) {
      exportSteps(kafka, job, query, turn);
      return;
    }
    if (!isNamed) {
      ExportTopic.requireOwn(kafka, into);
    }
    var rows = new FlattenersByJobVersion(job, query, withSchema);
    keepTrying(
        () -> {
          try (FlatRowExporter exporter =
              open(
                  kafka,
                  manifest.shards(),
                  rows.shards(),
                  query,
                  turn,
                  (group, id) -> new FlatRowExporter(kafka, topics, rows, into, group, id))) {
            exporter.run(turn);
          }
        });
  }

  private void exportSteps(
      KafkaSettings kafka, JobHistoryFollower job, String query, ExportTurn turn) {
    Job last =
        job.get().versions().stream()
            .map(job.get()::outline)
            .filter(version -> version.queries().stream().anyMatch(its -> its.name().equals(query)))
            .reduce((earlier, later) -> later)
            .orElseThrow();
    StepExporter.requireFit(last, query, step);
    var target = new StepTopic.Target(job.get().first().id(), query, step.ms(), into, withSchema);
    try (var exporter = new StepExporter(kafka, job, target)) {
      keepTrying(
          () -> {
            try (StepTopic topic =
                open(
                    kafka,
                    1,
                    1,
                    query,
                    turn,
                    (group, id) ->
                        new StepTopic(kafka, target, group, id, turn, exporter.codec()))) {
              exporter.run(topic);
            }
          });
    }
  }

  private void keepTrying(Runnable export) {
    while (true) {
      try {
        export.run();
      } catch (KafkaException e) {
        requirePassing(e);
        LOG.warn("Starting again from the last commit, after {}", e.toString());
        WorkerThread.rest(RETRY_MS);
      }
    }
  }

  private String outputOf(String query) {
    return into != null ? into : jobOptions.topics().namespace() + ".rows." + nameOf(query);
  }

  private String nameOf(String query) {
    return step == null ? query : query + "." + step;
  }

  private String groupOf(String query, Uuid outputId) {
    return "%s.export-%s-%s".formatted(jobOptions.topics().namespace(), nameOf(query), outputId);
  }

  /** Whether this command has exported a query. With {@code --into}, any export there counts. */
  private boolean isBegun(KafkaSettings kafka, String query, ExportTurn turn) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      String group = groupOf(query, describe(admin, outputOf(query)).topicId());
      var offsets =
          KafkaFutures.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
      return into == null ? !turn.wasAlwaysNamed(offsets) : !offsets.isEmpty();
    } catch (UnknownTopicOrPartitionException | AuthorizationException notItsOwn) {
      return false;
    }
  }

  /** A topic that is deleted and made again has a new id, and so is filled from the start. */
  private <T> T open(
      KafkaSettings kafka,
      int partitionsIfNew,
      int partitionsUsed,
      String query,
      ExportTurn turn,
      BiFunction<String, TransactionalId, T> ofGroup) {
    try (Admin admin = ProvenAdmin.of(kafka)) {
      Uuid topicId = create(admin, partitionsIfNew);
      String name = groupOf(query, topicId);
      if (!turn.take(admin, name)) {
        throw new SetupException("Another export to %s has taken over.".formatted(into));
      }
      var id =
          new TransactionalId(
              kafka, admin, name, TransactionalId.partitionsOf(partitionsUsed, into));
      return ofGroup.apply(name, id);
    }
  }

  private Uuid create(Admin admin, int partitions) {
    int replicas =
        describe(admin, jobOptions.topics().results()).partitions().get(0).replicas().size();
    try {
      Map<String, String> required = step == null ? Map.of() : Map.of("cleanup.policy", "compact");
      Map<String, String> wanted = new HashMap<>(required);
      wanted.put(TopicSpec.FLUSH, "1");
      wanted.put(TopicSpec.CODEC, TopicSpec.AS_WRITTEN);
      NewTopic topic = new NewTopic(into, partitions, (short) replicas).configs(wanted);
      try {
        return create(admin, topic);
      } catch (PolicyViolationException refusal) {
        var allowed = new TopicPolicyProbe(admin).nearest(List.of(topic), required);
        return create(admin, allowed.orElseThrow(() -> refusal));
      }
    } catch (TopicExistsException exists) {
      return describe(admin, into).topicId();
    } catch (AuthorizationException mayExist) {
      return idOfAdministrators(admin);
    } catch (RetriableException e) {
      throw e;
    } catch (KafkaException e) {
      throw new SetupException("Cannot create " + into + ": " + e.getMessage(), e);
    }
  }

  private Uuid create(Admin admin, NewTopic topic) {
    return KafkaFutures.await(admin.createTopics(List.of(topic)).topicId(into));
  }

  private Uuid idOfAdministrators(Admin admin) {
    try {
      return describe(admin, into).topicId();
    } catch (UnknownTopicOrPartitionException e) {
      throw new UnknownTopicOrPartitionException(
          "This user may not create topic %s. Have it made%s."
              .formatted(into, step == null ? "" : ", with cleanup.policy=compact"),
          e);
    }
  }

  private static TopicDescription describe(Admin admin, String topic) {
    return KafkaFutures.await(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic);
  }

  /** Ends the command on a failure that trying again would not mend. */
  private void requirePassing(KafkaException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof AuthorizationException) {
        throw new SetupException("Kafka refused the export: " + cause.getMessage(), failure);
      } else if (cause instanceof RecordTooLargeException) {
        throw new SetupException(
            "A row is too large for topic %s. Raise its max.message.bytes to %d, and start again."
                .formatted(into, TopicNames.LARGEST_RECORD_BYTES),
            failure);
      }
    }
  }
}
