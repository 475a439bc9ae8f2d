package dev.weir.core.loss;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecordedGapsTest {
  private static RecordedGaps inDoubt(long fromMs, long toMs) {
    var gaps = new RecordedGaps();
    gaps.take(new InputDoubt.Entry(new InputDoubt(fromMs, toMs), false).toBytes());
    return gaps;
  }

  @Test
  void twoOperatorsWhoAcceptPartsOfADoubtAtOnceUndoNothing() {
    RecordedGaps log = inDoubt(100, 199);

    Stream.concat(
            inDoubt(100, 199).accepting(0, 120).stream(),
            inDoubt(100, 199).accepting(150, 160).stream())
        .forEach(part -> log.take(part.toBytes()));

    assertThat(log.gaps().doubts())
        .containsExactly(new InputDoubt(120, 149), new InputDoubt(160, 199));
    assertThat(log.accepting(150, 160)).isEmpty();
  }

  @Test
  void aLaterDoubtAboutAcceptedTimeStillCounts() {
    RecordedGaps log = inDoubt(100, 199);
    log.accepting(0, 150).forEach(part -> log.take(part.toBytes()));

    log.take(new InputDoubt.Entry(new InputDoubt(0, 300), false).toBytes());

    assertThat(log.gaps().doubts()).contains(new InputDoubt(0, 300));
  }
}
