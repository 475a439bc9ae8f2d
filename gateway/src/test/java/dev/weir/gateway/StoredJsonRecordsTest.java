package dev.weir.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.engine.WindowCloseReport;
import dev.weir.engine.status.NodeNote;
import dev.weir.engine.status.NodeStatus;
import dev.weir.gateway.health.DeadLetter;
import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * Holds this build to the status and dead-letter records that earlier builds wrote. The stored
 * examples are never edited or removed. After raising the version, add one of each kind.
 */
class StoredJsonRecordsTest {

  private static final Path FILE = Path.of("src/test/resources/stored-json-records.txt");

  /** Every example is about partition 3, or a node that has stopped. */
  private static final Map<String, Predicate<byte[]>> MEANINGS =
      Map.of(
          "status",
              json -> NodeStatus.parse(json).filter(it -> it.partitions().contains(3)).isPresent(),
          "note",
              json ->
                  NodeNote.parse(json).filter(it -> it.kind() == NodeNote.Kind.STOPPED).isPresent(),
          "close",
              json ->
                  WindowCloseReport.parse(json)
                      .filter(it -> it.reads().get(0).lastPartition() == 3)
                      .isPresent(),
          "dead letter",
              json -> DeadLetter.parse(json).filter(it -> it.partition() == 3).isPresent());

  private static final int VERSION = versionOf(JsonRecords.writeVersioned(Map.of()));

  @Test
  void everyKindHasAnExampleOfTheCurrentVersion() throws IOException {
    for (String kind : MEANINGS.keySet()) {
      assertThat(stored(kind)).as(kind).anyMatch(example -> versionOf(example) == VERSION);
    }
  }

  @Test
  void everyExampleKeepsItsMeaning() throws IOException {
    for (var kind : MEANINGS.entrySet()) {
      assertThat(stored(kind.getKey())).as(kind.getKey()).allMatch(kind.getValue());
    }
  }

  @Test
  void aRecordOfALaterVersionIsPassedOver() throws IOException {
    for (var kind : MEANINGS.entrySet()) {
      ObjectNode later = JsonRecords.read(stored(kind.getKey()).get(0), ObjectNode.class);

      assertThat(kind.getValue()).rejects(JsonRecords.write(later.put("version", VERSION + 1)));
    }
  }

  private static int versionOf(byte[] json) {
    return JsonRecords.read(json, JsonNode.class).path("version").asInt();
  }

  private static List<byte[]> stored(String kind) throws IOException {
    return Files.readAllLines(FILE).stream()
        .filter(line -> line.startsWith(kind + ":"))
        .map(line -> line.substring(kind.length() + 1).getBytes(UTF_8))
        .toList();
  }
}
