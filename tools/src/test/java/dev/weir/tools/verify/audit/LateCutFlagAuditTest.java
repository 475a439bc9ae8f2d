package dev.weir.tools.verify.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Job;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import dev.weir.tools.verify.truth.RecordedCuts;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LateCutFlagAuditTest {

  /** The breach that these tests provoke. */
  static final ContractBreachKind BREACH = ContractBreachKind.UNMARKED_CUT;

  private int heldBack;
  private final Run run = new Run();
  private final ObjectNode window = run.first().closing();

  @Test
  void catchesAnUnmarkedWindowWhoseEndWasFoundByTimestamps() {
    assertThat(audit(true).violations())
        .extracting(AuditReport.Violation::breach)
        .containsExactly(BREACH);
  }

  @Test
  void passesSuchAWindowIfItSaysSo() {
    window.put("cut_by", "timestamps");

    assertThat(audit(true).violations()).isEmpty();
  }

  @Test
  void passesAnUnmarkedWindowWhoseEndWasReadAtItsBoundary() {
    assertThat(audit(false).violations()).isEmpty();
  }

  @Test
  void catchesAWindowThatStatesLessDoubtThanItsCutsRecord() {
    heldBack = 5;
    window.putObject("start_doubt").put("after", 5);
    window.putObject("end_doubt").put("after", 4);
    assertThat(audit(false).violations())
        .extracting(AuditReport.Violation::breach)
        .containsExactly(BREACH);

    window.putObject("end_doubt").put("after", 5);
    assertThat(audit(false).violations()).isEmpty();
  }

  @Test
  void holdsAQueryToTheCutsOfItsOwnSourcesAlone() {
    Job job =
        JobFile.parse(
            """
            sources:
              a: {topic: a, fields: {g: {type: text}}}
              b: {topic: b, fields: {g: {type: text}}}
            queries:
              of_a: {sql: "SELECT g, COUNT(*) AS n FROM a GROUP BY TUMBLE(INTERVAL '1' SECOND), g"}
              of_b: {sql: "SELECT g, COUNT(*) AS n FROM b GROUP BY TUMBLE(INTERVAL '1' SECOND), g"}
            """);
    window.put("query", "of_b");

    assertThat(LateCutFlagAudit.bySource(job))
        .map(marks -> audit(marks, true).violations().stream().anyMatch(v -> v.breach() == BREACH))
        .containsExactly(false, true);
  }

  private AuditReport audit(boolean endIsByTimestamps) {
    var marks = new LateCutFlagAudit(true, Set.of(window.get("query").asText()));
    return audit(marks, endIsByTimestamps);
  }

  private AuditReport audit(LateCutFlagAudit marks, boolean endIsByTimestamps) {
    long endMs = run.first().windowEndMs;
    RecordedCuts cuts = new RecordedCuts();
    cuts.add(cut(0, false));
    cuts.add(cut(endMs, endIsByTimestamps));
    marks.add(JsonRecords.write(window));
    return marks.addTo(run.audit(), cuts);
  }

  private byte[] cut(long boundaryMs, boolean byTimestamps) {
    return """
    {"version":1,"topic_id":"t","after":0,"boundary":%d,"taken_at":%d,"by_timestamps":%b,
     "partition_count":1,"partitions":[0],"offsets":[%d],"doubt":{"0":{"before":0,"after":%d}}}"""
        .formatted(boundaryMs, boundaryMs + 10, byTimestamps, boundaryMs, heldBack)
        .getBytes(UTF_8);
  }
}
