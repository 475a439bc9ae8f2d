package dev.weir.kafka.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.weir.core.fetch.InputLog.Fetched;
import dev.weir.core.fetch.InputLog.Outcome;
import dev.weir.core.fetch.InputLog.Place;
import dev.weir.core.fetch.InputLog.Question;
import dev.weir.core.fetch.InputLog.Want;
import dev.weir.kafka.InputPartitions;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.connect.StockClients;
import dev.weir.kafka.follow.BatchFollower;
import dev.weir.kafka.follow.BlockingBatchFetcher;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.log.BrokerClient;
import dev.weir.kafka.log.Fetcher;
import dev.weir.kafka.log.WindowStartLocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class SplitBrokerTest extends ThreeStubBrokers {
  @Test
  void aReaderTakesNoEndFromADeposedLeader() {
    var partition = new TopicPartition(TOPIC, 0);
    try (var reader = new TopicReader(kafka)) {
      assertThat(reader.end(partition)).isEqualTo(10);
      othersElectASuccessor();
      assertThat(reader.end(partition)).isEqualTo(12);
    }
  }

  @Test
  void aReaderDoesNotGoBackToTheStartOnADeposedLeadersWord() {
    othersElectASuccessor();
    brokers.get(1).fetchError = Errors.TOPIC_AUTHORIZATION_FAILED;
    try (var reader = new TopicReader(kafka)) {
      assertThatThrownBy(
              () ->
                  reader.readRange(
                      new TopicPartition(TOPIC, 0), 11, 12, RecordSink.of(record -> {})))
          .as("it asks the successor")
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void aReaderCountsAPartitionThatOneBrokerHasNotHeardOf() {
    try (var reader = new TopicReader(kafka)) {
      reader.end(new TopicPartition(TOPIC, 0));
      var grown = new Belief(Errors.NONE, 2, 0, 1, FIRST.inSync());
      brokers.subList(1, 3).forEach(broker -> broker.belief = grown);
      assertThat(reader.partitionsOf(TOPIC)).hasSize(2);
    }
  }

  @Test
  void aCutterAsksTheSuccessorOfALeaderThatIsFrozen() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(1);
      brokers.get(0).beforeDescribing = testEnded::join;
      othersElectASuccessor();
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(2);
      assertThat(
              answerOf(() -> leaders.ends(List.of(0), IsolationLevel.READ_COMMITTED).get(0))
                  .offset())
          .isEqualTo(12);
    }
  }

  @Test
  void aCutterLearnsToWaitForALeaderThatIsFarAway() {
    brokers.get(0).beforeListing =
        () -> new CompletableFuture<>().completeOnTimeout(0, 1500, TimeUnit.MILLISECONDS).join();
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(1);
      assertThat(
              Stream.generate(() -> leaders.starts(List.of(0)).get(0))
                  .limit(6)
                  .anyMatch(asked -> asked.handle((start, failure) -> failure == null).join()))
          .isTrue();
    }
  }

  @Test
  void aCutterThatReachesOnlyTheLeaderProvesNothing() {
    brokers.subList(1, 3).forEach(broker -> broker.beforeDescribing = testEnded::join);
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThatThrownBy(() -> KafkaFutures.await(leaders.prove(Duration.ofSeconds(1))))
          .isInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void aNewReaderCountsAPartitionThatItsFirstBrokerHasNotHeardOf() {
    var grown = new Belief(Errors.NONE, 2, 0, 1, FIRST.inSync());
    brokers.subList(1, 3).forEach(broker -> broker.belief = grown);
    try (var reader = new TopicReader(kafka)) {
      assertThat(reader.partitionsOf(TOPIC)).hasSize(2);
    }
  }

  @Test
  void noThreeOfSevenBrokersProveAnything() throws IOException {
    addBrokers(4);
    try (var quorum = new TopicLeadersProbe(kafka)) {
      assertThat(quorum.ask(TOPIC, LONG)).succeedsWithin(LONG);
      for (int first = 0; first < 7; first++) {
        for (int next = 0; next < 7; next++) {
          brokers.get((first + next) % 7).belief =
              next < 3 ? FIRST : Belief.refusing(Errors.LEADER_NOT_AVAILABLE);
        }
        assertThat(quorum.ask(TOPIC, Duration.ofMillis(300))).failsWithin(LONG);
      }
    }
  }

  @Test
  void halfOfTheBrokersAreEnoughOnlyIfTheControllerVouchesForOne() throws IOException {
    addBrokers(1);
    brokers.subList(2, 4).forEach(broker -> broker.beforeDescribing = testEnded::join);
    try (var quorum = new TopicLeadersProbe(kafka)) {
      assertThat(quorum.ask(TOPIC, Duration.ofSeconds(1))).failsWithin(LONG);

      brokers.forEach(broker -> broker.isCaughtUp = true);
      assertThat(quorum.ask(TOPIC, LONG).join().partitions()).isOne();
    }
  }

  @Test
  void aCutterNeverGoesBackToAnOlderEpoch() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      othersElectASuccessor();
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(2);
      brokers.forEach(broker -> broker.belief = FIRST);

      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(2);
      assertThat(leaders.ends(List.of(0), IsolationLevel.READ_COMMITTED).get(0)).failsWithin(LONG);
    }
  }

  @Test
  void aRecordThatIsFoundByTimeMayBeOfAnyEpoch() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(1);

      assertThat(answerOf(() -> leaders.firstFrom(List.of(0), 1).get(0)).leaderEpoch()).contains(0);
    }
  }

  @Test
  void aTopicThatIsCreatedAgainBeginsItsEpochsAgain() {
    try (var leaders = new LeaderOffsetsProbe(kafka, TOPIC)) {
      assertThat(leaders.prove(LONG).join().epochOf(0)).isEqualTo(1);
      for (Broker other : brokers.subList(1, 3)) {
        other.topicId = new Uuid(2, 2);
        other.belief = Belief.ledBy(1, 0, 1, 2);
        other.watermark = 3;
      }

      assertThat(leaders.prove(LONG).join().epochOf(0)).isZero();
      assertThat(
              answerOf(() -> leaders.ends(List.of(0), IsolationLevel.READ_COMMITTED).get(0))
                  .offset())
          .isEqualTo(3);
    }
  }

  /** A cutter's lookup gives up after a second, which a busy machine may need. */
  private static <T> T answerOf(Supplier<CompletableFuture<T>> lookup) {
    return await().atMost(LONG).ignoreExceptions().until(() -> lookup.get().join(), any -> true);
  }

  @Test
  void anOffsetThatADeposedLeaderLacksIsNotLost() {
    try (var client = new BrokerClient(kafka, TOPIC)) {
      assertThat(fetch(client, new Fetcher(client), 5).outcome()).isEqualTo(Outcome.OUT_OF_RANGE);
      othersElectASuccessor();
      brokers.get(1).fetchError = Errors.NONE;
      assertThat(fetch(client, new Fetcher(client), 12).outcome()).isEqualTo(Outcome.READ);
    }
  }

  @Test
  void aReaderIsNotPlacedByADeposedLeader() {
    try (var client = new BrokerClient(kafka, TOPIC)) {
      assertThat(locate(client).visibleEnd()).isEqualTo(10);
      othersElectASuccessor();

      assertThat(locate(client).visibleEnd()).isEqualTo(12);
    }
  }

  @Test
  void aClientLearnsANewEpochThatOnlyTheLeaderKnows() {
    brokers.forEach(broker -> broker.belief = Belief.ledBy(1, 1, 0, 1, 2));
    try (var client = new BrokerClient(kafka, TOPIC)) {
      pollFor(client, () -> client.leaderOf(0));
      brokers.get(1).belief = SECOND;

      doubtUntilEpoch(client, 1, SECOND.epoch());
    }
  }

  @Test
  void aClientFindsASuccessorThatItLastSawOutOfSync() {
    brokers.forEach(broker -> broker.belief = Belief.ledBy(0, 1, 0, 2));
    try (var client = new BrokerClient(kafka, TOPIC)) {
      pollFor(client, () -> client.leaderOf(0));
      othersElectASuccessor();
      var proof = client.proveLeaders(TOPIC);
      pollFor(client, () -> Optional.ofNullable(proof.getNow(null)));

      assertThat(client.leaderOf(0).map(BrokerClient.Leader::inSync))
          .contains(List.of(brokers.get(1).node, brokers.get(2).node));
    }
  }

  private void doubtUntilEpoch(BrokerClient client, int leader, int epoch) {
    await()
        .pollInSameThread()
        .atMost(LONG)
        .untilAsserted(
            () -> {
              client.doubt(brokers.get(leader).node);
              client.poll(10);
              assertThat(client.leaderOf(0).map(BrokerClient.Leader::epoch)).contains(epoch);
            });
  }

  @Test
  void aFollowerThatOnceSawOneLiveBrokerLeavesItWhenItIsDeposed() {
    var partition = new TopicPartition(TOPIC, 0);
    brokers.get(0).dropped = Set.of(1, 2);
    brokers.get(0).fetchError = Errors.NONE;
    brokers.get(1).fetchError = Errors.TOPIC_AUTHORIZATION_FAILED;
    try (var reader = TopicReader.lasting(kafka, 100)) {
      reader.begin(List.of(partition), any -> 10);
      Runnable step = () -> reader.step(RecordSink.of(record -> {}), Duration.ofMillis(100));
      assertThat(reader.end(partition)).isEqualTo(10);
      IntStream.range(0, 10).forEach(any -> step.run());

      brokers.get(0).dropped = Set.of();
      othersElectASuccessor();

      await()
          .pollInSameThread()
          .atMost(Duration.ofSeconds(40))
          .untilAsserted(
              () -> assertThatThrownBy(step::run).isInstanceOf(TopicAuthorizationException.class));
    }
  }

  @Test
  void slowAnswersCountAndManyCallersShareThem() {
    try (var quorum = new TopicLeadersProbe(kafka)) {
      assertThat(quorum.ask(TOPIC, LONG)).succeedsWithin(LONG);
      Runnable dawdle =
          () ->
              new CompletableFuture<Void>()
                  .completeOnTimeout(null, 1200, TimeUnit.MILLISECONDS)
                  .join();
      brokers.forEach(broker -> broker.beforeDescribing = dawdle);

      var answers =
          IntStream.range(0, 50).mapToObj(any -> quorum.ask(TOPIC, LONG.dividedBy(2))).toList();

      assertThat(answers).allSatisfy(answer -> assertThat(answer).succeedsWithin(LONG));
    }
  }

  private static Place locate(BrokerClient client) {
    var locator = new WindowStartLocator(client, new Fetcher(client));
    while (true) {
      var leader = pollFor(client, () -> client.leaderOf(0));
      List<Map<Integer, Place>> answers = new ArrayList<>();
      locator.locate(leader.node(), List.of(new Question(0, leader.epoch(), 1)), 1, answers::add);
      Place place = pollFor(client, () -> answers.stream().findAny()).get(0);
      if (place != null) {
        return place;
      }
    }
  }

  private static <T> T pollFor(BrokerClient client, Supplier<Optional<T>> wanted) {
    while (wanted.get().isEmpty()) {
      client.poll(10);
    }
    return wanted.get().orElseThrow();
  }

  @Test
  void aReaderFindsAndKeepsAPartitionThatItsBrokerHasNotHeardOf() {
    try (var client = new BrokerClient(kafka, TOPIC)) {
      pollFor(client, () -> client.leaderOf(0));
      brokers.get(2).belief = new Belief(Errors.NONE, 2, 0, 1, FIRST.inSync());
      pollFor(client, () -> client.leaderOf(1));
      brokers.get(2).belief = FIRST;

      IntSupplier asked = () -> brokers.stream().mapToInt(each -> each.descriptions.get()).sum();
      for (int enough = asked.getAsInt() + 5; asked.getAsInt() < enough; ) {
        client.refresh();
        client.poll(10);
      }
      assertThat(client.leaderOf(1)).isPresent();
    }
  }

  @Test
  void aFollowerOfBatchesTakesNoEndFromADeposedLeader() {
    othersElectASuccessor();
    try (var follower = new BatchFollower(kafka, TOPIC, new long[1], (batch, partition) -> {})) {
      var hasListed = new CompletableFuture<Void>();
      brokers.get(0).beforeListing = () -> hasListed.completeOnTimeout(null, 1, TimeUnit.SECONDS);
      brokers.subList(1, 3).forEach(other -> other.beforeDescribing = hasListed::join);

      assertThat(follower.end(0, IsolationLevel.READ_COMMITTED, LONG)).isEqualTo(12);
    }
  }

  @Test
  void aRangeThatADeposedLeaderLacksIsSoughtAtItsSuccessor() {
    othersElectASuccessor();
    brokers.get(0).fetchError = Errors.NONE;
    brokers.get(1).fetchError = Errors.TOPIC_AUTHORIZATION_FAILED;
    try (var fetcher = new BlockingBatchFetcher(kafka, InputPartitions.of(TOPIC))) {
      assertThatThrownBy(() -> fetcher.read(0, 10, 12, LONG, batch -> {}))
          .isInstanceOf(TopicAuthorizationException.class);
    }
  }

  @Test
  void anAdminClientTakesNoOffsetsFromADeposedLeader() {
    var partition = new TopicPartition(TOPIC, 0);
    try (Admin admin = ProvenAdmin.of(kafka)) {
      ToLongFunction<OffsetSpec> offset =
          spec ->
              KafkaFutures.await(
                      admin.listOffsets(Map.of(partition, spec)).partitionResult(partition))
                  .offset();
      assertThat(offset.applyAsLong(OffsetSpec.latest())).isEqualTo(10);
      othersElectASuccessor();

      assertThat(offset.applyAsLong(OffsetSpec.latest())).isEqualTo(12);
      assertThat(offset.applyAsLong(OffsetSpec.forTimestamp(1))).isEqualTo(12);
    }
  }

  @Test
  void anAdminClientKnowsATopicThatOneBrokerHasNotHeardOf() {
    othersElectASuccessor();
    brokers.get(0).belief = ABSENT;
    try (Admin admin = ProvenAdmin.of(kafka)) {
      for (int round = 0; round < 20; round++) {
        assertThat(KafkaFutures.await(admin.listTopics().names())).containsExactly(TOPIC);
        var described = KafkaFutures.await(admin.describeTopics(List.of(TOPIC)).allTopicNames());
        assertThat(described.get(TOPIC).partitions().get(0).leader().id()).isEqualTo(1);
      }

      brokers.get(1).belief = ABSENT;
      assertThat(KafkaFutures.await(admin.listTopics().names())).isEmpty();
      assertThatThrownBy(
              () -> KafkaFutures.await(admin.describeTopics(List.of(TOPIC)).allTopicNames()))
          .isInstanceOf(UnknownTopicOrPartitionException.class);
    }
  }

  @Test
  void aGroupsMemberLeavesADeposedCoordinator() {
    var offsets = Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1));
    try (var member = kafka.consumer(Map.of("group.id", "readers"));
        var probe = new CoordinatorProbe(kafka, "readers")) {
      member.commitSync(offsets);
      assertThat(brokers.get(0).commits).hasPositiveValue();
      othersElectASuccessor();

      await()
          .pollInSameThread()
          .atMost(LONG)
          .untilAsserted(
              () -> {
                probe.check(member);
                member.commitSync(offsets);
                assertThat(brokers.get(1).commits).hasPositiveValue();
              });
    }
  }

  @Test
  void aMemberCanLeaveACoordinatorBeforeItHasAskedItAnything() {
    var offsets = Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(1));
    try (var member = kafka.consumer(Map.of("group.id", "readers"))) {
      member.commitSync(offsets);

      StockClients.coordinateAt(member, brokers.get(1).node);
      StockClients.coordinateAt(member, brokers.get(2).node);
      member.commitSync(offsets);

      assertThat(brokers.get(2).commits).hasPositiveValue();
    }
  }

  @Test
  void aFollowerThatIsPolledSeldomIsNotStarvedByItsProofs() throws InterruptedException {
    brokers.forEach(broker -> broker.fetchError = Errors.NONE);
    try (var follower = new BatchFollower(kafka, TOPIC, new long[] {10}, (batch, any) -> {})) {
      await()
          .pollInSameThread()
          .atMost(LONG)
          .untilAsserted(
              () -> {
                follower.poll(any -> true, BatchFollower.WAIT_MS);
                assertThat(follower.completeAsOfMs()).isPositive();
              });

      Set<Long> readsToTheEnd = new HashSet<>();
      for (int poll = 0; poll < 12; poll++) {
        Thread.sleep(1100); // So that each poll starts a proof.
        follower.poll(any -> true, 0);
        readsToTheEnd.add(follower.completeAsOfMs());
      }

      assertThat(readsToTheEnd).as("a fetch takes at most two polls").hasSizeGreaterThan(5);
    }
  }

  @Test
  void aReadOfUncommittedRecordsDoesNotEndAtAnOpenTransaction() {
    brokers.get(0).fetchError = Errors.NONE;
    try (var client = new BrokerClient(kafka, TOPIC)) {
      assertThat(fetch(client, new Fetcher(client), 9).visibleEnd()).isEqualTo(9);
      assertThat(fetch(client, Fetcher.ofUncommitted(client), 9).visibleEnd()).isEqualTo(10);
    }
  }

  @Test
  void aBatchThatEveryBrokerCallsCorruptIsDamage() {
    brokers.forEach(broker -> broker.fetchError = Errors.CORRUPT_MESSAGE);
    List<Long> damaged = new ArrayList<>();
    var sink =
        RecordSink.of(record -> {})
            .whenPassedOver((partition, offset) -> damaged.add(offset))
            .onDamage(RecordSink.Damage.MEND_OR_PASS_OVER);
    try (var reader = new TopicReader(kafka)) {
      reader.readRange(new TopicPartition(TOPIC, 0), 0, 1, sink);
    }
    assertThat(damaged).containsExactly(0L);
  }

  /** The first answer that is not one to try again. */
  private static Fetched<?> fetch(BrokerClient client, Fetcher fetcher, long offset) {
    while (true) {
      client.poll(10);
      var leader = client.leaderOf(0);
      if (leader.isPresent()) {
        List<Fetched<?>> answers = new ArrayList<>();
        var want = new Want(0, leader.get().epoch(), offset, Optional.empty());
        fetcher.probe(
            leader.get().node(),
            List.of(want),
            found -> answers.add(found.getOrDefault(0, Fetched.failed(Outcome.RETRY))));
        while (answers.isEmpty()) {
          client.poll(10);
        }
        if (answers.get(0).outcome() != Outcome.RETRY) {
          return answers.get(0);
        }
      }
    }
  }
}
