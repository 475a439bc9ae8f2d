package dev.weir.tools.verify.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.kafka.JsonRecords;
import dev.weir.tools.verify.truth.RecordedCuts;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Set;
import java.util.TreeSet;

/** Checks that a window by arrival says so if an edge of it was not read near its boundary. */
public final class LateCutFlagAudit {
  private final Set<Long> unmarkedEdgesMs = new TreeSet<>();

  /** Takes a record of the results or recounts topic. */
  public void add(byte[] record) {
    if (record != null && new String(record, StandardCharsets.UTF_8).contains("\"window\"")) {
      JsonRecords.parse(record, JsonNode.class)
          .filter(json -> json.path("kind").asText().equals("window"))
          .filter(json -> !json.has("cut_by") && json.path("events_missing").isNumber())
          .ifPresent(
              json -> {
                unmarkedEdgesMs.add(json.path("window_start").asLong());
                unmarkedEdgesMs.add(json.path("window_end").asLong());
              });
    }
  }

  public AuditReport addTo(AuditReport report, RecordedCuts cuts) {
    BreachTally breaches = new BreachTally();
    unmarkedEdgesMs.stream()
        .filter(edgeMs -> edgeMs >= cuts.intactFromMs() && cuts.isApproximate(edgeMs))
        .forEach(
            ms -> breaches.add(ContractBreachKind.UNMARKED_CUT, "at " + Instant.ofEpochMilli(ms)));
    return report.with(report.bills(), breaches.violations());
  }
}
