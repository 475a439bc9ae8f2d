package dev.weir.lab.firehose;

import dev.weir.kafka.produce.ProduceConnection;
import dev.weir.tools.traffic.EventWriter;
import dev.weir.tools.traffic.GeneratedAdEvent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A compressed record batch, and what each of its events adds to the sums. Immutable. */
final class PrebuiltBatch {

  private static final int COUNTS_FOR_NOTHING = -1;

  private final ByteBuffer bytes;

  /** For each event, the place in the {@link SumsArrayLayout} of the count that it adds to. */
  private final int[] counts;

  private final int[] costs;

  PrebuiltBatch(List<GeneratedAdEvent> events, EventWriter writer, LoadOptions load) {
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    counts = new int[events.size()];
    costs = new int[events.size()];
    for (int i = 0; i < events.size(); i++) {
      GeneratedAdEvent event = events.get(i);
      keys.add(writer.key(event));
      values.add(load.values.of(writer.value(event)));
      int count =
          SumsArrayLayout.at(
              SumsArrayLayout.groupOf(event),
              event.click() ? SumsArrayLayout.CLICKS : SumsArrayLayout.IMPRESSIONS);
      counts[i] = event.valid() || event.keyed() ? count : COUNTS_FOR_NOTHING;
      costs[i] = event.valid() ? event.costMicros() : 0;
    }
    bytes = ProduceConnection.pack(keys, values, System.currentTimeMillis(), load.compression);
  }

  ByteBuffer bytes() {
    return bytes;
  }

  int events() {
    return counts.length;
  }

  /** Adds what so many copies of it are worth. */
  void addTo(TrueSums sums, long copies) {
    for (int i = 0; i < counts.length; i++) {
      if (counts[i] != COUNTS_FOR_NOTHING) {
        long clicks = counts[i] % SumsArrayLayout.PER_GROUP == SumsArrayLayout.CLICKS ? copies : 0;
        sums.add(counts[i] / SumsArrayLayout.PER_GROUP, copies * costs[i], copies - clicks, clicks);
      }
    }
  }
}
