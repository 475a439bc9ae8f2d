package dev.weir.lab.bench;

import dev.weir.cli.local.Child;
import dev.weir.cli.local.Home;
import dev.weir.cli.watch.Feed;
import dev.weir.cli.watch.Result;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Replies;
import dev.weir.engine.kafka.Topics;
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
record Rerun(int records, boolean identical) {

  static final Rerun NOT_TRIED = new Rerun(0, true);

  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Deletes the results and partials of a job whose nodes have stopped, and replays it. */
  static Rerun of(KafkaSettings kafka, Topics topics, Path log) {
    List<String> published = records(kafka, topics.results());
    try (Admin admin = kafka.admin()) {
      Replies.await(admin.deleteTopics(List.of(topics.results(), topics.partials())).all());
    }
    String into = topics.namespace() + ".replayed";
    List<String> command =
        Home.weir(
            "replay",
            "--bootstrap=" + kafka.bootstrap(),
            "--namespace=" + topics.namespace(),
            "--into=" + into);
    try (Child replay = Child.start(command, log)) {
      // It fails if it reaches any decision other than the recorded one.
      boolean decidedAlike = replay.awaitExit(PATIENCE) == 0;
      return new Rerun(published.size(), decidedAlike && records(kafka, into).equals(published));
    }
  }

  private static List<String> records(KafkaSettings kafka, String topic) {
    List<Result> results = new ArrayList<>();
    try (Feed<Result> feed = new Feed<>(kafka, topic, 0, Result::parse)) {
      while (!feed.isCaughtUp()) {
        results.addAll(feed.poll());
      }
    }
    return results.stream().map(Result::text).sorted().toList();
  }
}
