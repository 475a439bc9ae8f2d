package dev.weir.cli.export;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.weir.cli.export.ResultFlattener.Row;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Keeps rows that are made again from being exported twice, by reading the export's topic. That is
 * slow, and only damage calls for it.
 */
record ExportedRows(TopicReader reader, String into) {

  /**
   * Those of some rows that are still wanted, in order. Before them come the withdrawals of any
   * rows that only an earlier correction of their windows had.
   *
   * @param unsent what is about to follow the rows in the topic
   */
  List<Row> lacking(List<Row> remade, List<ProducerRecord<byte[], byte[]>> unsent) {
    if (remade.isEmpty()) {
      return remade;
    }
    Set<String> keys = remade.stream().map(Row::key).collect(Collectors.toSet());
    List<Row> corrections =
        remade.stream().filter(row -> row.endsWindow() && row.isOfCorrection()).toList();
    Map<String, byte[]> latest = new HashMap<>();
    BiConsumer<byte[], byte[]> note =
        (keyBytes, value) -> {
          var there =
              new Row(
                  keyBytes == null ? "" : new String(keyBytes, StandardCharsets.UTF_8),
                  NullNode.instance);
          if (keys.contains(there.key()) || corrections.stream().anyMatch(there::isOfWindow)) {
            latest.put(there.key(), value);
          }
        };
    reader.readAll(into, RecordSink.of(row -> note.accept(row.key(), row.value())).mending());
    unsent.forEach(row -> note.accept(row.key(), row.value()));
    Stream<Row> withdrawals =
        latest.keySet().stream()
            .filter(key -> !keys.contains(key))
            .flatMap(
                key ->
                    JsonRecords.parse(latest.get(key), JsonNode.class)
                        .map(value -> new Row(key, value).superseded())
                        .stream());
    return Stream.concat(withdrawals, remade.stream())
        .filter(
            row ->
                !latest.containsKey(row.key())
                    || (row.isOfCorrection()
                        && !Arrays.equals(latest.get(row.key()), row.valueBytes())))
        .toList();
  }
}
