package dev.weir.kafka;

import static dev.weir.kafka.log.KafkaInternalRules.transactionLogPartition;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TopicNamesTest {

  private static final TopicNames FIRST = new TopicNames("weir");

  @Test
  void onlyTheNamespaceOfALaterVersionResemblesOne() {
    assertThat(new TopicNames(FIRST.ofVersion(12).versionNamespace()).resemblesVersionOf())
        .contains("weir");
    assertThat(new TopicNames("weir.v1").resemblesVersionOf()).isEmpty();
    assertThat(new TopicNames("weir-v2").resemblesVersionOf()).isEmpty();
  }

  /** Composed windows go to shard 0's results, which are placed beside its mergers' coordinator. */
  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-20, a writer can be away from its coordinator",
      withExceptions = AssertionError.class)
  void theComposerHasTheTransactionCoordinatorOfTheShardThatItWritesTo() {
    assertThat(transactionLogPartition(FIRST.composerTransactionalId(false), 50))
        .isEqualTo(transactionLogPartition(FIRST.transactionalId(0), 50));
  }
}
