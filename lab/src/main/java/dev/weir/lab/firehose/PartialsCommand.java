package dev.weir.lab.firehose;

import dev.weir.cli.KafkaOptions;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Parses no record, so that it can weigh the partials of any build. */
@Command(
    name = "partials",
    description = "Print what readers have put on the brokers, for a shard in each window.",
    showDefaultValues = true)
final class PartialsCommand implements Callable<Integer> {

  /** What is stamped this soon after a window's end counts as that window's. */
  private static final long CLOSE_MS = 2000;

  /** What is stamped this near the end is likely to delay the close. */
  private static final long LAST_MS = 1100;

  private static final class Window {
    long appendedBytes;
    long sentBytes;
    long lastBytes;
    final List<Long> recordsMs = new ArrayList<>();
    final List<Long> partialsMs = new ArrayList<>();
  }

  @Spec private CommandSpec spec;
  @Mixin private KafkaOptions kafka = new KafkaOptions();

  @Option(names = "--namespace", description = "The job's.")
  private String namespace = "weir";

  @Option(names = "--shards", paramLabel = "N", description = "Take the mean of so many.")
  private int shards = 2;

  private final Map<Long, Window> windows = new TreeMap<>();
  private final Set<List<Long>> seen = new HashSet<>();

  @Override
  public Integer call() {
    var topics = new TopicNames(namespace);
    try (var reader = new TopicReader(kafka.connect())) {
      List<TopicPartition> some =
          reader.partitionsOf(topics.partials()).stream()
              .filter(each -> each.partition() < shards)
              .toList();
      some.forEach(each -> reader.readSince(each, 0, RecordSink.of(this::weigh)));
      reader.readAll(topics.decisions(), RecordSink.of(this::time));
      print(1e6 * some.size());
    }
    return 0;
  }

  private void weigh(ConsumerRecord<byte[], byte[]> record) {
    if (record.key() == null) { // Heartbeats have one.
      Window window = windowOf(record);
      int bytes = record.value().length;
      var checksum = new CRC32C();
      checksum.update(record.value(), 0, bytes / 2); // A whole record ends in its own checksum.
      boolean isNew = seen.add(List.of((long) bytes, checksum.getValue()));
      window.appendedBytes += bytes;
      window.sentBytes += isNew ? bytes : 0;
      window.lastBytes += afterEndMs(record) >= -LAST_MS ? bytes : 0;
      note(record, window.partialsMs);
    }
  }

  private void time(ConsumerRecord<byte[], byte[]> record) {
    if (Arrays.equals(record.key(), TopicNames.samplingRecordKey())) {
      note(record, windowOf(record).recordsMs);
    }
  }

  private static void note(ConsumerRecord<?, ?> record, List<Long> timesMs) {
    if (afterEndMs(record) >= 0) {
      timesMs.add(afterEndMs(record));
    }
  }

  private Window windowOf(ConsumerRecord<?, ?> record) {
    return windows.computeIfAbsent(record.timestamp() - afterEndMs(record), any -> new Window());
  }

  private static long afterEndMs(ConsumerRecord<?, ?> record) {
    long stampMs = record.timestamp();
    return stampMs - AckedWindowSums.windowOf(stampMs - CLOSE_MS) - AckedWindowSums.WINDOW_MS;
  }

  private void print(double bytesInAUnit) {
    PrintWriter out = spec.commandLine().getOut();
    out.println("MB of a shard's partials, on one replica; and the stamps after the end, in ms:");
    out.println("end          sent appended  at the close  sampling records        partials");
    windows.forEach(
        (endMs, window) ->
            out.printf(
                "%tT %8.2f %8.2f %13.2f %17s %15s%n",
                endMs,
                (double) window.sentBytes / bytesInAUnit,
                (double) window.appendedBytes / bytesInAUnit,
                (double) window.lastBytes / bytesInAUnit,
                Spread.of(window.recordsMs),
                Spread.of(window.partialsMs)));
  }
}
