package dev.weir.lab.e2e;

import dev.weir.cli.watch.RawResultRecord;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Events for an ordinary Kafka producer, half of them keyed, and what they add up to. */
final class Impressions {

  private final Random random = new Random(7);
  private final String topic;
  private long count;
  private long spend;

  Impressions(String topic) {
    this.topic = topic;
  }

  static KafkaProducer<String, String> producer(Map<String, Object> settings) {
    return new CheckedProducer<>(settings, new StringSerializer());
  }

  /** Sends events to the first few partitions, and waits until the log has them. */
  void send(KafkaProducer<String, String> producer, int events, int partitions) {
    for (int i = 0; i < events; i++) {
      String campaign = "c" + random.nextInt(5);
      int cost = random.nextInt(10_000);
      String key = random.nextBoolean() ? campaign + "|eu|impression" : null;
      String value =
          """
          {"region":"eu","cost_micros":%s,"page":{"cost_micros":1},"type":"impression","campaign_id":"%s"}"""
              .formatted(cost, campaign);
      var unused = producer.send(new ProducerRecord<>(topic, i % partitions, key, value));
      count++;
      spend += cost;
    }
    producer.flush();
  }

  long count() {
    return count;
  }

  long spend() {
    return spend;
  }

  /** The sum of one measure's estimates over all rows. */
  static long total(List<RawResultRecord> results, String measure) {
    return results.stream()
        .filter(RawResultRecord::isRow)
        .mapToLong(row -> row.json().path("measures").path(measure).path("estimate").asLong())
        .sum();
  }
}
