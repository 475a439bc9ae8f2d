package dev.weir.lab.bench;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.InstallDirectory;
import dev.weir.cli.watch.CommittedRecordReader;
import dev.weir.cli.watch.RawResultRecord;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;

/**
 * What {@code weir replay} made of a trial, from the input and the recorded decisions alone.
 *
 * @param records how many result records the nodes had published
 * @param identical whether it reached the same decisions, and the same records byte for byte
 */
record ReplayComparison(int records, boolean identical) {

  static final ReplayComparison NOT_TRIED = new ReplayComparison(0, true);

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Deletes the results and partials of a job whose nodes have stopped, and replays it. */
  static ReplayComparison of(KafkaSettings kafka, TopicNames topics, Path log) {
    List<String> published = records(kafka, topics.results());
    try (Admin admin = kafka.admin()) {
      KafkaFutures.await(admin.deleteTopics(List.of(topics.results(), topics.partials())).all());
    }
    String into = topics.namespace() + ".replayed";
    List<String> command =
        InstallDirectory.weir(
            "replay",
            "--bootstrap=" + kafka.bootstrap(),
            "--namespace=" + topics.namespace(),
            "--into=" + into);
    try (ChildProcess replay = ChildProcess.start(command, log)) {
      // It fails if it reaches any decision other than the recorded one.
      boolean decidedAlike = replay.awaitExit(PATIENCE) == 0;
      return new ReplayComparison(
          published.size(), decidedAlike && records(kafka, into).equals(published));
    }
  }

  private static List<String> records(KafkaSettings kafka, String topic) {
    List<RawResultRecord> results = new ArrayList<>();
    try (CommittedRecordReader<RawResultRecord> feed =
        new CommittedRecordReader<>(kafka, topic, 0, RawResultRecord::parse)) {
      while (!feed.isCaughtUp()) {
        results.addAll(feed.poll());
      }
    }
    return results.stream().map(RawResultRecord::text).sorted().toList();
  }
}
