package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapBudgetTest {

  private static final long MIB = 1 << 20;

  /** What the JVM reports of the launcher's 2,560 MiB. */
  private static final long DEFAULT_MIB = 2547;

  private static final String PLAIN = "TUMBLE(INTERVAL '10' SECOND)";
  private static final String COMPOSED = "HOP(INTERVAL '10' SECOND, INTERVAL '1' MINUTE)";

  @ParameterizedTest
  @CsvSource({"128,false", "1011,false", "2547,false", "2000,true", "2547,true", "16000,true"})
  void aNodeWithEveryRoleCanHoldAllItsSharesAtOnce(long heapMib, boolean composes) {
    HeapBudget budget = ofEveryRole(heapMib, OptionalLong.empty());

    assertThat(budget.totalBytes(job(composes ? COMPOSED : PLAIN, "all")))
        .isLessThanOrEqualTo(budget.usableBytes());
  }

  @Test
  void byDefaultEachUseHasItsWholeShareOfAGibibyte() {
    HeapBudget budget = ofEveryRole(DEFAULT_MIB, OptionalLong.empty());

    assertThat(budget.gatewayHistoryBytes()).isEqualTo(256 * MIB);
    assertThat(budget.bytes(HeapShare.MERGERS, job(PLAIN, "all"))).isEqualTo(1024 * MIB / 3);
    assertThat(budget.bytes(HeapShare.MERGERS, job(COMPOSED, "all"))).isGreaterThan(320 * MIB);
  }

  @Test
  void whatANodeOrAJobHasNoUseForGoesToTheRest() {
    HeapBudget all = ofEveryRole(1011, OptionalLong.empty());
    HeapBudget noGateway = new HeapBudget(1011 * MIB, true, true, false, OptionalLong.empty());

    assertThat(all.bytes(HeapShare.MERGERS, job(PLAIN, "all")))
        .isLessThan(all.bytes(HeapShare.MERGERS, job(PLAIN, "off")))
        .isLessThan(noGateway.bytes(HeapShare.MERGERS, job(PLAIN, "all")));
  }

  @Test
  void aHistoryThatTheOperatorChoseIsCounted() {
    HeapBudget budget = ofEveryRole(DEFAULT_MIB, OptionalLong.of(900 * MIB));

    assertThat(budget.totalBytes(job(PLAIN, "all"))).isBetween(2000 * MIB, budget.usableBytes());
  }

  @ParameterizedTest
  @CsvSource({"all,true", "all,false", "off,true", "off,false"})
  void soCanEveryMergerThatMayStartAComposedJob(String recounts, boolean serves) {
    Job job = job(COMPOSED, recounts);
    for (long heap = HeapBudget.leastOfMerger(job, serves); heap < 8000 * MIB; heap += 7 * MIB) {
      var budget = new HeapBudget(heap, true, true, serves, OptionalLong.empty());

      assertThat(budget.totalBytes(job)).isLessThanOrEqualTo(budget.usableBytes());
    }
  }

  @Test
  void aComposedJobNeedsOverAGibibyteAndFitsTheContainersThatAreShipped() {
    assertThat(HeapBudget.leastOfMerger(job(COMPOSED, "all"), false))
        .isBetween(1300 * MIB, 1400 * MIB);
    assertThat(HeapBudget.leastOfMerger(job(COMPOSED, "all"), true))
        .isBetween(1900 * MIB, 2000 * MIB);
  }

  @ParameterizedTest
  @CsvSource({"400,false", "512,false", "1011,false", "8000,false", "1011,true", "4096,true"})
  void thePeaksOfWindowsAndOfARecountFitBesideTheOtherUses(long heapMib, boolean hasEveryRole) {
    var budget =
        new HeapBudget(heapMib * MIB, hasEveryRole, true, hasEveryRole, OptionalLong.empty());
    Job job = job(PLAIN, "all");
    long others =
        budget.totalBytes(job)
            - budget.bytes(HeapShare.MERGERS, job)
            - budget.bytes(HeapShare.RECOUNT, job);

    HeapBudget.Merging heap = budget.merging(job, 3);

    assertThat(others + 3 * (heap.sumsBytes() + heap.recountBytes()) + heap.partialsBytes())
        .isLessThanOrEqualTo(budget.usableBytes() + 16);
    assertThat(heap.partialsBytes()).isGreaterThan(budget.bytes(HeapShare.MERGERS, job) / 5);
  }

  @ParameterizedTest
  @CsvSource({"200,33", "512,85", "2547,512"})
  void aMergerGivesPartialsItsFreeHeapOnlyIfThereIsPlenty(long heapMib, long partialsMib) {
    var budget = new HeapBudget(heapMib * MIB, false, true, false, OptionalLong.empty());

    assertThat((double) budget.merging(job(PLAIN, "off"), 1).partialsBytes() / MIB)
        .isBetween(partialsMib - 1.0, partialsMib + 1.0);
  }

  @ParameterizedTest
  @CsvSource({"200,1,67", "200,3,67", "256,1,112", "400,3,256"})
  void aSmallMergerLeavesRoomForItsOwnObjects(long heapMib, int peakOverRoom, long mostMib) {
    var budget = new HeapBudget(heapMib * MIB, false, true, false, OptionalLong.empty());

    HeapBudget.Merging heap = budget.merging(job(PLAIN, "all"), peakOverRoom);

    assertThat(peakOverRoom * (heap.sumsBytes() + heap.recountBytes()) + heap.partialsBytes())
        .isBetween((mostMib - 1) * MIB, mostMib * MIB + 16);
  }

  @Test
  void byDefaultThosePeaksCostNoRoom() {
    HeapBudget budget = ofEveryRole(DEFAULT_MIB, OptionalLong.empty());

    assertThat(budget.merging(job(PLAIN, "all"), 3))
        .isEqualTo(new HeapBudget.Merging(1024 * MIB / 6, 1024 * MIB / 6, 1024 * MIB / 6));
  }

  private static HeapBudget ofEveryRole(long heapMib, OptionalLong historyBytes) {
    return new HeapBudget(heapMib * MIB, true, true, true, historyBytes);
  }

  private static Job job(String windows, String recounts) {
    return JobFile.parse(
        """
        topic: t
        recounts: '%s'
        fields:
          n: {type: integer, min: 0, max: 9}
        queries:
          q:
            sql: SELECT SUM(n) AS total FROM t GROUP BY %s
        """
            .formatted(recounts, windows));
  }
}
