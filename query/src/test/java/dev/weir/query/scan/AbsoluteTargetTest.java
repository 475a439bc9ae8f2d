package dev.weir.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.core.signed.SignedSumAnswer;
import dev.weir.query.JobFile;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Gains and losses of about 500,000 each that nearly cancel. */
class AbsoluteTargetTest {

  private static final String JOB =
      """
      topic: t
      fields: {gain: {type: decimal, scale: 2, min: -100, max: 100}}
      queries:
        only:
          target: 10%%
          %s
          sql: SELECT %s AS net FROM t GROUP BY TUMBLE(INTERVAL '10' SECOND)
      """;

  @Test
  void aSampledSumNearZeroMissesAnyRelativeTarget() {
    assertThat(plannedRow("").reasons()).containsExactly(Result.Reason.ACCURACY);
  }

  @Test
  void withAnAbsoluteTargetItIsSampledForThatAndNotFlagged() {
    Result.Row row = plannedRow("absolute_targets: {net: 4000}");
    Bound net = row.measures().get(0);

    assertThat(net.isWithin(0.1)).as("%s", net).isFalse();
    assertThat(net.arm()).isLessThan(4000).isLessThan(plannedRow("").measures().get(0).arm() / 2);
    assertThat(row.reasons()).isEmpty();
  }

  @Test
  void arithmeticOnAggregatesTakesOneToo() {
    Job job = JobFile.parse(JOB.formatted("absolute_targets: {net: 0.5}", "SUM(gain) - COUNT(*)"));

    assertThat(job.queries().get(0).composition().orElseThrow().columns())
        .extracting(ComposedQuery.Column::absoluteTarget)
        .containsExactly(0.5);
  }

  @Test
  void aTargetForNoMeasureOrOfNoSizeIsRefused() {
    assertThatThrownBy(() -> plannedRow("absolute_targets: {nett: 1}"))
        .hasMessageContaining("Did you mean 'net'?");
    assertThatThrownBy(() -> plannedRow("absolute_targets: {net: 1%}"))
        .hasMessageContaining("a number above 0");
  }

  /** The row of a window that was sampled by the plan from the one before. */
  private static Result.Row plannedRow(String setting) {
    Job job = JobFile.parse(JOB.formatted(setting, "SUM(gain)"));
    Random random = new Random(1);
    List<Text> events =
        Stream.generate(() -> 1 + random.nextInt(100))
            .limit(10_000)
            .flatMap(gain -> Stream.of(gain, -gain))
            .map(gain -> new Text("{'gain':" + gain + "}"))
            .toList();
    Pipeline pipeline = new Pipeline(new CompiledJob(job), random);
    pipeline.window(events, () -> Budget.ON_TARGET);
    Result shard = pipeline.window(events, () -> Budget.ON_TARGET).get(0);
    assertThat(shard.eventsDecoded()).isLessThan(shard.events());
    return SignedSumAnswer.of(job, shard.answers().get(0)).answer().rows().get(0);
  }
}
