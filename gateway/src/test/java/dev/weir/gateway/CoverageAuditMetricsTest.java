package dev.weir.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.store.ResultStore;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoverageAuditMetricsTest {

  @Test
  void aChangeOfTheJobRemovesOnlyTheGaugesOfQueriesThatAreGone() {
    Log log = new Log(1);
    ResultStore store = log.store(Long.MAX_VALUE);
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    List<Meter> removed = new ArrayList<>();
    meters.config().onMeterRemoved(removed::add);
    CoverageAuditMetrics metrics = new CoverageAuditMetrics(store, meters);
    metrics.followJob();

    log.change(store, 1, job -> job.replace("pacing_by_device", "devices"));
    store.add(log.window(0, 0).commit());
    store.add(log.window(1, 0).commit());
    metrics.followJob();

    assertThat(removed)
        .map(meter -> meter.getId().getTag("query"))
        .containsOnly("pacing_by_device");
    assertThat(meters.find("weir.audit.held").tag("query", "devices").gauges()).isNotEmpty();
  }
}
