import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Gives every campaign an owner in the topic "owners", and then moves a busy one every second,
 * until its standard input ends. It prints each row with the times of sending and of
 * acknowledgement, its partition and its offset. Usage: Move BOOTSTRAP SEED
 */
public final class Move {
  static final int CAMPAIGNS = 150;

  public static void main(String[] args) throws Exception {
    Map<String, Object> config = new HashMap<>(Clients.config(args[0]));
    config.putAll(Map.of("acks", "all", "linger.ms", 0, "max.block.ms", 90_000));
    Thread input = new Thread(() -> new BufferedReader(new InputStreamReader(System.in)).lines().count());
    input.start();
    SplittableRandom random = new SplittableRandom(Long.parseLong(args[1]));
    try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int row = 0; input.isAlive(); row++) {
        String campaign = "c" + (row < CAMPAIGNS ? row : random.nextInt(12));
        String value = "{\"owner\":\"o" + row + "\"}";
        long sentAt = System.currentTimeMillis();
        var saved = producer.send(new ProducerRecord<>("owners", campaign, value)).get();
        System.out.println(
            campaign + " o" + row + " " + sentAt + " " + System.currentTimeMillis()
                + " " + saved.partition() + " " + saved.offset());
        input.join(row < CAMPAIGNS ? 1 : 1000);
      }
    }
  }
}
