package dev.weir.engine.read;

import dev.weir.core.job.Decoder;
import dev.weir.core.sample.BatchScanner;
import dev.weir.engine.NodeContext;
import dev.weir.kafka.BestEffortSender;
import dev.weir.kafka.JsonRecords;
import io.micrometer.core.instrument.Counter;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Sends the positions of one reader thread's invalid events to the dead-letter topic, up to a limit
 * each second. The events themselves stay in the input log. A letter may be lost, since the result
 * is flagged regardless.
 */
final class DeadLetterSender implements BatchScanner.Rejects {

  private static final int PER_SECOND = 20;

  private record Letter(String topic, int partition, long offset, String reason, String value) {}

  private final NodeContext context;
  private final Decoder decoder;
  private final Counter invalid;
  private final BestEffortSender sender;
  private long second;
  private int sent;

  /** The decoder is the one that finds the reader thread's invalid events. */
  DeadLetterSender(NodeContext context, Decoder decoder) {
    this.context = context;
    this.decoder = decoder;
    sender = new BestEffortSender(context.bulkProducer(), "dead-letters");
    invalid =
        Counter.builder("weir.events.invalid")
            .description("Invalid events among those decoded")
            .register(context.meters());
  }

  @Override
  public void invalid(int partition, long offset, String reason) {
    invalid.increment();
    long now = context.clock().nowMs() / 1000;
    sent = now == second ? sent : 0;
    second = now;
    if (sent < PER_SECOND) {
      sent++;
      TopicPartition source = context.partitions().at(partition);
      Letter letter =
          new Letter(source.topic(), source.partition(), offset, reason, decoder.illegalValue());
      sender.offer(
          new ProducerRecord<>(context.topics().deadLetters(), JsonRecords.writeVersioned(letter)));
    }
  }
}
