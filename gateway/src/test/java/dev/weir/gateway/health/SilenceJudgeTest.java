package dev.weir.gateway.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SilenceJudgeTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long WINDOW_MS = 10_000;

  private final NavigableSet<Long> events = new TreeSet<>();

  /** With those that hold no event. */
  private final NavigableSet<Long> records = new TreeSet<>();

  private long recordedToMs = Long.MAX_VALUE;
  private int lookups;
  private long deletedToMs;
  private long heldSinceMs;
  private boolean isStamped;
  private boolean fails;
  private String window = "INTERVAL '10' SECOND";
  private String otherQuery = "";

  private Job job(String setting) {
    return JobFile.parse(
        """
        sources:
          us: {topic: wins, fields: {c: {type: text}}}
          eu: {topic: eu.wins, fields: {c: {type: text}, t: {type: timestamp}}%s}
        queries:
          q: {sql: "SELECT COUNT(*) FROM eu GROUP BY TUMBLE(%s)"}
          %s
        """
            .formatted(setting.isEmpty() ? "" : ", max_silence: " + setting, window, otherQuery));
  }

  private SilenceJudge judge(String setting) {
    return new SilenceJudge(
        job(setting), 1, START_MS, isStamped, viewer -> viewer.accept(new Log()));
  }

  /** One partition, in which each record's offset is its time. */
  private final class Log implements SourceActivity {
    @Override
    public Map<Integer, Long> ends() {
      return Map.of(0, records.isEmpty() ? 0 : records.last() + 1);
    }

    @Override
    public Optional<Map<Integer, Long>> offsetsAt(long boundaryMs) {
      lookups++;
      if (fails) {
        throw new IllegalStateException("no answer");
      }
      return Optional.of(Map.of(0, Math.min(ends().get(0), Math.max(boundaryMs, deletedToMs))))
          .filter(any -> boundaryMs <= recordedToMs);
    }

    @Override
    public boolean hasEventsBetween(Map<Integer, Long> from, Map<Integer, Long> to) {
      return !events.subSet(from.get(0), to.get(0)).isEmpty();
    }

    @Override
    public boolean hasExpiredSince(long boundaryMs) {
      return deletedToMs > 0;
    }
  }

  /** Each comes 4 s into its window. */
  private long sendIn(long... windows) {
    LongStream.of(windows).forEach(nth -> events.add(START_MS + nth * WINDOW_MS + 4000));
    records.addAll(events);
    return events.last();
  }

  private Optional<Long> silentSince(SilenceJudge judge, long probedMs, long nowMs) {
    return verdictOf(judge, probedMs, nowMs)
        .filter(SilentSource::isSure)
        .map(SilentSource::sinceMs);
  }

  private Optional<SilentSource> verdictOf(SilenceJudge judge, long probedMs, long nowMs) {
    judge.step(new KafkaHealthReport.Input(1, probedMs, 0, 1, List.of(), heldSinceMs, ""), nowMs);
    return judge.verdict();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDefaultCountsTheWindowsOfTheSourcesOwnQueriesAndNotPanes(boolean isInEventTime) {
    if (isInEventTime) {
      window = "t, " + window; // With the usual lateness, its panes are of 5 s.
    } else {
      otherQuery = "r: {sql: \"SELECT COUNT(*) FROM us GROUP BY TUMBLE(INTERVAL '2' SECOND)\"}";
    }
    SilenceJudge judge = judge("");
    long lastMs = sendIn(0, 1, 2, 3, 4, 5);

    assertThat(silentSince(judge, lastMs, lastMs + 29_999)).isEmpty();
    assertThat(silentSince(judge, lastMs, lastMs + 30_000)).contains(lastMs);
  }

  @Test
  void aSteadySourceIsSilentFromThreeWindowsAfterItsLastEventUntilItsNext() {
    SilenceJudge judge = judge("");
    long lastMs = 0;
    for (int nth = 0; nth < 6; nth++) {
      lastMs = sendIn(nth);
      assertThat(silentSince(judge, lastMs, lastMs + 100)).isEmpty();
    }

    assertThat(silentSince(judge, lastMs, lastMs + 29_999)).isEmpty();
    assertThat(silentSince(judge, lastMs, lastMs + 30_000)).contains(lastMs);
    assertThat(judge.verdict().orElseThrow().name()).isEqualTo("eu");
    assertThat(silentSince(judge, lastMs, lastMs + 86_400_000)).contains(lastMs);
    lastMs = sendIn(9000);
    assertThat(silentSince(judge, lastMs, lastMs)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void oneThatNeverHadEventsInSixWindowsInARowIsNot(int missed) {
    long lastMs = sendIn(LongStream.range(0, 60).filter(nth -> nth % 6 != missed).toArray());

    assertThat(silentSince(judge(""), lastMs, lastMs + 600_000)).isEmpty();
  }

  /** The probe has no time yet, or a stamp from a clock that is far behind or ahead. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2 * START_MS})
  void aJudgeThatStartsDaysIntoASilenceFindsItWhateverTheStampsSay(long probedMs) {
    long lastMs = sendIn(10, 11, 12, 13, 14, 15);

    assertThat(silentSince(judge(""), probedMs, lastMs + 3 * 86_400_000))
        .contains(START_MS + 16 * WINDOW_MS);
    assertThat(lookups).isLessThan(200);
  }

  @Test
  void onceItsEventsHaveExpiredAJudgeKeepsItsVerdictAndANewOneCallsItSilent() {
    long lastMs = sendIn(110, 111, 112, 113, 114, 115);
    SilenceJudge sawItSteady = judge("");
    assertThat(silentSince(sawItSteady, lastMs, lastMs + 600_000)).contains(lastMs);
    long nowMs = lastMs + 86_400_000;

    deletedToMs = nowMs;

    assertThat(silentSince(sawItSteady, 0, nowMs)).contains(lastMs);
    assertThat(silentSince(judge(""), -1, nowMs)).contains(nowMs - 30_000);
  }

  @Test
  void aRareSourceStaysRareOnceItsEventsHaveExpired() {
    long lastMs = sendIn(10);
    SilenceJudge judge = judge("");
    assertThat(silentSince(judge, lastMs, lastMs + 600_000)).isEmpty();

    deletedToMs = lastMs + 1;
    lastMs = sendIn(9000);

    assertThat(silentSince(judge, lastMs, lastMs)).isEmpty();
    assertThat(silentSince(judge, lastMs, lastMs + 600_000)).isEmpty();
  }

  @Test
  void aNewJudgeTakesWindowsThatWereDeletedToHaveBeenSteady() {
    long lastMs = sendIn(10, 11, 12, 13, 14, 15);
    deletedToMs = lastMs - 15_000;

    assertThat(silentSince(judge(""), lastMs, lastMs + 30_000)).contains(lastMs);
  }

  @Test
  void aSourceThatFaltersBeforeItDiesIsSilent() {
    long lastMs = sendIn(0, 1, 2, 3, 4, 5, 7, 8);

    assertThat(silentSince(judge(""), lastMs, lastMs + 30_000)).contains(lastMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 60})
  void aSourceThatWasSteadyStaysSoWhenTheJobsWindowsChange(int seconds) {
    Job before = job("");
    long lastMs = sendIn(0, 1, 2, 3, 4, 5);
    window = "INTERVAL '%d' SECOND".formatted(seconds);
    var after =
        new SilenceJudge(
            job(""), List.of(before), 1, START_MS, isStamped, viewer -> viewer.accept(new Log()));

    assertThat(silentSince(after, lastMs, lastMs + 600_000)).isPresent();
  }

  @Test
  void strayEventsLeaveASourceSteadyForOldAndNewJudgesAlikeUntilThereHaveBeenMany() {
    SilenceJudge old = judge("");
    sendIn(0, 1, 2, 3, 4, 5);
    for (int stray = 1; stray < 30; stray++) {
      long lastMs = sendIn(100L * stray);
      assertThat(silentSince(old, lastMs, lastMs + 100)).isEmpty();

      assertThat(silentSince(old, lastMs, lastMs + 30_000))
          .isEqualTo(stray <= 18 ? Optional.of(lastMs) : Optional.empty())
          .isEqualTo(silentSince(judge(""), lastMs, lastMs + 30_000));
    }
  }

  /** Such as aborted ones, each of whose transactions is open for a second. */
  @ParameterizedTest
  @CsvSource({"'', 10, 30000", "10s, 10, 10000", "10s, 3600, 10000"})
  void recordsWithoutEventsEndNoSilence(String setting, int windowS, long limitMs) {
    isStamped = true;
    window = "INTERVAL '%d' SECOND(4)".formatted(windowS);
    SilenceJudge old = judge(setting);
    long lastMs = sendIn(0, 1, 2, 3, 4, 5);
    for (long nowMs = lastMs; nowMs < lastMs + 100_000; nowMs += 500) {
      records.add(nowMs);
      heldSinceMs = nowMs - 1000;

      for (SilenceJudge judge : List.of(old, judge(setting))) {
        boolean isSilent = silentSince(judge, nowMs, nowMs).isPresent();
        if (nowMs < lastMs + limitMs || nowMs >= lastMs + limitMs + 2000) {
          assertThat(isSilent)
              .as("after %d ms", nowMs - lastMs)
              .isEqualTo(nowMs >= lastMs + limitMs);
        }
      }
    }
    heldSinceMs = 0;
    lastMs = sendIn(16);
    assertThat(silentSince(old, lastMs, lastMs + 100)).isEmpty();
  }

  @Test
  void aNewJudgeFindsASilenceAmongRecordsWithoutEventsThoughProducersStampThem() {
    window = "INTERVAL '1' HOUR";
    long nowMs = sendIn(0) + 100_000;
    records.add(nowMs);

    assertThat(verdictOf(judge("10s"), nowMs, nowMs)).isPresent();
  }

  /** The probe has the time of records without events, or of a clock that is ahead. */
  @ParameterizedTest
  @CsvSource({"'', 10, false", "10s, 10, true", "10s, 60, false", "25s, 10, false"})
  void aJudgeThatStartsAtAnyMomentHasAVerdictWheneverOneThatKeptRunningHas(
      String setting, int windowS, boolean brokersStamp) {
    isStamped = brokersStamp;
    window = "INTERVAL '%d' SECOND".formatted(windowS);
    SilenceJudge running = judge(setting);
    List<SilenceJudge> started = new ArrayList<>();
    int verdicts = 0;
    for (long nowMs = START_MS; nowMs < START_MS + 130_000; nowMs += 250) {
      records.add(nowMs);
      recordedToMs = nowMs - 500;
      if (nowMs < START_MS + 72_300) {
        events.add(nowMs);
      }
      started.add(judge(setting));
      boolean isSilent = verdictOf(running, nowMs, nowMs).isPresent();
      verdicts += isSilent ? 1 : 0;
      for (SilenceJudge judge : started) {
        boolean hasVerdict = verdictOf(judge, nowMs, nowMs).isPresent();
        // A judge that saw the last event dates it by its own looks, which are up to 5 s apart.
        if (isSilent && started.indexOf(judge) >= 72_300 / 250) {
          assertThat(hasVerdict).as("at %d", nowMs - START_MS).isTrue();
        }
      }
    }
    assertThat(verdicts).isPositive();
  }

  @Test
  void aSuspicionEndsWithTheFirstEventThatTheJudgeSees() {
    window = "INTERVAL '1' HOUR";
    SilenceJudge judge = judge("2m");
    long lastMs = sendIn(100);
    assertThat(verdictOf(judge, lastMs, lastMs + 9900))
        .hasValueSatisfying(its -> assertThat(its.isSure()).isFalse());

    lastMs = sendIn(101);

    assertThat(verdictOf(judge, lastMs, lastMs)).isEmpty();
  }

  @Test
  void aLongTransactionIsNoSilenceWhileItsProducerWrites() {
    SilenceJudge judge = judge("10s");
    long lastMs = sendIn(0);
    assertThat(silentSince(judge, lastMs, lastMs)).isEmpty();
    heldSinceMs = lastMs + 1000;
    long writtenMs = lastMs + 50_000;

    assertThat(silentSince(judge, writtenMs, writtenMs + 9999)).isEmpty();
    assertThat(silentSince(judge, writtenMs, writtenMs + 10_000)).contains(writtenMs);
  }

  @Test
  void aNewJobsSourceIsNotSilentForEventsThatExpiredBeforeIt() {
    sendIn(-100);
    deletedToMs = START_MS;
    SilenceJudge judge = judge("");

    assertThat(silentSince(judge, 0, START_MS + 1000)).isEmpty();
    assertThat(silentSince(judge, 0, START_MS + 600_000)).isEmpty();
  }

  @Test
  void aNewJudgeWhoseSearchFailsCallsItSilentUntilOneSucceeds() {
    long lastMs = sendIn(10);
    SilenceJudge judge = judge("");
    fails = true;

    assertThatThrownBy(() -> silentSince(judge, lastMs, lastMs + 600_000)).hasMessage("no answer");
    assertThat(judge.verdict()).isPresent();
    fails = false;
    assertThat(silentSince(judge, lastMs, lastMs + 601_000)).isEmpty();
  }

  @Test
  void aProbeThatIsStuckOrBoundariesThatAreNotRecordedMakeNoSilence() {
    long lastMs = sendIn(LongStream.range(0, 30).toArray());

    assertThat(silentSince(judge(""), events.first(), lastMs + 1000)).isEmpty();
    recordedToMs = START_MS + 10 * WINDOW_MS;
    assertThat(silentSince(judge(""), 0, lastMs + 1000)).isEmpty();
  }

  @Test
  void itsOwnLimitHoldsHoweverRareItsEventsWere() {
    assertThat(silentSince(judge("5s"), -1, START_MS + 5000)).contains(START_MS);
    long lastMs = sendIn(3);

    assertThat(silentSince(judge("2m"), lastMs, lastMs + 119_999)).isEmpty();
    assertThat(silentSince(judge("2m"), lastMs, lastMs + 120_000)).contains(lastMs);
    lastMs = sendIn(4, 5, 6, 7, 8, 9);
    assertThat(silentSince(judge("off"), lastMs, lastMs + 86_400_000)).isEmpty();
  }

  @Test
  void aLimitIsPartOfTheJobAndMustBeADuration() {
    assertThat(job("1m")).isEqualTo(job("60s")).isNotEqualTo(job("2m")).isNotEqualTo(job(""));
    assertThatThrownBy(() -> job("30")).hasMessageContainingAll("max_silence", "a duration");
  }
}
