package dev.weir.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.cli.local.ChildProcess;
import dev.weir.cli.local.LocalKafka;
import dev.weir.core.loss.InputEnds;
import dev.weir.engine.Durability;
import dev.weir.engine.loss.InputLossDetector.Finding;
import dev.weir.kafka.TopicNames;
import dev.weir.lab.faults.rig.Wait;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputLossDetectorIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Durability UNFLUSHED = new Durability(false, false, 1);

  @TempDir private Path folder;

  @Test
  void aDoubtIsLikelyWhileTheOnlyReplicaIsSilent() throws Exception {
    withSilentLeader(
        3,
        watch -> {
          watch.lookUntil(found -> watch.detector.likelyDoubt(found).isPresent());

          watch.leader.signal("CONT");
          watch.lookUntil(found -> watch.detector.likelyDoubt(found).isEmpty());
        });
  }

  @Test
  void soItIsWhileNoBrokerIsLeftToSaySo() throws Exception {
    withSilentLeader(
        1,
        watch -> {
          Finding found = watch.lookUntil(any -> watch.detector.likelyDoubt(any).isPresent());

          assertThat(watch.detector.comingDoubt(found)).as("it may only be frozen").isEmpty();

          watch.leader.signal("CONT");
          watch.lookUntil(any -> any.isComplete() && any.isClean());
        });
  }

  /** To its clients, a broker that is frozen is just like one that has lost power. */
  private void withSilentLeader(int brokers, Consumer<Watch> test) throws Exception {
    try (LocalKafka kafka = LocalKafka.in(folder).brokers(brokers).heap("400m").start();
        Admin admin = kafka.settings().admin();
        var saved = new InputEndsTopic(kafka.settings(), new TopicNames("weir"));
        var detector =
            new InputLossDetector(
                kafka.settings(),
                admin,
                "input",
                () -> UNFLUSHED,
                System::currentTimeMillis,
                Duration.ofSeconds(2))) {
      admin.createTopics(List.of(new NewTopic("input", Map.of(0, List.of(0))))).all().get();
      var watch = new Watch(detector, saved, kafka.broker(0).process());
      // Its idle connection vouches only for the time after its first answer.
      watch.lookUntil(
          found -> found.ends().watchedMs().isPresent() && watch.vouchesAfter(found.ends()));
      watch.leader.signal("STOP");
      try {
        test.accept(watch);
      } finally {
        watch.leader.signal("CONT");
      }
    }
  }

  private record Watch(InputLossDetector detector, InputEndsTopic saved, ChildProcess leader) {
    Finding lookUntil(Predicate<Finding> isEnough) {
      return await().atMost(PATIENCE).pollInSameThread().until(this::look, isEnough);
    }

    private Finding look() {
      Finding found = detector.look(saved);
      saved.note(found.ends());
      return found;
    }

    /** It asks once a handover would be over, since that needs no witness. */
    boolean vouchesAfter(InputEnds ends) {
      Wait.untilTime(ends.watchedMs().orElseThrow() + 2000);
      var silence = new Finding(ends, InputEnds.NONE, Map.of(), Optional.empty(), false);
      return detector.likelyDoubt(silence).isEmpty();
    }
  }
}
