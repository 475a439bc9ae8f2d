package dev.weir.lab.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** An example's query, computed exactly by Flink in this JVM and published in Weir's format. */
@Command(
    name = "flink-baseline",
    description = "Runs the pacing job, or another example, exactly on Flink, in the foreground.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class FlinkBaseline implements Callable<Integer> {

  static final long WINDOW_MS = 10_000;

  @Option(names = "--bootstrap", required = true, paramLabel = "HOST:PORT")
  private String bootstrap;

  @Option(names = "--parallelism", defaultValue = "1", paramLabel = "N")
  private int parallelism;

  @Option(names = "--variant", defaultValue = "standard", description = "standard, fastest or sql.")
  private JobVariant variant;

  @Option(names = "--topic", description = "The pacing job's input topic.")
  private String topic = "impressions";

  @Option(
      names = "--example",
      defaultValue = "pacing",
      description = "pacing, yahoo, access-log or cdn. All but pacing have only the sql variant.")
  private String example;

  @Option(names = "--results", defaultValue = "weir.results", description = "The results topic.")
  private String results;

  @Option(
      names = "--start",
      defaultValue = "now",
      description = "now, earliest, or a time in epoch milliseconds. Its window is the first.")
  private String start;

  @Option(
      names = "--idle-ms",
      defaultValue = "5000",
      description = "Windows stop waiting for a partition that has been quiet for this long.")
  private long idleMs;

  @Option(names = "--data-dir", description = "For checkpoints. Default: a temporary directory.")
  private Path dataDir;

  @Option(names = "-D", description = "Overrides a Flink setting.", paramLabel = "KEY=VALUE")
  private Map<String, String> overrides = Map.of();

  @Option(names = "--poll-records", defaultValue = "5000", description = "max.poll.records.")
  private int pollRecords;

  /** One for each task, unless the results topic was made with fewer partitions. */
  private int shards;

  public static void main(String[] args) {
    var command = new CommandLine(new FlinkBaseline()).setCaseInsensitiveEnumValuesAllowed(true);
    System.exit(command.execute(args));
  }

  static long windowOf(long timeMs) {
    return timeMs - Math.floorMod(timeMs, WINDOW_MS);
  }

  @Override
  public Integer call() throws Exception {
    Optional<ExampleSqlJob> sqlJob =
        Optional.of(example.toUpperCase(Locale.ROOT).replace('-', '_'))
            .filter(name -> !name.equals("PACING"))
            .map(ExampleSqlJob::valueOf);
    topic = sqlJob.map(ExampleSqlJob::topic).orElse(topic);
    shards = sqlJob.isPresent() ? 1 : parallelism;
    long firstWindowMs = windowOf(prepareTopics());
    Path checkpoints = dataDir == null ? Files.createTempDirectory("flink-baseline") : dataDir;
    var environment =
        StreamExecutionEnvironment.createLocalEnvironment(parallelism, settings(checkpoints));

    if (sqlJob.isPresent()) {
      addSqlJob(sqlJob.get(), environment, firstWindowMs);
    } else {
      addPacingJob(environment, firstWindowMs);
    }
    System.out.println("Flink publishes to " + results + " from window " + firstWindowMs);
    environment.execute(example);
    return 0;
  }

  private void addPacingJob(StreamExecutionEnvironment environment, long firstWindowMs) {
    KafkaSource<FlinkAdEvent> source =
        KafkaSource.<FlinkAdEvent>builder()
            .setBootstrapServers(bootstrap)
            .setTopics(topic)
            .setGroupId(results + ".flink")
            .setStartingOffsets(OffsetsInitializer.timestamp(firstWindowMs))
            .setDeserializer(variant.schema())
            .setProperty("isolation.level", "read_committed")
            .setProperty("max.poll.records", Integer.toString(pollRecords))
            .setProperty("receive.buffer.bytes", "-1")
            .build();
    // The log's clock never runs backwards within a partition, so nothing needs to be waited for.
    var watermarks =
        WatermarkStrategy.<FlinkAdEvent>forMonotonousTimestamps()
            .withIdleness(Duration.ofMillis(idleMs));

    var events =
        environment
            .fromSource(source, watermarks, topic)
            .transform(
                "quiet time",
                Types.POJO(FlinkAdEvent.class),
                new IdleWatermarkOperator(firstWindowMs));
    variant
        .sum(events)
        .transform(
            "shard", Types.TUPLE(Types.INT, Types.POJO(GroupTotals.class)), new ShardRouter(shards))
        .keyBy(routed -> routed.f0, Types.INT)
        .window(JobVariant.windows())
        .process(new PacingResultPublisher(bootstrap, results), Types.VOID)
        .setParallelism(shards)
        .name("publish");
  }

  private void addSqlJob(
      ExampleSqlJob job, StreamExecutionEnvironment environment, long firstWindowMs)
      throws IOException {
    String options =
        """
        'properties.bootstrap.servers' = '%s', 'properties.group.id' = '%s.flink',
        'scan.startup.mode' = 'timestamp', 'scan.startup.timestamp-millis' = '%d',
        'properties.isolation.level' = 'read_committed', 'properties.max.poll.records' = '%d',
        'properties.receive.buffer.bytes' = '-1'"""
            .formatted(bootstrap, results, firstWindowMs, pollRecords);
    job.rows(environment, options, Path.of(System.getProperty("weir.examples")))
        .keyBy(row -> 0, Types.INT)
        .window(JobVariant.windows())
        .process(job.publisher(bootstrap, results), Types.VOID)
        .setParallelism(1)
        .name("publish");
  }

  private Configuration settings(Path checkpoints) {
    Configuration settings = new Configuration();
    settings.setString("pipeline.object-reuse", "true");
    settings.setString("pipeline.generic-types", "false"); // Fail rather than fall back to Kryo.
    settings.setString("pipeline.auto-watermark-interval", "50 ms");
    settings.setString("execution.buffer-timeout.interval", "50 ms");
    settings.setString("execution.checkpointing.interval", "10 s");
    settings.setString("execution.checkpointing.dir", checkpoints.toUri().toString());
    settings.setString("state.backend.type", "hashmap");
    // A restart would publish the windows since the last checkpoint a second time.
    settings.setString("restart-strategy.type", "none");
    overrides.forEach(settings::setString);
    return settings;
  }

  /** Creates the results topic, waits for the input topic, and returns the time to start from. */
  private long prepareTopics() throws ExecutionException, InterruptedException {
    long nowMs = System.currentTimeMillis();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      NewTopic wanted =
          new NewTopic(results, Optional.of(shards), Optional.empty())
              .configs(Map.of("message.timestamp.type", "LogAppendTime"));
      try {
        admin.createTopics(List.of(wanted)).all().get();
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof TopicExistsException)) {
          throw e;
        }
        var existing = admin.describeTopics(List.of(results)).allTopicNames().get().get(results);
        shards = Math.min(shards, existing.partitions().size());
      }
      while (!admin.listTopics().names().get().contains(topic)) {
        Thread.sleep(200);
      }
      return switch (start) {
        case "now" -> nowMs;
        case "earliest" -> earliestMs(admin, nowMs);
        default -> Long.parseLong(start);
      };
    }
  }

  private long earliestMs(Admin admin, long ifEmpty)
      throws ExecutionException, InterruptedException {
    var partitions =
        admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions();
    Map<TopicPartition, OffsetSpec> firstRecords =
        partitions.stream()
            .collect(
                Collectors.toMap(
                    info -> new TopicPartition(topic, info.partition()),
                    info -> OffsetSpec.forTimestamp(0)));
    return admin.listOffsets(firstRecords).all().get().values().stream()
        .mapToLong(ListOffsetsResultInfo::timestamp)
        .filter(timeMs -> timeMs >= 0)
        .min()
        .orElse(ifEmpty);
  }
}
