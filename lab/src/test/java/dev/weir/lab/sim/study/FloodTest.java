package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Scenario;
import dev.weir.tools.traffic.Traffic;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FloodTest {

  /** A twentieth of the spend is the flood's own, and no table has room for that. */
  @Test
  void aFloodOfPassingCampaignsLeavesTheLastingOnesTheirRows() {
    Job job = SimulatedJobs.pacing(95);
    BaseLoad load = new BaseLoad(40_000, 1, 10, 8);
    Traffic traffic =
        new Traffic(load, BurstSchedule.step(0, 10_000, 5), Set.of(Scenario.FLOOD), 1);
    WindowPopulation window = WindowPopulation.of(new PackedBatchGenerator(traffic), 0, job);

    Result result =
        new SamplingPipeline(job, load.partitions(), 1).run(window, ReadBudget.ON_TARGET).result();

    Query query = job.queries().get(0);
    double spend =
        window.truth().groups(query).values().stream().mapToDouble(t -> t.value(query, 0)).sum();
    double listed =
        result.answers().get(0).rows().stream()
            .mapToDouble(r -> r.measures().get(0).estimate())
            .sum();
    assertThat(listed / spend).isBetween(0.94, 0.96);
  }
}
