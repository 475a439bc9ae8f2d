package dev.weir.engine.node;

import dev.weir.engine.status.NodeNote;
import dev.weir.engine.status.NodeStatus;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** Finds out which readers and mergers are running, from their last reports. */
final class RunningNodeFinder {

  /** A node that has not reported for this long is taken to be gone. */
  static final long SILENCE_MS = 7000;

  private RunningNodeFinder() {}

  static Collection<NodeStatus> read(KafkaSettings kafka, TopicNames topics, long nowMs) {
    Map<String, NodeStatus> byNode = new TreeMap<>();
    TopicPartition status = new TopicPartition(topics.status(), 0);
    try (TopicReader reader = new TopicReader(kafka)) {
      reader.readSince(
          status,
          nowMs - SILENCE_MS,
          RecordSink.of(
              record -> {
                NodeStatus.parse(record.value())
                    .ifPresent(report -> byNode.put(report.node(), report));
                NodeNote.parse(record.value())
                    .filter(note -> note.kind() == NodeNote.Kind.STOPPED)
                    .ifPresent(note -> byNode.remove(note.node()));
              }));
    }
    return byNode.values();
  }
}
