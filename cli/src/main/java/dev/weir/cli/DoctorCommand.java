package dev.weir.cli;

import dev.weir.cli.doctor.ClusterFacts;
import dev.weir.cli.doctor.ClusterLimits;
import dev.weir.cli.doctor.ClusterSettingsRules;
import dev.weir.cli.doctor.DoctorFinding;
import dev.weir.cli.doctor.WriteTime;
import dev.weir.core.job.Job;
import dev.weir.engine.job.JobManifest;
import dev.weir.gateway.health.BrokerLivenessProbe;
import dev.weir.gateway.health.InputProbeConfig;
import dev.weir.gateway.health.KafkaHealthReport;
import dev.weir.gateway.health.TroubleDetector;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.query.JobFile;
import dev.weir.query.table.FollowedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "doctor",
    description =
        "Name dead brokers, the cluster's limits, and the settings that cost time or safety. Exits 1 if Weir cannot run.",
    sortOptions = false,
    footer =
        "It finds caps on the job's topics by dry runs that create nothing. If those topics exist, it times a few writes to one.")
final class DoctorCommand implements Callable<Integer> {

  @Mixin private KafkaOptions kafkaOptions;
  @Mixin private RunningJobOptions jobOptions;

  @Option(
      names = "--topic",
      paramLabel = "NAME",
      description = "The input topic. Default: that of the running job, or of the pacing example.")
  private String topic;

  // Gives output that a program can read. Off because people read the default; turn it on in
  // scripts. No gain was measured, and there is no journal entry.
  @Option(names = "--json", description = "Print the findings as a JSON array.")
  private boolean json;

  @Override
  public Integer call() {
    KafkaSettings kafka = kafkaOptions.connect();
    TopicNames topics = jobOptions.topics();
    // The job names its input, and can be read only if Kafka is sound.
    KafkaHealthReport state = look(kafka, topics, Stream.ofNullable(topic).toList());
    Optional<JobManifest> manifest =
        state.stuck().isEmpty() ? JobManifest.read(kafka, topics) : Optional.empty();
    Job job = manifest.map(JobManifest::job).orElseGet(() -> JobFile.parse(JobFile.defaultText()));
    List<String> inputs = topic != null ? List.of(topic) : job.topics();
    if (topic == null && state.stuck().isEmpty()) {
      state = look(kafka, topics, inputs);
    }
    List<DoctorFinding> findings = new ArrayList<>();
    if (!state.brokers().isEmpty()) { // Else none of the topics exists yet.
      TroubleDetector.ofBrokers(state).map(DoctorFinding::of).ifPresent(findings::add);
    }
    if (!state.stuck().isEmpty()) {
      print(findings, "Settings were not checked. Run this again when Kafka is back.");
      return 1;
    }
    boolean byArrival = manifest.map(JobManifest::byArrival).orElse(true);
    int shards = manifest.map(JobManifest::shards).orElse(1);
    TopicNames latest = manifest.map(running -> running.namesIn(topics)).orElse(topics);
    List<TopicSpec> own = new ArrayList<>(TopicSpec.all(latest, shards, byArrival));
    if (manifest.isEmpty()) { // A job may yet begin with either kind of window.
      TopicSpec.unsharded(topics, false).stream()
          .filter(spec -> !own.contains(spec))
          .forEach(own::add);
    } else if (manifest.get().job().composes()) {
      own.addAll(TopicSpec.ofComposers(topics, shards));
    }
    if (manifest
        .filter(running -> !FollowedTable.allRegistriesOf(running.job()).isEmpty())
        .isPresent()) {
      own.add(TopicSpec.ofSchemas(topics));
    }
    manifest.stream()
        .flatMap(running -> FollowedTable.readBy(running.job()).stream())
        .forEach(table -> own.add(TopicSpec.ofTable(topics, table.id())));
    if (manifest.filter(running -> running.job().hasAlerts()).isPresent()) {
      own.add(TopicSpec.ofAlerts(topics));
    }
    Map<String, Boolean> isByArrival = new HashMap<>();
    inputs.forEach(
        input ->
            isByArrival.put(
                input, manifest.map(running -> running.isByArrival(input)).orElse(true)));
    for (int source = 0; source < job.sources().list().size(); source++) {
      TopicSpec.ofSource(
              topics.ofSource(source), manifest.orElseThrow().isByArrival(job.topics().get(source)))
          .stream()
          .filter(spec -> !own.contains(spec))
          .forEach(own::add);
    }
    List<String> names = new ArrayList<>(inputs);
    names.add(TopicNames.TRANSACTION_LOG);
    own.forEach(spec -> names.add(spec.name()));
    ClusterFacts facts;
    try (Admin admin = kafka.admin()) {
      // First, since a user who may not see the brokers' settings gets no further.
      WriteTime writes = WriteTime.measure(kafka, admin, latest);
      writes.against(job.deadlineMs()).ifPresent(findings::add);
      if (!json) {
        System.out.println(writes.text() + "\n");
      }
      facts = ClusterFacts.take(admin, names);
      findings.addAll(ClusterSettingsRules.of(facts, isByArrival, own));
      findings.addAll(ClusterLimits.ofQuotas(admin, kafka.clientId()));
      findings.addAll(ClusterLimits.ofTopics(facts, latest, own));
      if (manifest.isEmpty()) {
        findings.addAll(ClusterLimits.ofPolicy(admin, facts, own));
      }
    }

    String survival =
        inputs.stream()
            .map(
                input -> (inputs.size() > 1 ? input + ": " : "") + describe(input, facts, manifest))
            .collect(Collectors.joining("\n"));
    print(
        findings,
        "%s%n%s finding(s) on %s broker(s) and %s topic(s)."
            .formatted(survival, findings.size(), facts.brokers().size(), facts.topics().size()));
    return findings.stream().anyMatch(finding -> finding.cost() == DoctorFinding.Cost.FATAL)
        ? 1
        : 0;
  }

  private static String describe(String input, ClusterFacts facts, Optional<JobManifest> manifest) {
    return facts.topics().stream()
        .filter(found -> found.name().equals(input))
        .findAny()
        .map(
            found ->
                ClusterSettingsRules.windowsOf(
                        found, manifest.map(running -> running.isByArrival(input)))
                    + "\n"
                    + ClusterSettingsRules.survivalOf(found))
        .orElse("The input topic '" + input + "' does not exist yet.");
  }

  private static KafkaHealthReport look(
      KafkaSettings kafka, TopicNames topics, List<String> inputs) {
    var others = inputs.stream().skip(1).map(name -> new InputProbeConfig(name, true)).toList();
    return BrokerLivenessProbe.look(
        kafka,
        topics,
        inputs.stream().findFirst().map(name -> new InputProbeConfig(name, true, others)));
  }

  private void print(List<DoctorFinding> findings, String summary) {
    if (json) {
      System.out.writeBytes(JsonRecords.write(findings));
      System.out.println();
    } else {
      findings.forEach(finding -> System.out.println(finding.text() + "\n"));
      System.out.println(summary);
    }
  }
}
