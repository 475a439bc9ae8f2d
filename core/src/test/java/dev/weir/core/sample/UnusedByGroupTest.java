package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bounded list of groups never understates what one of them had. */
class UnusedByGroupTest {
  @Test
  void eachGroupHadNoMoreThanItsListedEventsAndTheSlack() {
    Random random = new Random(1);
    Map<List<String>, Long> truth = new HashMap<>();
    UnusedByGroup all = UnusedByGroup.NONE;
    for (int window = 0; window < 20; window++) {
      var tally = new UnusedByGroup.Tally();
      for (int i = 0; i < 5000; i++) {
        List<String> group =
            List.of(
                i == 0 ? "x".repeat(600) : "g" + (int) (9000 * Math.pow(random.nextDouble(), 3)));
        tally.add(group, new Counts(1, 0, 0));
        truth.merge(group, 1L, Long::sum);
      }
      all = all.plus(tally.result().listingAtMost(32));
    }

    UnusedByGroup saved =
        WireReader.parse(all.write(new WireWriter()).seal(), UnusedByGroup::read).orElseThrow();

    assertThat(saved).isEqualTo(all);
    assertThat(saved.all()).isEqualTo(100_000);
    assertThat(saved.slack()).isLessThan(1000);
    truth.forEach(
        (group, events) ->
            assertThat(events - saved.listed().getOrDefault(group, Counts.NONE).all())
                .isBetween(0L, saved.slack()));
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: TOLERANCE-5, groups beyond the list are charged with others' events",
      withExceptions = AssertionError.class)
  void aGroupWithNoUnusedEventIsChargedWithNone() {
    var ofOthers = new UnusedByGroup.Tally();
    for (int group = 0; group < 200; group++) {
      ofOthers.add(List.of("g" + group), new UnusedByGroup.Counts(1, 0, 0));
    }

    assertThat(ofOthers.result().unlistedOfOne().all()).isZero();
  }
}
