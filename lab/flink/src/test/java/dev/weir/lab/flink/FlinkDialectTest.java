package dev.weir.lab.flink;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.StringJoiner;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;

/** Shows that the values to which Weir's expressions are held are those that Flink gives. */
class FlinkDialectTest {

  private static final Path VALUES =
      Path.of("../../query/src/test/resources/dev/weir/query/expression/flink-values.csv");

  @Test
  void flinkGivesTheRecordedValues() throws Exception {
    List<String[]> cases =
        Files.readAllLines(VALUES).stream()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(" ; ", -1))
            .toList();
    // The operands come from a stream, so that the planner cannot fold them.
    Row operands = new Row(cases.size());
    TypeInformation<?>[] types = new TypeInformation<?>[cases.size()];
    StringJoiner select = new StringJoiner(", ", "SELECT ", " FROM operands");
    for (int i = 0; i < cases.size(); i++) {
      Object operand = operand(cases.get(i)[1], cases.get(i)[2]);
      boolean isTime = operand instanceof LocalDateTime;
      operands.setField(i, operand);
      types[i] = isTime ? Types.LOCAL_DATE_TIME : TypeInformation.of(operand.getClass());
      select.add(
          cases.get(i)[0].replaceAll(
              "\\bx\\b", isTime ? "CAST(f" + i + " AS TIMESTAMP(3))" : "f" + i));
    }
    StreamExecutionEnvironment streams = StreamExecutionEnvironment.createLocalEnvironment(1);
    StreamTableEnvironment tables = StreamTableEnvironment.create(streams);
    tables.createTemporaryView("operands", streams.fromData(List.of(operands), Types.ROW(types)));

    List<Row> rows = tables.toDataStream(tables.sqlQuery(select.toString())).executeAndCollect(1);

    for (int i = 0; i < cases.size(); i++) {
      assertThat(String.valueOf(rows.get(0).getField(i)))
          .as(String.join(" ; ", cases.get(i)))
          .isEqualTo(cases.get(i)[3].replace("~~", ""));
    }
  }

  private static Object operand(String type, String text) {
    return switch (type) {
      case "text" -> text;
      case "integer" -> Long.valueOf(text);
      default -> LocalDateTime.ofInstant(Instant.parse(text), ZoneOffset.UTC);
    };
  }
}
