package dev.weir.engine.node;

import dev.weir.engine.WindowCloseReport;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.status.NodeNote;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaFutures;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Sends a node's notes and close reports to the status topic. Notes beyond a few a second are
 * dropped.
 */
final class NoteAndCloseReportSender implements WorkerThread.Task {

  private static final long EVERY_MS = 250;
  private static final Duration LAST_WAIT = Duration.ofMillis(200);

  private final String node;
  private final Producer<byte[], byte[]> producer;
  private final String topic;
  private final Supplier<List<WindowCloseReport>> closes;
  private final Queue<Record> waiting = new ArrayBlockingQueue<>(32);
  private volatile boolean stoppedInOrder;
  private Future<?> lastSent = CompletableFuture.completedFuture(null);

  NoteAndCloseReportSender(
      String node,
      Producer<byte[], byte[]> producer,
      String topic,
      Supplier<List<WindowCloseReport>> closes) {
    this.closes = closes;
    this.node = node;
    this.producer = producer;
    this.topic = topic;
  }

  /** For any thread. It never waits. */
  void offer(NodeNote.Kind kind, String text) {
    String start = text.substring(0, Math.min(text.length(), NodeNote.LONGEST_TEXT));
    waiting.offer(new NodeNote(node, kind, start));
  }

  /** Makes the last note say that the node stopped on purpose. */
  void markStoppedInOrder() {
    stoppedInOrder = true;
  }

  @Override
  public void step() {
    WorkerThread.rest(EVERY_MS);
    closes.get().forEach(this::send);
    Record note = waiting.poll();
    if (note != null) {
      send(note);
    }
  }

  @Override
  public void finish() {
    if (stoppedInOrder) {
      send(new NodeNote(node, NodeNote.Kind.STOPPED, "Stopped on request."));
    } else {
      waiting.forEach(this::send); // These say why it failed.
    }
    KafkaFutures.isDoneWithin(lastSent, LAST_WAIT);
  }

  private void send(Record message) {
    byte[] key = node.getBytes(StandardCharsets.UTF_8);
    lastSent =
        producer.send(
            new ProducerRecord<>(topic, key, JsonRecords.writeVersioned(message)),
            (saved, error) -> {
              if (error instanceof RetriableException) {
                waiting.offer(message);
              }
            });
  }
}
