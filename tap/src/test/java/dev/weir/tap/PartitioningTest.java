package dev.weir.tap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;

class PartitioningTest {

  private static final Copy KEY = new Copy().of(new byte[] {1, 2, 3}, null);

  private int partitions = 400;

  private Partitioning with(String setting, Object value) {
    var settings = new Settings(Map.of("bootstrap.servers", "localhost:1", setting, value));
    Partitioning partitioning = new Partitioning(settings, topic -> partitions);
    partitioning.learn("in");
    return partitioning;
  }

  @Test
  void aKeyGoesWhereKafkaSendsIt() {
    Partitioning plain = with("acks", "all");
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 1000; trial++) {
      byte[] key = new byte[1 + trial % 40];
      random.nextBytes(key);
      assertThat(plain.of(null, new Copy().of(key, key)))
          .isEqualTo(BuiltInPartitioner.partitionForKey(key, partitions));
    }
    assertThat(plain.of(7, KEY)).isEqualTo(7);
  }

  @Test
  void nothingIsClaimedThatSomeoneElseDecides() {
    assertThat(with("acks", "all").of(null, new Copy().of(null, null)))
        .isEqualTo(Partitioning.UNKNOWN);
    assertThat(with("partitioner.ignore.keys", true).of(null, KEY)).isEqualTo(Partitioning.UNKNOWN);
    assertThat(with("partitioner.class", RoundRobinPartitioner.class).of(null, KEY))
        .isEqualTo(Partitioning.UNKNOWN);
    assertThat(with("interceptor.classes", "a.Router").of(7, KEY)).isEqualTo(Partitioning.UNKNOWN);
  }

  @Test
  void itOwnsUpWhenTheTopicHasGrown() {
    Partitioning plain = with("acks", "all");
    assertThat(plain.stillHolds("in")).isTrue();

    partitions++;

    assertThat(plain.stillHolds("in")).isFalse();
  }
}
