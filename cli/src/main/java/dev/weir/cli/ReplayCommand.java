package dev.weir.cli;

import dev.weir.core.job.SetupException;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SchemaArchive;
import dev.weir.engine.node.TopicClashes;
import dev.weir.engine.replay.Replay;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TopicExistsException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "replay",
    description = "Make past results again from the input log and the recorded decisions.",
    footer =
        "The same records come out, digit for digit. It names each window whose decisions"
            + " have expired, whose input is gone or changed, or whose bounds another build "
            + "computed in another way, and then exits 1.")
final class ReplayCommand implements Callable<Integer>, Replay.Listener {

  @Mixin private KafkaOptions kafka = new KafkaOptions();
  @Mixin private RunningJobOptions job = new RunningJobOptions();

  @Option(names = "--into", required = true, paramLabel = "TOPIC", description = "Where to write.")
  private String into;

  @Option(names = "--from", paramLabel = "TIME", description = "The earliest window start.")
  private String from;

  @Option(names = "--to", paramLabel = "TIME", description = "Only windows that start before this.")
  private String to;

  private Producer<byte[], byte[]> producer;
  private int partitions;
  private int results;
  private boolean incomplete;

  @Override
  public Integer call() {
    KafkaSettings settings = kafka.connect();
    JobHistory history = RunningJobOptions.history(settings, job.topics());
    JobManifest manifest = history.latest();
    TopicClashes.requireFreeOutput(history, job.topics(), into);
    long fromMs = from == null ? history.movedMs() : TimeArguments.parseMs("--from", from);
    long toMs = to == null ? Long.MAX_VALUE : TimeArguments.parseMs("--to", to);
    try (var writer =
        settings.producer(
            Map.of(
                "compression.type",
                manifest.job().output().stockCodec(),
                "batch.size",
                256 << 10))) {
      create(settings, manifest.shards());
      producer = writer;
      partitions = writer.partitionsFor(into).size();
      SchemaArchive.doNotWaitForFormerRegistries(history);
      Replay.run(settings, history, fromMs, toMs, this);
    }
    System.out.printf("Replayed %d results into %s.%n", results, into);
    if (incomplete) {
      System.out.println("The windows named above could not be replayed; --from skips them.");
    }
    return incomplete ? 1 : 0;
  }

  private void create(KafkaSettings settings, int shards) {
    try (Admin admin = ProvenAdmin.of(settings)) {
      NewTopic topic = new NewTopic(into, Optional.of(shards), Optional.empty());
      KafkaFutures.await(admin.createTopics(List.of(topic)).all());
    } catch (TopicExistsException e) {
      // It is written to as it is.
    } catch (KafkaException e) {
      throw new SetupException("Cannot create " + into + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void counted(List<byte[]> records) {
    write(0, records);
  }

  private void write(int shard, List<byte[]> records) {
    List<Future<RecordMetadata>> sent =
        records.stream()
            .map(r -> producer.send(new ProducerRecord<>(into, shard % partitions, null, r)))
            .toList();
    try {
      sent.forEach(KafkaFutures::await);
    } catch (KafkaException e) {
      throw new SetupException("Cannot write to " + into + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void replayed(long windowMs, int shard, List<byte[]> records) {
    write(shard, records);
    results++;
    System.err.printf(
        "%s shard %d: %d records%n", Instant.ofEpochMilli(windowMs), shard, records.size());
  }

  @Override
  public void impossible(long windowMs, String why) {
    incomplete = true;
    System.err.printf("%s cannot be replayed: %s%n", Instant.ofEpochMilli(windowMs), why);
  }
}
