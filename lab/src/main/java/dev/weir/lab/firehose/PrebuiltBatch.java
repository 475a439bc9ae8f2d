package dev.weir.lab.firehose;

import dev.weir.tools.traffic.AdEvent;
import dev.weir.tools.traffic.EventWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A compressed record batch, and what each of its events adds to the sums. Immutable. */
final class PrebuiltBatch {

  private static final int COUNTS_FOR_NOTHING = -1;

  /** Outside the heap, so that a socket takes it without a copy. */
  private final ByteBuffer bytes;

  /** For each event, the place in the {@link SumsArrayLayout} of the count that it adds to. */
  private final int[] counts;

  private final int[] costs;

  PrebuiltBatch(List<AdEvent> events, EventWriter writer) {
    SimpleRecord[] records = new SimpleRecord[events.size()];
    counts = new int[records.length];
    costs = new int[records.length];
    long nowMs = System.currentTimeMillis();
    for (int i = 0; i < records.length; i++) {
      AdEvent event = events.get(i);
      records[i] = new SimpleRecord(nowMs, writer.key(event), writer.value(event));
      int count =
          SumsArrayLayout.at(
              SumsArrayLayout.groupOf(event),
              event.click() ? SumsArrayLayout.CLICKS : SumsArrayLayout.IMPRESSIONS);
      counts[i] = event.valid() || event.keyed() ? count : COUNTS_FOR_NOTHING;
      costs[i] = event.valid() ? event.costMicros() : 0;
    }
    ByteBuffer packed = MemoryRecords.withRecords(Compression.lz4().build(), records).buffer();
    bytes = ByteBuffer.allocateDirect(packed.remaining()).put(packed).flip();
  }

  ByteBuffer bytes() {
    return bytes.duplicate();
  }

  int events() {
    return counts.length;
  }

  /** Adds what so many copies of it are worth. */
  void addTo(long[] sums, long copies) {
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] != COUNTS_FOR_NOTHING) {
        sums[counts[i]] += copies;
        sums[SumsArrayLayout.at(counts[i] / SumsArrayLayout.PER_GROUP, SumsArrayLayout.SPEND)] +=
            copies * costs[i];
      }
    }
  }
}
