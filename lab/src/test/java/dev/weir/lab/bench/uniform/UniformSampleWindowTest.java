package dev.weir.lab.bench.uniform;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class UniformSampleWindowTest {

  @Test
  void boundsHoldAboutAsOftenAsTheySayWhenTheKeepProbabilityMoves() {
    SplittableRandom random = new SplittableRandom(1);
    int covered = 0;
    for (int trial = 0; trial < 1000; trial++) {
      UniformSampleWindow window = new UniformSampleWindow(0);
      long truth = 0;
      for (int i = 0; i < 2000; i++) {
        long cost = random.nextInt(1000);
        double keepProbability = i < 1000 ? 0.5 : 0.1;
        boolean kept = random.nextDouble() < keepProbability;
        truth += cost;
        window.count(kept, keepProbability);
        if (kept) {
          window.add("c", "r", false, cost, keepProbability);
        }
      }
      JsonNode spend = window.results(false).get(0).at("/measures/spend");
      covered +=
          spend.get("low").asDouble() <= truth && truth <= spend.get("high").asDouble() ? 1 : 0;
    }
    assertThat(covered).isBetween(925, 975);
  }

  @Test
  void aSampleWithNoClickDoesNotClaimThatThereWereNone() {
    UniformSampleWindow window = new UniformSampleWindow(0);
    window.count(true, 0.5);
    window.add("c", "r", false, 7, 0.5);
    assertThat(window.results(false).get(0).at("/measures/clicks/high").asDouble()).isPositive();
  }
}
