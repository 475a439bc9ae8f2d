package dev.weir.tools.verify.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.kafka.JsonRecords;
import dev.weir.tools.verify.truth.RecordedCuts;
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

  private AuditReport audit(boolean endIsByTimestamps) {
    long endMs = run.first().windowEndMs;
    RecordedCuts cuts = new RecordedCuts();
    cuts.add(cut(0, false));
    cuts.add(cut(endMs, endIsByTimestamps));
    LateCutFlagAudit marks = new LateCutFlagAudit(true);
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
