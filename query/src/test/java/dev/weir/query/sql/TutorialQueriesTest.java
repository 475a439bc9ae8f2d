package dev.weir.query.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.SetupException;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * The queries that people learn other engines by are accepted, or refused for their true reason.
 */
class TutorialQueriesTest {

  private static final YAMLMapper YAML = new YAMLMapper();

  @TestFactory
  Stream<DynamicTest> eachIsAcceptedOrExplained() throws IOException {
    JsonNode corpus;
    try (InputStream in = getClass().getResourceAsStream("tutorial-queries.yaml")) {
      corpus = YAML.readTree(in);
    }
    return corpus
        .get("queries")
        .propertyStream()
        .map(
            query ->
                DynamicTest.dynamicTest(query.getKey(), () -> check(query.getValue(), corpus)));
  }

  private static void check(JsonNode query, JsonNode corpus) throws IOException {
    String sql = query.get("sql").asText();
    Map.Entry<String, JsonNode> topic =
        corpus
            .get("topics")
            .propertyStream()
            .filter(each -> sql.matches("(?s).*(FROM |TABLE |\\()" + each.getKey() + "\\b.*"))
            .findFirst()
            .orElseThrow();
    ObjectNode job = topic.getValue().deepCopy();
    job.put("topic", topic.getKey()).putObject("queries").putObject("q").put("sql", sql);
    String text = YAML.writeValueAsString(job);

    if (query.has("refused")) {
      assertThatThrownBy(() -> JobFile.parse(text))
          .isInstanceOf(SetupException.class)
          .hasMessageContaining(query.get("refused").asText());
    } else {
      assertThat(new CompiledJob(JobFile.parse(text)).outputs()).hasSize(1);
    }
  }
}
