package dev.weir.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.weir.cli.doctor.ClusterFacts.Topic;
import dev.weir.cli.doctor.DoctorFinding.Cost;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterSettingsRulesTest {

  @Test
  void aWellKeptClusterHasNoFindings() {
    assertThat(diagnose(3, Map.of("group.min.session.timeout.ms", "500"), 3, Map.of())).isEmpty();
  }

  @Test
  void brokersThatShareASlowSettingShareOneFindingWithItsFix() {
    assertThat(diagnose(3, Map.of("broker.session.timeout.ms", "9000"), 3, Map.of()))
        .extracting(DoctorFinding::subject, DoctorFinding::setting, DoctorFinding::fix)
        .containsExactly(
            tuple(
                "brokers [0, 1, 2]",
                "broker.session.timeout.ms=9000",
                "set broker.session.timeout.ms=2000 in server.properties"));
  }

  @Test
  void followersThatAreSlowToFindAReturningLeaderAreNamed() {
    assertThat(diagnose(3, Map.of("replica.fetch.backoff.ms", "1000"), 3, Map.of()))
        .extracting(DoctorFinding::fix)
        .containsExactly("set replica.fetch.backoff.ms=100 in server.properties");
  }

  @Test
  void whatStopsWeirComesBeforeWhatLosesDataAndWhatCostsTime() {
    Map<String, String> topic =
        Map.of("message.timestamp.type", "CreateTime", "min.insync.replicas", "1");

    assertThat(diagnose(3, Map.of("group.min.session.timeout.ms", "6000"), 3, topic))
        .extracting(DoctorFinding::cost, DoctorFinding::setting)
        .containsExactly(
            tuple(Cost.FATAL, "message.timestamp.type=CreateTime"),
            tuple(Cost.SAFETY, "min.insync.replicas=1"),
            tuple(Cost.TIME, "group.min.session.timeout.ms=6000"));
  }

  @Test
  void producersMayStampATopicWhoseWindowsAreByArrival() {
    Topic input =
        new Topic(
            "in",
            1,
            3,
            Map.of("message.timestamp.type", "CreateTime", "compression.type", "producer"));
    var facts = new ClusterFacts(Map.of(0, Map.of(), 1, Map.of(), 2, Map.of()), List.of(input));

    assertThat(ClusterSettingsRules.of(facts, "in", true, List.of())).isEmpty();
    assertThat(ClusterSettingsRules.windowsOf(input, Optional.empty())).contains("by arrival");
  }

  @Test
  void noNodeStartsOnACompactedInput() {
    assertThat(diagnose(3, Map.of(), 3, Map.of("cleanup.policy", "compact")))
        .extracting(DoctorFinding::cost)
        .containsExactly(Cost.FATAL);
  }

  @Test
  void aBrokerThatIsDownIsNoReasonToReplicateLess() {
    Map<String, String> threeCopies = Map.of("offsets.topic.replication.factor", "3");

    assertThat(diagnose(2, threeCopies, 3, Map.of())).isEmpty();
  }

  @Test
  void oneBrokerCannotHoldThreeCopiesOfTheTransactionLog() {
    assertThat(diagnose(1, Map.of("transaction.state.log.replication.factor", "3"), 1, Map.of()))
        .extracting(DoctorFinding::cost, DoctorFinding::setting)
        .containsExactly(
            tuple(Cost.FATAL, "transaction.state.log.replication.factor=3"),
            tuple(Cost.SAFETY, "1 broker(s)"));
  }

  @Test
  void topicsOfTheJobThatWereMadeByHandAreNamedWithWhatTheyLack() {
    Map<String, String> defaults =
        Map.of(
            "cleanup.policy", "delete",
            "message.timestamp.type", "CreateTime",
            "retention.ms", "604800000",
            "retention.bytes", "-1",
            "flush.messages", "never");
    List<Topic> found =
        Stream.of("w.clock", "w.job", "w.ledger", TopicNames.TRANSACTION_LOG)
            .map(name -> new Topic(name, 1, 3, defaults))
            .toList();
    ClusterFacts facts = new ClusterFacts(Map.of(0, Map.of(), 1, Map.of(), 2, Map.of()), found);

    assertThat(
            ClusterSettingsRules.of(
                facts, "in", false, TopicSpec.all(new TopicNames("w"), 2, false)))
        .extracting(finding -> finding.fix().replaceAll(".* --topic | --add-config", ""))
        .containsExactly(
            "w.clock message.timestamp.type=LogAppendTime",
            "w.job message.timestamp.type=LogAppendTime",
            "w.job retention.ms=-1",
            "w.job flush.messages=1",
            "w.ledger cleanup.policy=compact",
            "w.ledger message.timestamp.type=LogAppendTime",
            "w.ledger --partitions 2",
            "w.ledger flush.messages=1",
            "__transaction_state flush.messages=1");
  }

  @Test
  void twoReplicasOfThePartialsAreEnoughOnlyIfEitherServesAlone() {
    assertThat(ofTwoReplicasOfPartials(TopicSpec.OF_TWO_REPLICAS)).isEmpty();
    assertThat(ofTwoReplicasOfPartials(Map.of("min.insync.replicas", "2")))
        .extracting(DoctorFinding::setting)
        .containsExactly("2 replica(s)");
  }

  private static List<DoctorFinding> ofTwoReplicasOfPartials(Map<String, String> replication) {
    TopicSpec spec = TopicSpec.named(new TopicNames("w"), List.of("w.partials")).get(0);
    Map<String, String> settings = new HashMap<>(spec.settings());
    settings.putAll(replication);
    var topics = List.of(new Topic(spec.name(), 1, 2, settings));
    var facts = new ClusterFacts(Map.of(0, Map.of(), 1, Map.of(), 2, Map.of()), topics);
    return ClusterSettingsRules.of(facts, "in", false, List.of(spec));
  }

  @Test
  void itSaysWhatAnAcknowledgedEventSurvives() {
    assertThat(
            ClusterSettingsRules.survivalOf(
                new Topic("in", 1, 3, Map.of("min.insync.replicas", "2"))))
        .contains("memory of at least 2", "1 disk(s)", "not those brokers losing power");
    assertThat(
            ClusterSettingsRules.survivalOf(new Topic("in", 1, 1, Map.of("flush.messages", "1"))))
        .contains("disks of at least 1", "and every broker losing power");
  }

  private static List<DoctorFinding> diagnose(
      int brokers, Map<String, String> onBrokers, int replicas, Map<String, String> onTopic) {
    Map<Integer, Map<String, String>> settingsById = new TreeMap<>();
    for (int id = 0; id < brokers; id++) {
      settingsById.put(id, onBrokers);
    }
    Map<String, String> settings = new HashMap<>(onTopic);
    settings.putIfAbsent("message.timestamp.type", "LogAppendTime");
    settings.putIfAbsent("compression.type", "producer");
    return ClusterSettingsRules.of(
        new ClusterFacts(settingsById, List.of(new Topic("in", 1, replicas, settings))),
        "in",
        false,
        List.of());
  }
}
