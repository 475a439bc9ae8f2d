package dev.weir.tools.generate;

import dev.weir.tools.traffic.GeneratedAdEvent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sends impressions and clicks to topics of their own, as {@code pacing-sources.yaml} reads them.
 */
record TwoTopicSink(EventSink wins, EventSink clicks, int clickPartitions) implements EventSink {
  @Override
  public void connect() {
    wins.connect();
    clicks.connect();
  }

  @Override
  public void send(GeneratedAdEvent event, byte[] key, byte[] value) {
    if (event.isClick()) {
      clicks.send(event.anyOf(clickPartitions), null, value);
    } else {
      send(event.partition(), key == null ? null : withoutType(key), value);
    }
  }

  /** A key that was cut short before its type stays malformed, since it loses another part. */
  private static byte[] withoutType(byte[] key) {
    int end = key.length - 1;
    while (end >= 0 && key[end] != '|') {
      end--;
    }
    return end < 0 ? key : Arrays.copyOf(key, end);
  }

  @Override
  public void send(int partition, byte[] key, byte[] value) {
    wins.send(partition, key, value);
  }

  @Override
  public void idle(long waitMs) {
    clicks.idle(0);
    wins.idle(waitMs);
  }

  @Override
  public List<AckedRange> endStretch(boolean abort) {
    Stream<AckedRange> ofClicks = clicks.endStretch(abort).stream().map(range -> range.ofSource(1));
    return Stream.concat(wins.endStretch(abort).stream(), ofClicks).toList();
  }

  @Override
  public void flush() {
    wins.flush();
    clicks.flush();
  }

  @Override
  public void close() {
    wins.close();
    clicks.close();
  }
}
