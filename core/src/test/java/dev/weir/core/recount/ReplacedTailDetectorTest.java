package dev.weir.core.recount;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.recount.InputEnds.End;
import dev.weir.core.recount.TailChecksums.Tail;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One partition gets a batch of one record each second, for a hundred seconds. */
class ReplacedTailDetectorTest {
  private static final long START_MS = 1_000_000;

  private final List<Long> log = new ArrayList<>();
  private long nowMs = START_MS;
  private int epoch;
  private long logStart;
  private boolean answers = true;
  private TailChecksums saved = TailChecksums.NONE;
  private ReplacedTailDetector detector = detector();

  @BeforeEach
  void watchTheLogGrow() {
    for (int look = 0; look < 500; look++, nowMs += 200) {
      append(look % 5 == 0 ? 1 : 0);
      assertThat(look().loss()).isEmpty();
      saved = TailChecksums.parse(detector.renew(saved, ends()).toBytes()).orElseThrow();
    }
    nowMs += 20_000;
  }

  @Test
  void aTailThatWasReplacedInOneEpochIsALossFromNoLaterThanItsFirstRecord() {
    loseAllFrom(90);
    append(50);
    detector = detector();

    InputLoss loss = look().loss().orElseThrow();

    assertThat(loss.seenMs()).isBetween(START_MS + 70_000, START_MS + 90_000);
    assertThat(loss.toMs()).isEqualTo(nowMs);
    assertThat(look().loss()).as("it is found once").isEmpty();
  }

  @Test
  void aLogThatIsShorterOrJustAsLongIsALossToo() {
    loseAllFrom(99);
    assertThat(detector.look(saved, new InputEnds("id", ends())).loss()).isPresent();

    append(1);
    assertThat(look().loss()).isPresent();
  }

  @Test
  void aRestartThatLostNothingIsNoLossEvenIfTheTailHasExpired() {
    append(50);
    assertThat(look().loss()).isEmpty();

    nowMs += 20_000;
    logStart = 120;
    assertThat(look().loss()).isEmpty();
  }

  @Test
  void aLossAtAChangeOfLeaderIsLeftToTheEpochs() {
    loseAllFrom(90);
    epoch++;

    assertThat(look().loss()).isEmpty();
  }

  @Test
  void noTailIsReplacedBeforeItHasBeenCompared() {
    loseAllFrom(90);
    append(50);
    answers = false;
    assertThat(look().isComplete()).isFalse();

    answers = true;
    assertThat(detector.renew(saved, ends())).isEqualTo(saved);
    assertThat(look().loss()).isPresent();
  }

  @Test
  void comparingManyFarPartitionsComesToAnEndAndStillFindsALossInAny() {
    Map<Integer, Long> checksums = new HashMap<>();
    detector =
        new ReplacedTailDetector(
            (partition, offset) -> {
              nowMs += 80;
              return Optional.of(checksums.get(partition));
            },
            () -> nowMs);
    for (int partition = 0; partition < 50; partition++) {
      checksums.put(partition, 7L);
      saved = saved.with(partition, List.of(new Tail(epoch, 10, 7, nowMs)));
    }
    assertThat(lookAt(checksums.keySet()).isComplete()).as("the first look").isTrue();

    boolean isComplete = false;
    for (int look = 0; look < 20; look++) {
      long beganMs = nowMs;
      isComplete = lookAt(checksums.keySet()).isComplete();
      assertThat(nowMs - beganMs).as("the time for which no ends are saved").isLessThan(600);
    }
    assertThat(isComplete).isTrue();

    nowMs += 20_000;
    checksums.put(49, 8L);
    assertThat(lookAt(checksums.keySet()).loss()).isPresent();
  }

  private ReplacedTailDetector.Finding lookAt(Set<Integer> partitions) {
    nowMs += 280;
    Map<Integer, End> ends = new HashMap<>();
    partitions.forEach(partition -> ends.put(partition, new End(epoch, 10, nowMs)));
    return detector.look(saved, new InputEnds("id", ends));
  }

  @Test
  @ExpectedToFail(
      value = "Known issue: INPUT-2, a loss in one epoch of only what came after the last checksum",
      withExceptions = AssertionError.class)
  void aTailThatIsNewerThanAnyChecksumIsALossToo() {
    append(1);
    look();
    nowMs += 20_000;
    loseAllFrom(100);
    append(50);

    assertThat(look().loss()).isPresent();
  }

  private ReplacedTailDetector.Finding look() {
    var finding = detector.look(saved, new InputEnds("id", ends()));
    saved = finding.tails();
    return finding;
  }

  private Map<Integer, End> ends() {
    return Map.of(0, new End(epoch, log.size(), nowMs));
  }

  private void append(int batches) {
    for (int i = 0; i < batches; i++) {
      log.add(nowMs + i);
    }
  }

  private void loseAllFrom(int offset) {
    log.subList(offset, log.size()).clear();
  }

  private ReplacedTailDetector detector() {
    return new ReplacedTailDetector(
        (partition, offset) ->
            Optional.of(offset < logStart ? ReplacedTailDetector.NO_BATCH : log.get((int) offset))
                .filter(checksum -> answers),
        () -> nowMs);
  }
}
