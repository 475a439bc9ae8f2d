package dev.weir.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.lab.bench.EveryGroupAnswer.Verdict;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** One group spent 900 in two impressions, and another 100 in one. */
class EveryGroupAnswerTest {

  private static final long[] TRUTH = {900, 2, 0, 100, 1, 0};

  private final EveryGroupAnswer answer = new EveryGroupAnswer(2).of(0);

  @Test
  void onlyGroupsWithinOnePercentCountTowardsTheTarget() throws IOException {
    row(0, 895, 905, 2);
    row(1, 101, 110, 1);

    Verdict verdict = judge(2, 3);

    assertThat(verdict.wrong()).isZero();
    assertThat(verdict.tightGroups()).isEqualTo(0.5);
    assertThat(verdict.tightSpend()).isEqualTo(0.9);
    assertThat(verdict.inexact()).isEqualTo(2);
    assertThat(verdict.held()).isEqualTo(1);
  }

  @Test
  void aFalseExactValueARepeatedRowAndAFalseCountAreEachWrong() throws IOException {
    row(0, 901, 901, 2);
    row(1, 100, 100, 1);
    row(1, 100, 100, 1);

    assertThat(judge(3, 4).wrong()).isEqualTo(3);
  }

  @Test
  void aGroupWithNoRowMustFitInWhatIsUnlisted() throws IOException {
    row(0, 900, 900, 2);

    assertThat(judge(1, 3).wrong()).isEqualTo(2);
  }

  private void row(int group, double low, double high, double impressions) {
    answer.list(group);
    answer.bound(group, 0, (low + high) / 2, low, high);
    answer.bound(group, 1, impressions, impressions, impressions);
  }

  private Verdict judge(int rows, int events) throws IOException {
    String window =
        """
        {"shards":1,"rows":%d,"events":%d,"events_missing":0,"late":false,
         "unlisted":{"spend":{"high":0},"impressions":{"high":0},"clicks":{"high":0}}}
        """
            .formatted(rows, events);
    assertThat(answer.close(new ObjectMapper().readTree(window), 0)).isTrue();
    return answer.judge(TRUTH, rank -> rank, false);
  }
}
