package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import dev.weir.tools.generate.AckedRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class InputCensusTest {

  private static final Job PACING = JobFile.parse(JobFile.defaultText());
  private static final WindowRange SPAN = new WindowRange(0, 40_000);
  private static final byte[] KEY = "c|r|click".getBytes(UTF_8);
  private static final byte[] VALUE = "{".getBytes(UTF_8);

  @Test
  void aSpanSplitsIntoRunsOfWholeWindowsThatLeaveNoneOut() {
    assertThat(SPAN.split(3, 10_000))
        .containsExactly(
            new WindowRange(0, 10_000),
            new WindowRange(10_000, 20_000),
            new WindowRange(20_000, 40_000));
    assertThat(SPAN.split(99, 10_000)).hasSize(4);
    assertThat(SPAN.split(0, 10_000)).containsExactly(SPAN);
  }

  @Test
  void aRecordStaysInTheOpenWindowWhenTheClockStepsBack() {
    InputCensus census =
        feed(partition(0, List.of()), 0, 9_999, 10_000, 9_000, 35_000, 40_000).finish(5);

    assertThat(Arrays.stream(SPAN.windows(10_000)).map(start -> census.window(start).events()))
        .containsExactly(1L, 2L, 0L, 1L);
  }

  @Test
  void offsetsThatAreNotEventsMayBelongToEitherNeighbour() {
    InputCensus census = feed(feed(partition(0, List.of()), 0, 5_000), 4, 15_000, 25_000).finish(6);

    assertThat(Arrays.stream(SPAN.windows(10_000)).map(start -> census.window(start).mostOffsets()))
        .containsExactly(4L, 4L, 1L, 0L);
  }

  @Test
  void retentionSpoilsEveryWindowUpToThatOfTheFirstSurvivor() {
    PartitionCensusBuilder partition = partition(0, List.of(acked(0, 10)));
    partition.deletedBefore(7);
    InputCensus census = feed(partition, 7, 12_000, 25_000).finish(9);

    assertThat(census.intactFromMs()).isEqualTo(20_000);
    assertThat(census.acks()).isEqualTo(new AckOutcomeCounts(0, 0, 10));
  }

  @Test
  void anIdlePartitionSpoilsNoWindowAfterTheLastOfItsExpiredEvents() {
    PartitionCensusBuilder partition = partition(0, List.of(acked(0, 10)));
    partition.olderThan(10, 10_000);
    partition.deletedBefore(10);

    assertThat(partition.finish(10).intactFromMs()).isEqualTo(10_000);
  }

  @Test
  void butNoWindowIsJudgedIfNothingDatesThem() {
    PartitionCensusBuilder partition = partition(0, List.of());
    partition.deletedBefore(10);

    assertThat(partition.finish(10).intactFromMs()).isGreaterThanOrEqualTo(SPAN.toMs());
  }

  @Test
  void findsAcknowledgedEventsThatWereChangedOverwrittenOrCutOff() {
    PartitionCensusBuilder partition =
        partition(0, List.of(acked(0, 3), acked(1, 3), acked(3, 4), acked(4, 14)));
    feed(partition, 0, 1, 1, 1).accept(3, 1, KEY, "[".getBytes(UTF_8));

    assertThat(feed(partition, 4, 1).finish(5).acks())
        .isEqualTo(new AckOutcomeCounts(3, 2 + 1 + 10, 0));
  }

  @Test
  void findsTheSavedRangeAmongThoseThatALostTailLeftAtTheSameOffsets() {
    AckedRange lost = new AckedRange(0, 0, 3, 1234, 0, 0);
    PartitionCensusBuilder partition = partition(0, List.of(lost, acked(1, 4)));

    assertThat(feed(partition, 0, 1, 1, 1, 1).finish(4).acks())
        .isEqualTo(new AckOutcomeCounts(3, 3, 0));
  }

  @Test
  void aRecordStampedByItsProducerIsInTheWindowOfBothItsNeighbours() {
    PartitionCensusBuilder partition = feed(partition(0, List.of()), 0, 1_000);
    partition.acceptUnstamped(1, 0, KEY, VALUE);
    InputCensus census = feed(partition, 2, 2_000, 15_000).finish(4);

    assertThat(census.windows().values()).extracting(WindowTruth::events).containsExactly(3L, 1L);
    assertThat(census.windows().values()).noneMatch(WindowTruth::mayHoldUnplaced);
  }

  @Test
  void betweenNeighboursOfDifferentWindowsItIsCountedInNoneAndOwedAFlag() {
    PartitionCensusBuilder partition = feed(partition(0, List.of()), 0, 1_000);
    partition.acceptUnstamped(1, 0, KEY, VALUE);
    InputCensus census =
        JsonRecords.read(
            JsonRecords.write(feed(partition, 2, 25_000, 35_000).finish(4)), InputCensus.class);

    assertThat(census.windows().values())
        .extracting(WindowTruth::events)
        .containsExactly(1L, 0L, 1L, 1L);
    assertThat(census.windows().values())
        .extracting(WindowTruth::mayHoldUnplaced)
        .containsExactly(true, true, true, false);
    assertThat(census.window(0).admitByMs()).isEqualTo(20_000);
  }

  @Test
  void acknowledgementsPlaceEventsThatTheLogNoLongerHas() {
    NavigableMap<Long, WindowTruth> windows = new TreeMap<>();
    new AckedEventsByWindow(PACING, SPAN, windows)
        .addAll(
            List.of(
                new AckedRange(0, 0, 5, 0, 9_000, 9_001),
                new AckedRange(0, 5, 7, 0, 10_100, 10_101),
                new AckedRange(0, 7, 8, 0, 9_900, 10_200), // A new leader's clock is behind.
                new AckedRange(0, 0, 4, 0, 21_000, 21_001), // The topic was made again.
                new AckedRange(0, 4, 9, 0, AckedRange.NO_STAMP, 35_000)));

    assertThat(windows.values())
        .extracting(WindowTruth::acknowledged)
        .containsExactly(5L, 3L, 4L, 0L);
    assertThat(windows.get(30_000L).admitByMs()).isEqualTo(30_000);
  }

  @Test
  void partsSurviveAFileAndAddUp() {
    InputCensus first = feed(partition(0, List.of()), 0, 1, 2).finish(2);
    InputCensus second = feed(partition(1, List.of()), 0, 3).finish(1);

    InputCensus both = JsonRecords.read(JsonRecords.write(first), InputCensus.class).merge(second);

    Query query = PACING.queries().get(0);
    assertThat(both.partitions()).containsExactly(0, 1);
    assertThat(both.window(0).invalid(query)).isEqualTo(3);
    assertThat(values(both.window(0), query, "c", "r")).containsExactly(0, 0, 3, Double.NaN);
  }

  @Test
  void consecutiveSpansJoinAndAGapBetweenThemIsRefused() {
    InputCensus later = feed(span(10_000, 20_000, 2), 2, 10_000, 20_000).finish(4);
    InputCensus both = feed(span(0, 10_000, 0), 0, 1, 2, 10_000).finish(3).followedBy(later);

    assertThat(both.span()).isEqualTo(new WindowRange(0, 20_000));
    assertThat(both.intactFromMs()).isZero();
    assertThat(both.windows().values()).extracting(WindowTruth::events).containsExactly(2L, 1L);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> both.followedBy(span(30_000, 40_000, 4).finish(4)));
  }

  @Test
  void evaluatesFiltersAveragesAndScalesAsSqlDoes() throws IOException {
    Job cdn = JobFile.parse(Files.readString(Path.of("../examples/cdn.yaml")));
    WindowTruth truth = new WindowTruth();
    truth.add(cdn, request("hit", 200, 10L));
    truth.add(cdn, request("miss", 200, 3_000L));
    truth.add(cdn, request("miss", 299, 1_000L));
    truth.add(cdn, request("bypass", 200, null));
    truth.add(cdn, request("miss", 300, 9_000L));

    assertThat(values(truth, cdn.queries().get(0), "s", "p")).containsExactly(5, 2.5, 20);
    assertThat(values(truth, cdn.queries().get(1), "s")).containsExactly(2_000, 1, 2_980);
    byte[] saved = JsonRecords.write(truth.groups(cdn.queries().get(1)).get(List.of("s")));
    assertThat(JsonRecords.read(saved, ExactGroupTotals.class).value(cdn.queries().get(1), 2))
        .isEqualTo(2_980);
  }

  private static ParsedEvent request(String cache, long status, Long latencyMs) {
    return new ParsedEvent(Arrays.asList("s", "p", cache, status, 500_000L, latencyMs), true);
  }

  private static double[] values(WindowTruth truth, Query query, String... group) {
    double[] values = new double[query.measures().size()];
    Arrays.setAll(values, i -> truth.groups(query).get(List.of(group)).value(query, i));
    return values;
  }

  private static PartitionCensusBuilder partition(int number, List<AckedRange> acked) {
    return new PartitionCensusBuilder(PACING, number, SPAN, 0, acked);
  }

  private static PartitionCensusBuilder span(long fromMs, long toMs, long offset) {
    return new PartitionCensusBuilder(PACING, 0, new WindowRange(fromMs, toMs), offset, List.of());
  }

  private static PartitionCensusBuilder feed(
      PartitionCensusBuilder partition, long offset, long... stamps) {
    for (int i = 0; i < stamps.length; i++) {
      partition.accept(offset + i, stamps[i], KEY, VALUE);
    }
    return partition;
  }

  private static AckedRange acked(long start, long end) {
    long checksum = 0;
    for (long offset = start; offset < end; offset++) {
      checksum = AckedRange.fold(checksum, AckedRange.digest(KEY, VALUE));
    }
    return new AckedRange(0, start, end, checksum, 0, 0);
  }
}
