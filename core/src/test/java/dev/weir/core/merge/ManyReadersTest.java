package dev.weir.core.merge;

import static dev.weir.core.Toy.window;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.core.sample.Partial;
import org.junit.jupiter.api.Test;

/** Every reader meets most groups, so that partials are many times as large as their sums. */
class ManyReadersTest {
  private static final int READERS = 40;
  private static final int ROOM = 1 << 16;

  @Test
  void windowsThatShareTheirMemoryAddUpAsEachWouldAlone() {
    var traffic =
        new AdTraffic(AdTraffic.Keys.SPREAD, AdTraffic.Shape.STEADY, 60_000, READERS, 2_400_000, 1);
    var job = new AdJob(traffic, READERS, Job.Bounds.LEARNED);
    var settings = new Merger.Settings(0, false, ROOM, Integer.MAX_VALUE);
    var merger =
        new Merger(job.compiled, settings, PublicationLedger.startingAt(window(0)), READERS, 0);
    long offset = 0;
    for (int nth = 0; nth < 3; nth++) {
      double keep = nth == 0 ? 1 : 0.8;
      job.read((reader, step) -> reader % 2 == 0 ? 1 : keep);
      for (Partial partial : job.partials) {
        merger.accept(Partial.parse(partial.toBytes()).orElseThrow(), offset++, window(nth + 1));
      }
      assertThat(merger.bytesHeld()).isGreaterThan(PartialSlabs.WORTHWHILE_BYTES + (1 << 20));

      Merger.Draft first = merger.draft(window(nth));
      MergeDecision decision = first.decision();
      var alone =
          new WindowSums(job.compiled, job.partials, decision.used(), decision.past(), ROOM);
      Result wanted =
          ResultBuilder.result(job.compiled, window(nth), 0, alone, decision.priorEvidence());
      assertThat(first.result().answers().equals(wanted.answers())).isTrue();

      // A second draft adds up all that the merger has held.
      merger.inputWasReplaced(nth, READERS);
      Merger.Draft second = merger.draft(window(nth));
      assertThat(second.sums()).isNotSameAs(first.sums());
      assertThat(second.result().answers().equals(wanted.answers())).isTrue();
      merger.settle(merger.ledgerWith(window(nth)), window(nth + 1));
      job.publish();
    }
  }
}
