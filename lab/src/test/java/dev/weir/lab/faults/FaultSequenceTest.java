package dev.weir.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.lab.faults.FaultSequence.Step;
import dev.weir.lab.faults.model.FaultKind;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultSequenceTest {

  private static final FaultSequence TRACK = FaultProfile.NODES.tracks().get(0);

  @Test
  void theSeedDecidesTheSchedule() {
    assertThat(TRACK.deal(new Random(1)))
        .isEqualTo(TRACK.deal(new Random(1)))
        .isNotEqualTo(TRACK.deal(new Random(2)));
  }

  @Test
  void faultsStrikeInEverySecondOfAWindowAndMostlyAroundItsClose() {
    Random random = new Random(1);
    List<Step> steps =
        Stream.generate(() -> TRACK.deal(random)).limit(100).flatMap(List::stream).toList();

    assertThat(steps.stream().map(step -> Math.floorDiv(step.phaseMs(), 1000)).distinct())
        .hasSize(10);
    assertThat(steps.stream().filter(step -> Math.abs(step.phaseMs()) < 1000))
        .hasSizeGreaterThan(steps.size() / 2);
  }

  @Test
  void everyFaultIsInSomeProfile() {
    assertThat(
            Stream.of(FaultProfile.values())
                .flatMap(profile -> profile.tracks().stream())
                .flatMap(track -> track.cards().stream())
                .map(FaultSequence.Card::fault))
        .contains(FaultKind.values());
  }
}
