package dev.weir.engine.read;

import dev.weir.core.sample.Scanner;
import dev.weir.engine.Context;
import dev.weir.engine.kafka.Json;
import io.micrometer.core.instrument.Counter;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Says where one lane's invalid events are, but only so many a second. The log keeps the bytes. */
final class DeadLetters implements Scanner.Rejects {

  private static final int PER_SECOND = 20;

  private record Letter(String topic, int partition, long offset, String reason) {}

  private final Context context;
  private final Counter invalid;
  private long second;
  private int sent;

  DeadLetters(Context context) {
    this.context = context;
    invalid =
        Counter.builder("weir.events.invalid")
            .description("Invalid events among those decoded")
            .register(context.meters());
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Best effort: the result is flagged regardless.
  public void invalid(int partition, long offset, String reason) {
    invalid.increment();
    long now = context.clock().nowMs() / 1000;
    sent = now == second ? sent : 0;
    second = now;
    if (sent < PER_SECOND) {
      sent++;
      Letter letter = new Letter(context.layout().job().topic(), partition, offset, reason);
      context
          .bulkProducer()
          .send(new ProducerRecord<>(context.topics().deadLetters(), Json.write(letter)));
    }
  }
}
