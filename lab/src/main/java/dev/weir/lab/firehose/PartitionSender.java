package dev.weir.lab.firehose;

import dev.weir.kafka.produce.ProduceConnection;
import java.io.IOException;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds one partition, on a thread of its own. Batches arrive as a Poisson process, on a schedule
 * that does not wait for the broker: a sender that has fallen behind catches up.
 */
final class PartitionSender implements Callable<Void> {

  private static final Logger LOG = LoggerFactory.getLogger(PartitionSender.class);
  private static final long RETRY_MS = 200;

  /** What a pump's senders have in common. */
  record Shared(LoadOptions load, long startMs, AckedBatches receipts) {}

  private final Shared shared;
  private final TopicPartition partition;
  private final PrebuiltBatchPool pool;
  private final Supplier<Optional<Node>> leader;
  private final SplittableRandom random;

  private ProduceConnection connection;
  private volatile long unansweredSinceMs = Long.MAX_VALUE;

  PartitionSender(
      Shared shared, int partition, PrebuiltBatchPool pool, Supplier<Optional<Node>> leader) {
    this.shared = shared;
    this.partition = new TopicPartition(shared.load().topic, partition);
    this.pool = pool;
    this.leader = leader;
    random = new SplittableRandom(new SplittableRandom(shared.load().seed).nextLong() + partition);
  }

  /** When the request in flight was sent, or the end of time if there is none. */
  long unansweredSinceMs() {
    return unansweredSinceMs;
  }

  @Override
  public Void call() throws IOException, InterruptedException {
    LoadOptions load = shared.load();
    long endMs = shared.startMs() + load.lengthMs();
    double elapsedMs = 0;
    try {
      while (true) {
        for (PrebuiltBatch batch : pool.draw(random, load, elapsedMs)) {
          double eventsPerMs = pool.share() * load.rateAt(elapsedMs) / 1000;
          elapsedMs += random.nextExponential() * batch.events() / eventsPerMs;
          long dueMs = shared.startMs() + (long) elapsedMs;
          long nowMs = System.currentTimeMillis();
          if (Math.max(dueMs, nowMs) >= endMs) {
            return null;
          } else if (dueMs > nowMs) {
            Thread.sleep(dueMs - nowMs);
          }
          send(batch, dueMs);
        }
      }
    } finally {
      disconnect();
    }
  }

  /** A batch is never sent twice. If it fails, its windows' truth is unsure. */
  private void send(PrebuiltBatch batch, long dueMs) throws IOException, InterruptedException {
    if (connection == null && !connect()) {
      Thread.sleep(RETRY_MS);
      return;
    }
    long sentMs = System.currentTimeMillis();
    unansweredSinceMs = sentMs;
    try {
      shared.receipts().acknowledged(batch, connection.send(batch.bytes()), sentMs - dueMs);
    } catch (IOException e) {
      LOG.warn("A send to {} failed: {}", partition, e.toString());
      shared.receipts().unanswered(sentMs, System.currentTimeMillis() + RETRY_MS);
      disconnect();
      Thread.sleep(RETRY_MS);
    } finally {
      unansweredSinceMs = Long.MAX_VALUE;
    }
  }

  private boolean connect() {
    try {
      Node node = leader.get().orElseThrow(() -> new IOException("it has no leader"));
      connection = new ProduceConnection(node, partition);
    } catch (IOException e) {
      LOG.warn("Cannot connect for {}: {}", partition, e.toString());
    }
    return connection != null;
  }

  private void disconnect() throws IOException {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }
}
