package dev.weir.lab.firehose;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.weir.kafka.produce.ProduceConnection;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.apache.kafka.common.Node;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds some partitions, on a thread of its own. Like a producer, it puts a batch of each that has
 * one due into a single request to their leader. If it has fallen behind, it catches up.
 */
final class BatchSender implements Callable<Void> {

  private static final Logger LOG = LoggerFactory.getLogger(BatchSender.class);
  private static final long RETRY_MS = 200;

  /**
   * What a pump's senders have in common.
   *
   * @param leaders asks who leads each partition that has a leader
   */
  record Shared(
      String topic, long endMs, AckedBatches receipts, Supplier<Map<Integer, Node>> leaders) {}

  private final Shared shared;
  private final List<PartitionSchedule> partitions;
  private final Map<Node, ProduceConnection> connections = new HashMap<>();

  private Map<Integer, Node> leaders = Map.of();
  private volatile long unansweredSinceMs = Long.MAX_VALUE;

  BatchSender(Shared shared, List<PartitionSchedule> partitions) {
    this.shared = shared;
    this.partitions = partitions;
  }

  /** When the request in flight was sent, or the end of time if there is none. */
  long unansweredSinceMs() {
    return unansweredSinceMs;
  }

  @Override
  public Void call() throws IOException, InterruptedException {
    leaders = shared.leaders().get();
    try {
      while (true) {
        long dueMs = partitions.stream().mapToLong(PartitionSchedule::dueMs).min().orElseThrow();
        long nowMs = System.currentTimeMillis();
        if (Math.max(dueMs, nowMs) >= shared.endMs()) {
          return null;
        } else if (dueMs > nowMs) {
          Thread.sleep(dueMs - nowMs);
        } else {
          sendAllDue(nowMs);
        }
      }
    } finally {
      disconnect();
    }
  }

  private void sendAllDue(long nowMs) throws IOException, InterruptedException {
    Map<Optional<Node>, List<PartitionSchedule>> due =
        partitions.stream()
            .filter(each -> each.dueMs() <= nowMs)
            .collect(groupingBy(each -> Optional.ofNullable(leaders.get(each.partition()))));
    for (var request : due.entrySet()) {
      try {
        Node leader = request.getKey().orElseThrow(() -> new IOException("there is no leader"));
        send(connectionTo(leader), request.getValue());
      } catch (IOException e) {
        LOG.warn("A send to {} failed: {}", shared.topic(), e.toString());
        disconnect();
        Thread.sleep(RETRY_MS);
        leaders = shared.leaders().get();
      }
    }
  }

  /** A batch is never sent twice. If it fails, its windows' truth is unsure. */
  private void send(ProduceConnection connection, List<PartitionSchedule> due) throws IOException {
    long sentMs = System.currentTimeMillis();
    unansweredSinceMs = sentMs;
    try {
      Map<Integer, Long> stampsMs =
          connection.send(
              due.stream()
                  .collect(toMap(PartitionSchedule::partition, each -> each.batch().bytes())));
      for (PartitionSchedule each : due) {
        long stampMs = stampsMs.get(each.partition());
        shared.receipts().acknowledged(each.batch(), stampMs, sentMs - each.dueMs());
      }
    } catch (IOException e) {
      shared.receipts().unanswered(sentMs, System.currentTimeMillis() + RETRY_MS);
      throw e;
    } finally {
      due.forEach(PartitionSchedule::advance);
      unansweredSinceMs = Long.MAX_VALUE;
    }
  }

  private ProduceConnection connectionTo(Node leader) throws IOException {
    if (!connections.containsKey(leader)) {
      connections.put(leader, new ProduceConnection(leader, shared.topic()));
    }
    return connections.get(leader);
  }

  private void disconnect() throws IOException {
    for (ProduceConnection connection : connections.values()) {
      connection.close();
    }
    connections.clear();
  }
}
