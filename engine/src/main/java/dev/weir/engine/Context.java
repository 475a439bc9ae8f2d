package dev.weir.engine;

import dev.weir.core.job.Layout;
import dev.weir.engine.kafka.KafkaSettings;
import dev.weir.engine.kafka.Topics;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;

/**
 * What the threads of one node share. Each part is safe for any thread.
 *
 * @param node a name that is unique to the process
 * @param producer for small control messages; it retries for ever
 * @param bulkProducer the same for partials, trails and dead letters. It has connections of its
 *     own, so that a heartbeat never waits behind them.
 * @param failure completes, exceptionally, if the node must stop
 */
public record Context(
    String node,
    Layout layout,
    Charter charter,
    boolean exact,
    KafkaSettings kafka,
    Topics topics,
    Admin admin,
    Producer<byte[], byte[]> producer,
    Producer<byte[], byte[]> bulkProducer,
    LogClock clock,
    InputWatch input,
    CloseTimes closeTimes,
    MeterRegistry meters,
    CompletableFuture<Void> failure) {

  /** The same node, writing through another producer, and with its closes left unreported. */
  public Context withProducer(Producer<byte[], byte[]> other) {
    return new Context(
        node,
        layout,
        charter,
        exact,
        kafka,
        topics,
        admin,
        other,
        other,
        clock,
        input,
        new CloseTimes(),
        meters,
        failure);
  }

  public Worker start(String name, Worker.Task task) {
    return new Worker(name, task, failure);
  }
}
