package dev.weir.tap;

import dev.weir.core.job.Stratum;
import dev.weir.core.sample.Foresight;
import java.util.function.Predicate;

/**
 * What is known of each key. It is looked up for every event, so it is an open table, and a key is
 * known by its seeded 64-bit hash alone: its bytes have left the cache by now. Among 10,000 keys,
 * two are alike less than once in 10^11, which is far less often than a damaged digest would pass
 * its checksum.
 */
final class Slots {

  /** About what a key takes, besides its own bytes. */
  private static final int SLOT_BYTES = 450;

  static final class Slot {
    final long hash;
    final byte[] key;
    final Stratum stratum;
    final int firstPartition;
    final Foresight foresight;
    long windowMs = -1;
    long plans = -1;

    // The last sketch that it was in, and its label there.
    long sketch = -1;
    int label;

    Slot(long hash, byte[] key, Stratum stratum, int channels, int partition) {
      this.hash = hash;
      this.key = key;
      this.stratum = stratum;
      firstPartition = partition;
      foresight = new Foresight(channels);
    }

    long bytes() {
      return SLOT_BYTES + 2L * key.length;
    }
  }

  private Slot[] table = new Slot[16];
  private int size;
  private long bytes;

  /** Null if there is none. */
  Slot get(long hash) {
    return table[place(hash)];
  }

  void add(Slot slot) {
    if (4 * size >= table.length) { // Sparse, because a second probe is a mispredicted branch.
      rebuild(2 * table.length, any -> true);
    }
    table[place(slot.hash)] = slot;
    size++;
    bytes += slot.bytes();
  }

  void retain(Predicate<Slot> wanted) {
    rebuild(16, wanted);
  }

  long bytes() {
    return bytes;
  }

  private int place(long hash) {
    int last = table.length - 1;
    int at = (int) hash & last;
    while (table[at] != null && table[at].hash != hash) {
      at = (at + 1) & last;
    }
    return at;
  }

  private void rebuild(int length, Predicate<Slot> wanted) {
    Slot[] old = table;
    table = new Slot[length];
    size = 0;
    bytes = 0;
    for (Slot slot : old) {
      if (slot != null && wanted.test(slot)) {
        add(slot);
      }
    }
  }
}
