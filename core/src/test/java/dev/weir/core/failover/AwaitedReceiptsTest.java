package dev.weir.core.failover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AwaitedReceiptsTest {

  private static final long RESULT = 7;
  private static final long DUE_MS = 2000;

  private final AwaitedReceipts receipts = new AwaitedReceipts();

  @BeforeEach
  void awaitAResult() {
    receipts.await(RESULT, DUE_MS);
  }

  private void receipt(long stampMs, long readableBefore) {
    receipts.logReached(stampMs);
    receipts.wereReadableBefore(readableBefore);
  }

  @Test
  void aResultWithAReceiptByItsDeadlineIsOnTimeForGood() {
    receipt(DUE_MS, RESULT + 1);
    receipts.logReached(10 * DUE_MS);

    assertThat(receipts.isUndecided(RESULT)).isFalse();
    assertThat(receipts.isLate(RESULT)).isFalse();
  }

  @Test
  void aResultWhoseCommitStallsPastTheDeadlineIsLateWhateverItsMarkersStamp() {
    receipts.logReached(300);
    assertThat(receipts.isUndecided(RESULT)).isTrue();

    receipt(3300, RESULT + 2);

    assertThat(receipts.isLate(RESULT)).isTrue();
  }

  /** A limit: the log is the same as if the commit had stalled until just before the receipt. */
  @Test
  void aResultThatWasReadableInTimeIsMarkedIfItsReceiptIsLate() {
    receipts.logReached(300);
    receipt(DUE_MS + 100, RESULT + 2);

    assertThat(receipts.isLate(RESULT)).isTrue();
  }

  @Test
  void aReceiptThatStopsShortOfAResultSaysNothingOfIt() {
    receipt(300, RESULT);

    assertThat(receipts.isUndecided(RESULT)).isTrue();
  }

  @Test
  void aClockThatStepsBackDoesNotUndoLateness() {
    receipts.logReached(DUE_MS + 1);
    receipt(DUE_MS - 1000, RESULT + 1);

    assertThat(receipts.isLate(RESULT)).isTrue();
  }

  @Test
  void eachResultGoesByItsOwnDeadline() {
    receipts.await(RESULT + 1, 2 * DUE_MS);
    receipt(DUE_MS + 1, RESULT + 3);

    assertThat(receipts.isLate(RESULT)).isTrue();
    assertThat(receipts.isLate(RESULT + 1)).isFalse();
  }
}
