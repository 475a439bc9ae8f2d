package dev.weir.lab.alternatives.merger;

import dev.weir.cli.KafkaOptions;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.engine.HeapBudget;
import dev.weir.engine.JobManifest;
import dev.weir.engine.node.Node;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.query.JobFile;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.processor.assignment.assignors.StickyTaskAssignor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir bench streams-merger}. */
@Command(
    name = "streams-merger",
    description = {
      "Run a merger on Kafka Streams, in the foreground. A second one is its standby.",
      "Every node of the job must run with --roles reader, or windows are published twice."
    })
public final class StreamsMergerCommand implements Callable<Integer> {

  private static final Logger LOG = LoggerFactory.getLogger(StreamsMergerCommand.class);

  @Mixin private KafkaOptions kafkaOptions;

  @Option(names = "--job", paramLabel = "FILE", description = "Default: the pacing example.")
  private Path jobFile;

  @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Its own.")
  private Path dataDir;

  @Option(
      names = "--protocol",
      paramLabel = "classic|streams",
      defaultValue = "classic",
      description = "With streams, the brokers set the session timeout and the standbys.")
  private String protocol;

  @Option(
      names = "--session-ms",
      paramLabel = "N",
      defaultValue = "6000",
      description = "The session timeout. Default: ${DEFAULT-VALUE}, the least on a stock Kafka.")
  private int sessionMs;

  @Option(
      names = "--transaction-ms",
      paramLabel = "N",
      defaultValue = "10000",
      description = "How long a dead merger's transaction can hold up its heir. Default: 10000.")
  private int transactionMs;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String jobText = jobFile == null ? JobFile.defaultText() : Files.readString(jobFile);
    Job job = JobFile.parse(jobText);
    KafkaSettings kafka = kafkaOptions.settings();
    String name = dataDir.toAbsolutePath().getFileName().toString();
    JobManifest manifest = found(kafka, jobText, name);
    try (TickWriter ticker = new TickWriter(kafka, job);
        KafkaStreams streams =
            new KafkaStreams(
                StreamsMergerProcessor.topology(name, new CompiledJob(job), manifest, ticker),
                settings(kafka, job))) {
      CountDownLatch failed = new CountDownLatch(1);
      streams.setUncaughtExceptionHandler(e -> StreamThreadExceptionResponse.REPLACE_THREAD);
      streams.setStateListener(
          (now, before) -> {
            if (now == KafkaStreams.State.RUNNING) {
              LOG.info("Merger {} is running", name);
            } else if (now.hasCompletedShutdown()) {
              failed.countDown();
            }
          });
      streams.start();
      failed.await();
      return 1;
    }
  }

  /** A node with no role makes the topics and agrees the manifest. */
  private JobManifest found(KafkaSettings kafka, String jobText, String name) {
    long seed = new SecureRandom().nextLong() >>> 11;
    HeapBudget heap = HeapBudget.of(false, false, false, OptionalLong.empty());
    var options =
        new Node.Options(
            kafka,
            jobText,
            false,
            name,
            dataDir,
            Set.of(),
            1,
            false,
            heap,
            OptionalLong.empty(),
            seed);
    try (Node node = Node.start(options, new SimpleMeterRegistry(), excuse -> {})) {
      return node.manifest();
    }
  }

  private Properties settings(KafkaSettings kafka, Job job) {
    Properties all = new Properties();
    all.putAll(kafka.with(Map.of()));
    all.put("application.id", job.namespace() + ".streams-mergers");
    all.put("state.dir", dataDir.toString());
    all.put("processing.guarantee", StreamsConfig.EXACTLY_ONCE_V2);
    all.put("group.protocol", protocol);
    all.put("commit.interval.ms", 100);
    all.put("poll.ms", 20);
    all.put("consumer.fetch.max.wait.ms", 100);
    all.put("producer.transaction.timeout.ms", transactionMs);
    all.put("producer.linger.ms", 5);
    all.put("producer.compression.type", "lz4");
    all.put("producer.batch.size", 256 << 10);
    all.put("producer.max.request.size", TopicNames.LARGEST_RECORD_BYTES);
    all.put("topic.max.message.bytes", TopicNames.LARGEST_RECORD_BYTES);
    if (protocol.equals("classic")) {
      all.put("num.standby.replicas", 1);
      // The default assignor hands a shard back to a merger that returns: a second pause.
      all.put("task.assignor.class", StickyTaskAssignor.class.getName());
      all.put("consumer.session.timeout.ms", sessionMs);
      all.put("consumer.heartbeat.interval.ms", Math.min(200, sessionMs / 5));
    }
    return all;
  }
}
