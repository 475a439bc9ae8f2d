package dev.weir.engine.merge;

import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.MergerReplica;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.connect.StockClients;
import dev.weir.kafka.produce.Producers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;

/**
 * Sends a replica's heartbeats. It has a thread of its own, so that a leader that is busy with a
 * large result or a slow commit is not taken for dead.
 *
 * <p>It has a producer of its own too, since a broker serves each connection in order. So no other
 * write holds a heartbeat up, and a heartbeat that waits for partials to be replicated holds up no
 * other. Kafka drops a silent follower only from partitions in which a write is waiting, and this
 * way it drops one from all shards' partials at once.
 */
final class HeartbeatSender implements WorkerThread.Task {

  private final NodeContext context;
  private final MergerReplica replica;
  private final KafkaShardLog log;
  private final int shard;
  private final Producer<byte[], byte[]> producer;
  private Future<?> last = CompletableFuture.completedFuture(null);

  HeartbeatSender(NodeContext context, MergerReplica replica, KafkaShardLog log, int shard) {
    this.context = context;
    this.replica = replica;
    this.log = log;
    this.shard = shard;
    producer = Producers.open(context.kafka(), ProducerKind.IN_ORDER);
  }

  @Override
  public void step() {
    WorkerThread.rest(replica.untilHeartbeatMs(log.nowMs()));
    if (last.isDone()) {
      send(replica.heartbeat(log.nowMs()));
    }
  }

  private void send(Heartbeat heartbeat) {
    String topic = context.topics().partials();
    var record = context.record(topic, shard, TopicNames.heartbeatKey(), heartbeat.toBytes());
    last =
        producer.send(
            record,
            (saved, error) -> {
              if (error == null) {
                log.heartbeatWasSaved(
                    saved.offset(),
                    log.nowMs() - heartbeat.sentMs(),
                    StockClients.knownPartitions(producer, topic));
              }
            });
  }

  @Override
  public void finish() {
    producer.close(Duration.ZERO);
  }
}
