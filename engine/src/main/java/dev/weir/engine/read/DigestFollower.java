package dev.weir.engine.read;

import dev.weir.core.digest.Digest;
import dev.weir.core.digest.Terms;
import dev.weir.engine.Context;
import dev.weir.engine.Worker;
import dev.weir.engine.kafka.KafkaSettings;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands lanes the digests of their partitions. Until some tap has made the topic it only looks for
 * that now and then. No trouble with digests is allowed to stop a node: it can do without them.
 */
public final class DigestFollower implements Worker.Task {

  private static final Logger LOG = LoggerFactory.getLogger(DigestFollower.class);

  private static final long LOOK_EVERY_MS = 2000;
  private static final Duration POLL = Duration.ofMillis(250);

  /** Lets digests gather, so that many taps do not mean many fetches. */
  private static final long PAUSE_MS = 45;

  private final Context context;
  private final Lanes lanes;
  private final Terms terms;
  private final String topic;
  private final Counter refused;
  private volatile int width;
  private volatile KafkaConsumer<byte[], byte[]> consumer;
  private boolean warned;

  public DigestFollower(Context context, Lanes lanes) {
    this.context = context;
    this.lanes = lanes;
    terms = Terms.of(context.layout().job(), context.charter().seed());
    topic = context.topics().digests();
    refused =
        Counter.builder("weir.digests.refused")
            .description("Digests that were corrupt, or made for another job or version")
            .register(context.meters());
  }

  @Override
  public void step() {
    if (width == 0) {
      lookForTopic();
      Worker.rest(LOOK_EVERY_MS);
      return;
    }
    try {
      follow();
      Worker.rest(PAUSE_MS);
    } catch (WakeupException e) {
      // The node is stopping.
    } catch (KafkaException e) {
      if (!warned) {
        warned = true;
        LOG.warn("Cannot read {}, so the log is read instead: {}", topic, e.toString());
      }
      finish();
      width = 0;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Without an answer it will look again.
  private void lookForTopic() {
    var described = context.admin().describeTopics(List.of(topic)).topicNameValues().get(topic);
    described.thenApply(found -> width = found.partitions().size());
  }

  private void follow() {
    if (consumer == null) {
      consumer =
          context
              .kafka()
              .consumer(
                  Map.of(
                      "auto.offset.reset",
                      "latest",
                      "check.crcs",
                      false, // A digest has its own checksum.
                      "fetch.max.bytes",
                      8 << 20,
                      "receive.buffer.bytes",
                      -1));
    }
    Set<TopicPartition> wanted =
        lanes.partitions().stream()
            .map(partition -> new TopicPartition(topic, partition % Math.max(1, width)))
            .collect(Collectors.toSet());
    if (!wanted.equals(consumer.assignment())) {
      consumer.assign(wanted);
    }
    if (wanted.isEmpty()) {
      Worker.rest(POLL.toMillis());
      return;
    }
    for (var record : consumer.poll(POLL)) {
      Digest.parse(record.value(), terms).ifPresentOrElse(lanes::offer, refused::increment);
    }
  }

  @Override
  public void wakeUp() {
    KafkaConsumer<byte[], byte[]> current = consumer;
    if (current != null) {
      current.wakeup();
    }
  }

  @Override
  public void finish() {
    if (consumer != null) {
      KafkaSettings.closeNow(consumer);
      consumer = null;
    }
  }
}
