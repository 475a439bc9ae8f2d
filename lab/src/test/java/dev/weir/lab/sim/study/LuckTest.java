package dev.weir.lab.sim.study;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.lab.sim.model.PackedBatchGenerator;
import dev.weir.lab.sim.model.SimulatedJobs;
import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LuckTest {

  /** Desktops have a quarter of a group's rows, which is a few too few for the target. */
  @Test
  void aPartOfABreakdownThatMeetsItsTargetOnlyByLuckIsFlagged() {
    Job job = SimulatedJobs.breakdown(95, 30);
    BaseLoad load = new BaseLoad(40_000, 10, 0, 1);
    PackedBatchGenerator producers =
        new PackedBatchGenerator(new Traffic(load, BurstSchedule.NONE, Set.of(), 1));
    SamplingPipeline pipeline = new SamplingPipeline(job, load.partitions(), 1);
    List<Result.Row> onTarget = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      Result result =
          pipeline.run(WindowPopulation.of(producers, index, job), ReadBudget.EXACT).result();
      Result.Answer answer = result.answers().get(1);
      answer.rows().stream()
          .filter(row -> row.measures().stream().allMatch(b -> b.isWithin(answer.query().target())))
          .forEach(onTarget::add);
    }
    assertThat(onTarget)
        .filteredOn(row -> row.group().get(2).equals("desktop"))
        .filteredOn(row -> row.reasons().contains(Result.Reason.ACCURACY))
        .hasSizeGreaterThan(5);
    assertThat(onTarget)
        .filteredOn(row -> row.group().get(2).equals("phone"))
        .hasSize(5 * 10 * 8)
        .allMatch(row -> row.reasons().isEmpty());
  }
}
