package dev.weir.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result;
import dev.weir.core.signed.SignedSumAnswer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SignedSumsTest {

  private static final Job JOB =
      JobFile.parse(
          """
          topic: t
          fields: {gain: {type: decimal, scale: 2}}
          queries: {q: {sql: "SELECT SUM(gain) AS net FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)"}}
          """);
  private static final Query SPLIT = new CompiledJob(JOB).outputs().get(0).query();

  @Test
  void exactPartsAreSubtractedBeforeTheyAreScaled() {
    assertThat(net(join(Bound.exact(10), Bound.exact(30)))).isEqualTo(Bound.exact(-0.2));
  }

  @Test
  void eachPartMayMissHalfAsOftenAsTheirDifference() {
    assertThat(SPLIT.confidence()).isEqualTo(0.975);
    assertThat(join(Bound.exact(1), Bound.exact(1)).answer().query().confidence()).isEqualTo(0.95);
  }

  @Test
  void partsOnTargetThatNearlyCancelAreFlagged() {
    SignedSumAnswer joined = join(new Bound(1000, 995, 1005), new Bound(990, 985, 995));

    assertThat(net(joined)).isEqualTo(new Bound(0.1, 0, 0.2));
    assertThat(joined.answer().rows().get(0).reasons()).containsExactly(Result.Reason.ACCURACY);
    assertThat(joined.answer().reasons()).containsExactly(Result.Reason.ACCURACY);
  }

  @Test
  void whatIsUnseenMayLieOnEitherSide() {
    Bound open = new Bound(100, 100, Double.POSITIVE_INFINITY);
    SignedSumAnswer joined = join(open, open);

    assertThat(net(joined)).isEqualTo(new Bound(0, Bound.NO_LOW, Double.POSITIVE_INFINITY));
    assertThat(joined.leastUnlisted()).containsEntry("net", -7.0);
    assertThat(joined.answer().unlisted().get("net").together()).isEqualTo(3);
  }

  private static SignedSumAnswer join(Bound positive, Bound negative) {
    var row =
        new Result.Row(List.of(), List.of(positive, negative), Result.Basis.SAMPLED, Set.of());
    var unlisted =
        Map.of(
            SPLIT.measures().get(0).name(), new Result.Unlisted(300, 300),
            SPLIT.measures().get(1).name(), new Result.Unlisted(700, 700));
    return SignedSumAnswer.of(JOB, new Result.Answer(SPLIT, List.of(row), unlisted, Set.of()));
  }

  private static Bound net(SignedSumAnswer joined) {
    return joined.answer().rows().get(0).measures().get(0);
  }
}
