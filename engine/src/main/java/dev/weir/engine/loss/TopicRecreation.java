package dev.weir.engine.loss;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Uuid;

/** Notices, without ever waiting, that a topic has been created again. For one thread. */
final class TopicRecreation {
  private static final Duration EVERY = Duration.ofSeconds(1);

  private final Admin admin;
  private final String topic;

  /** Null until a broker has given it. */
  private volatile Uuid latestId;

  private Uuid handledId;
  private KafkaFuture<?> asking = KafkaFuture.completedFuture(null);
  private long askedNs = System.nanoTime() - EVERY.toNanos();

  TopicRecreation(Admin admin, String topic) {
    this.admin = admin;
    this.topic = topic;
  }

  /** Runs the repair if the topic is a new one. If that throws, the next call runs it again. */
  void check(Runnable repair) {
    if (asking.isDone() && System.nanoTime() - askedNs >= EVERY.toNanos()) {
      askedNs = System.nanoTime();
      asking =
          admin
              .describeTopics(List.of(topic))
              .topicNameValues()
              .get(topic)
              .thenApply(found -> latestId = found.topicId());
    }
    Uuid id = latestId;
    if (handledId != null && !handledId.equals(id)) {
      repair.run();
    }
    handledId = id;
  }
}
