package dev.weir.engine.table;

import dev.weir.kafka.log.KafkaInternalRules;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Learns from a topic's records to which partitions its producers may send a key. A key moves when
 * partitions are added. If no usual hash explains every record, it may go anywhere.
 */
final class KeyPlacement {

  private static final int LEAST_ODDS = 1000;
  private static final int LEAST_KEYS_AFTER_GROWTH = 24;

  /** The defaults of Kafka's Java client, of librdkafka and of Sarama. */
  private enum Hash {
    MURMUR2,
    CRC,
    FNV1A;

    int partitionOf(byte[] key, int partitions) {
      return switch (this) {
        case MURMUR2 -> KafkaInternalRules.partitionOfKey(key, partitions);
        case CRC -> {
          CRC32 crc = new CRC32();
          crc.update(key);
          yield (int) (crc.getValue() % partitions);
        }
        case FNV1A -> {
          int hash = 0x811C9DC5;
          for (byte each : key) {
            hash = (hash ^ Byte.toUnsignedInt(each)) * 0x01000193;
          }
          yield Math.abs(hash % partitions);
        }
      };
    }
  }

  /**
   * For each hash that explains every record, the fewest partitions that the topic must have had.
   */
  private final Map<Hash, Integer> fewestPartitions = new EnumMap<>(Hash.class);

  private int partitions;

  private int keys;

  /** Any hash explains the first partition, since the topic may once have had no other. */
  private int keysOutsideFirst;

  KeyPlacement() {
    List.of(Hash.values()).forEach(hash -> fewestPartitions.put(hash, Integer.MAX_VALUE));
  }

  /** Takes a record's key, or null. */
  void meet(byte[] key, boolean isNewKey, int partition, int partitionsNow) {
    partitions = partitionsNow;
    keys += isNewKey ? 1 : 0;
    keysOutsideFirst += isNewKey && partition > 0 ? 1 : 0;
    fewestPartitions.replaceAll(
        (hash, fewest) ->
            key == null ? 0 : Math.min(fewest, lastCountThatSends(hash, key, partition)));
    fewestPartitions.values().removeIf(fewest -> fewest == 0);
  }

  /** The most partitions with which a key goes to one of them, or 0. */
  private int lastCountThatSends(Hash hash, byte[] key, int partition) {
    int count = partitions;
    while (count > 0 && hash.partitionOf(key, count) != partition) {
      count--;
    }
    return count;
  }

  /** Whether a hash explains too many keys to do so by chance. */
  private boolean knowsHash() {
    return fewestPartitions.containsValue(partitions)
        ? Math.pow(partitions, keys) >= LEAST_ODDS
        : !fewestPartitions.isEmpty() && keysOutsideFirst >= LEAST_KEYS_AFTER_GROWTH;
  }

  /** Whether a key that has a record in one partition may have had a later one in another. */
  boolean mayMove(byte[] key, int from, int to) {
    return !knowsHash()
        || fewestPartitions.keySet().stream()
            .anyMatch(
                hash ->
                    IntStream.range(fewestPartitions.get(hash), lastCountThatSends(hash, key, to))
                        .anyMatch(count -> hash.partitionOf(key, count) == from));
  }
}
