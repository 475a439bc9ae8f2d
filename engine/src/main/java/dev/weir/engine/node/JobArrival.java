package dev.weir.engine.node;

import static dev.weir.kafka.KafkaFutures.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.core.loss.InputLoss;
import dev.weir.core.loss.RecordedGaps;
import dev.weir.engine.InputSettingsWatcher;
import dev.weir.engine.arrival.CutAfterRestore;
import dev.weir.engine.arrival.CutAtMove;
import dev.weir.engine.failover.FencedWriter;
import dev.weir.engine.failover.TransactionalId;
import dev.weir.engine.failover.WriterTimeouts;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.SavedJob;
import dev.weir.engine.table.TableAtMove;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.TopicSpec;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Gives a {@link SavedJob} a namespace on this cluster. It adds a version that begins where the
 * saved totals end, with this cluster's input and a new seed, and so with a new id for the job.
 * Earlier time is recorded as lost, so that nothing looks for it in this log. The first merger puts
 * the time since then in doubt. Each followed table's history begins then too ({@link
 * TableAtMove}).
 *
 * <p>Nothing counts until one transaction commits the versions. Until then a mark in the job topic
 * keeps nodes from beginning a new job, and rollups that were written have an id that no job has.
 */
public final class JobArrival {
  private static final String MARK = "weir.load";

  // A load creates the job topic with this harmless setting, which stands for the mark until then.
  private static final String SETTING = "segment.jitter.ms";
  private static final String OF_A_LOAD = "1";

  private final KafkaSettings kafka;
  private final Admin admin;
  private final SavedJob saved;
  private final Map<String, String> registries;
  private final TopicNames topics;
  private final TopicPartition ofVersions;
  private final List<String> warnings = new ArrayList<>();

  public JobArrival(KafkaSettings kafka, Admin admin, SavedJob saved) {
    this(kafka, admin, saved, Map.of());
  }

  /** With the schema registries that take the place of some of the job's, by the old address. */
  public JobArrival(
      KafkaSettings kafka, Admin admin, SavedJob saved, Map<String, String> registries) {
    this.registries = registries;
    this.kafka = kafka;
    this.admin = admin;
    this.saved = saved;
    topics = new TopicNames(saved.namespace());
    ofVersions = new TopicPartition(topics.job(), 0);
  }

  /** Whether a load has begun in a namespace, finished or not. */
  static boolean hasBegun(KafkaSettings kafka, Admin admin, TopicNames topics) {
    return hasMark(kafka, topics)
        || InputSettingsWatcher.settingsOf(admin, topics.job(), new DescribeConfigsOptions())
            .flatMap(settings -> TopicSpec.ownValueIn(settings, SETTING))
            .filter(OF_A_LOAD::equals)
            .isPresent();
  }

  private static boolean hasMark(KafkaSettings kafka, TopicNames topics) {
    List<Long> marks = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      reader.readAll(
          topics.job(),
          RecordSink.of(mark -> marks.add(mark.offset()))
              .unless(record -> record.headers().lastHeader(MARK) == null));
    }
    return !marks.isEmpty();
  }

  static SetupException unfinished(TopicNames topics) {
    return new SetupException(
        ("'weir totals load' has not finished with the job '%s'. Wait for it, or run it again. To"
                + " begin a new job instead, delete the topics that it made, which begin with '%s.'.")
            .formatted(topics.namespace(), topics.namespace()));
  }

  /**
   * Does it all, unless an earlier load has, and says whether it did.
   *
   * @param writeRollups is given the job's new id, once their topics exist
   * @param onWarning hears what the loaded job cannot know, once it is loaded
   */
  public boolean load(Consumer<String> writeRollups, Consumer<String> onWarning) {
    Optional<JobHistory> existing = JobHistory.read(kafka, topics);
    if (existing.isPresent()) {
      requireThisCopy(existing.get());
      return false;
    }
    JobHistory old = JobHistory.of(saved.versions());
    List<InputTopicFacts> inputs = new ArrayList<>();
    List<SavedJob.Note> cuts = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      for (String input : old.outline(old.at(saved.untilMs())).topics()) {
        String ofCuts = topics.ofSource(inputs.size()).cuts();
        InputTopicFacts facts = factsOf(input);
        Optional<byte[]> cut =
            firstCut(reader, facts, notesIn(ofCuts, true).map(ProducerRecord::value).findAny());
        cut.ifPresent(found -> cuts.add(new SavedJob.Note(ofCuts, 0, null, found, null)));
        inputs.add(new InputTopicFacts(facts.description(), facts.byArrival() || cut.isPresent()));
      }
    }
    JobHistory history = movedHere(old, inputs);
    Job job = history.outline(history.latest());
    if (!old.at(saved.untilMs()).isInput(InputTopicFacts.ids(inputs))) {
      warnOfRegistries(job);
    }
    TopicClashes.requireNoneIn(job);
    requireUnused(job);
    requireNoLaterCopyBegun();
    List<TableAtMove> tables =
        FollowedTable.readBy(job).stream()
            // With no saved rows, a budget begins with its topic's, as a new one does.
            .filter(table -> !table.isOfBudget() || saved.tables().containsKey(table.id()))
            .map(this::readTable)
            .toList();
    List<SavedJob.Note> stragglers =
        JobDeparture.unseenStragglers(kafka, old, saved, saved.closings());
    if (!stragglers.isEmpty()) {
      warnings.add(
          "Since the save, a broker has stamped events into the copy's last %d windows. Totals over those stay open."
              .formatted(stragglers.size()));
    }
    int replicas = inputs.get(0).description().partitions().get(0).replicas().size();
    var brokers = kafka.liveBrokers(admin);
    var maintainer = new JobTopicMaintainer(kafka, admin, topics, brokers, replicas);
    List<TopicSpec> specs = specsOf(history);
    maintainer.ownership().requireOwn(specs); // A refusal must leave no mark.
    create(
        maintainer,
        specs.stream()
            .filter(spec -> spec.name().equals(topics.job()))
            .map(spec -> spec.preferring(SETTING, OF_A_LOAD))
            .toList());
    var written = TransactionalId.partitionsOf(1, topics.job());
    var id = new TransactionalId(kafka, admin, topics.changeTransactionalId(), written);
    try (var producer = kafka.patient().producer(Map.of());
        var writer = new FencedWriter(kafka, id, () -> WriterTimeouts.OF_EXPORTS)) {
      var mark = new ProducerRecord<byte[], byte[]>(topics.job(), 0, null, "{}".getBytes(UTF_8));
      mark.headers().add(MARK, new byte[0]);
      RecordMetadata marked = await(producer.send(mark));
      long aheadMs = marked.timestamp() - System.currentTimeMillis();
      create(maintainer, specs);
      writer.prepareAtLeadersOf(topics.job());
      writer.claim(); // It fences an earlier load, and aborts what that has left open.
      requireNoJobBefore(marked.offset());
      tables.forEach(table -> table.write(kafka, marked.timestamp(), aheadMs));
      writeRollups.accept(history.first().id());
      // Readers of these do not wait for a commit, and they are true without one.
      Stream.of(
              notesIn(topics.inputEnds(), true),
              stragglers.stream().map(SavedJob.Note::toRecord),
              earlierTimeAsLost(history))
          .flatMap(records -> records)
          .map(producer::send)
          .toList()
          .forEach(sent -> await(sent));
      commit(writer, history, cuts, tables);
    }
    tables.forEach(table -> warnings.addAll(table.warnings()));
    warnings.forEach(onWarning);
    return true;
  }

  private TableAtMove readTable(FollowedTable table) {
    var rows = Optional.ofNullable(saved.tables().get(table.id()));
    return TableAtMove.read(kafka, table, rows, saved.untilMs());
  }

  private void requireThisCopy(JobHistory existing) {
    if (existing.movedMs() != saved.untilMs()
        || !existing.versions().get(0).id().equals(saved.versions().get(0).id())
        || !(registries.isEmpty() || existing.first().jobFile().equals(fileHere()))) {
      throw occupied();
    }
  }

  private String fileHere() {
    JobHistory old = JobHistory.of(saved.versions());
    JobManifest last = old.at(saved.untilMs());
    return MovedRegistries.replacedIn(last.jobFile(), old.outline(last), registries);
  }

  private void warnOfRegistries(Job job) {
    FollowedTable.allRegistriesOf(job).stream()
        .filter(address -> !registries.containsValue(address))
        .map(
            address ->
                ("New events are read by the schema registry at %1$s. If producers here use one with"
                        + " other ids, run 'weir remove', and load again with '--registry %1$s=NEW'.")
                    .formatted(address))
        .forEach(warnings::add);
  }

  private SetupException occupied() {
    return new SetupException(
        ("The namespace '%s' at %s already has a job, and a load replaces nothing. Check --bootstrap,"
                + " or first delete that job with 'weir remove'.")
            .formatted(topics.namespace(), kafka.bootstrap()));
  }

  private InputTopicFacts factsOf(String topic) {
    try {
      return InputTopicFacts.of(kafka, admin, topic, Optional.empty());
    } catch (UnknownTopicOrPartitionException e) {
      throw new SetupException(
          "The job reads topic %s, which %s does not have. Create it first."
              .formatted(topic, kafka.bootstrap()),
          e);
    }
  }

  private JobHistory movedHere(JobHistory old, List<InputTopicFacts> inputs) {
    List<JobManifest> versions = new ArrayList<>();
    old.between(0, saved.untilMs()).forEach(each -> versions.add(each.asPast()));
    List<String> cut = InputTopicFacts.namesByArrival(inputs);
    var arrival = new JobManifest.Arrival(false, cut.size() == inputs.size() ? null : cut);
    versions.add(
        old.at(saved.untilMs())
            .movedAs(
                versions.size() + 1, fileHere(), saved.untilMs(), new SecureRandom().nextLong())
            .withInputId(InputTopicFacts.ids(inputs))
            .withInputs(InputTopicFacts.numbering(inputs))
            .withArrival(cut.isEmpty() ? null : arrival));
    return JobHistory.of(versions);
  }

  private List<TopicSpec> specsOf(JobHistory history) {
    List<TopicSpec> specs =
        new ArrayList<>(TopicSpec.unsharded(topics, history.first().byArrival()));
    JobManifest latest = history.latest();
    Job job = history.outline(latest);
    specs.addAll(JobTopicMaintainer.specsOf(topics, job, latest.shards(), latest::isByArrival));
    Stream.of(TopicSpec.ofSchemas(topics), TopicSpec.ofAlerts(topics))
        .filter(spec -> notesIn(spec.name(), true).findAny().isPresent())
        .forEach(specs::add);
    return specs.stream().distinct().toList();
  }

  private void create(JobTopicMaintainer maintainer, List<TopicSpec> specs) {
    new StartupRetrier(waiting -> {})
        .waitFor(
            "Kafka to serve the job's topics",
            () -> {
              admin.describeTransactions(List.of(topics.transactionalId(0)));
              maintainer.ensure(topics, specs);
              return topics;
            });
  }

  /** A mirror's copies of these have another cluster's offsets. Or a job has lost its job topic. */
  private void requireUnused(Job job) {
    boolean isRepeated = hasMark(kafka, topics); // That load's cuts may not have been committed.
    List<String> used = new ArrayList<>(topics.ofComposers());
    used.addAll(List.of(topics.results(), topics.recounts(), topics.corrections()));
    used.addAll(List.of(topics.ledger(), topics.recountLedger(), topics.decisions()));
    for (int source = 0; source < job.sources().count(); source++) {
      used.add(topics.ofSource(source).inputEnds());
      if (!isRepeated) {
        used.add(topics.ofSource(source).cuts());
      }
    }
    try (TopicReader reader = OwnRecords.reader(kafka)) {
      used.removeIf(
          topic ->
              reader.partitionsOf(topic).isEmpty()
                  || reader.end(new TopicPartition(topic, 0)) == 0);
    }
    if (!used.isEmpty()) {
      throw new SetupException(
          ("Topics %s have records of a job that has run, or of its mirror, and a load replaces"
                  + " nothing. Check --bootstrap, or have them deleted.")
              .formatted(used));
    }
  }

  private Stream<ProducerRecord<byte[], byte[]>> notesIn(String topic, boolean isIn) {
    return saved.notes().stream()
        .filter(note -> note.topic().equals(topic) == isIn)
        .map(SavedJob.Note::toRecord);
  }

  private Stream<ProducerRecord<byte[], byte[]>> earlierTimeAsLost(JobHistory history) {
    var loss = new InputLoss(0, 0, saved.untilMs() - 1);
    byte[] key = loss.toString().getBytes(UTF_8);
    return Stream.iterate(0, source -> source + 1)
        .limit(history.inputTopics().size())
        .map(source -> topics.ofSource(source).inputEnds())
        .map(topic -> new ProducerRecord<>(topic, TopicNames.INPUT_LOSSES, key, loss.toBytes()));
  }

  /**
   * Where the saved totals end in an input, if that is known and its brokers' stamps do not say it.
   *
   * @param last the saved cut, if the job had cuts
   */
  private Optional<byte[]> firstCut(
      TopicReader reader, InputTopicFacts input, Optional<byte[]> last) {
    String id = input.description().topicId().toString();
    Optional<byte[]> old =
        last.or(() -> CutAtMove.ofClosings(saved.closings(), input.name(), saved.untilMs()));
    boolean isSameTopic =
        old.map(cut -> CutAtMove.isOf(cut, id))
            .orElseGet(() -> JobHistory.of(saved.versions()).at(saved.untilMs()).isInput(id));
    Optional<byte[]> place =
        isSameTopic
            ? last.map(cut -> placeInSame(reader, input, cut))
            : CutAtMove.ifUnused(reader, input.name(), id, saved.untilMs())
                .or(() -> Optional.of(placeInAnother(reader, input, old)));
    if (place.isEmpty() && input.byArrival()) {
      warnings.add(
          ("The copy has no cut of topic %s, which producers now stamp. Their timestamps decide"
                  + " which events came before the save.")
              .formatted(input.name()));
    }
    // A window by stamps would have the saved events that a mirror copied late, so cuts take over.
    return place.filter(
        cut -> input.byArrival() || !CutAtMove.agreesWithStamps(reader, input.name(), cut));
  }

  /** The topic has the id of the one that the job read, as it also does after a restore. */
  private byte[] placeInSame(TopicReader reader, InputTopicFacts input, byte[] cut) {
    var check = new CutAfterRestore(reader, input.name(), cut, landmarksOf(input));
    List<Integer> inDoubt = check.partitionsInDoubt();
    if (!inDoubt.isEmpty()) {
      throw new SetupException(
          ("Partitions %s of topic %s look as if they were restored: records that are stamped after"
                  + " the save lie before the place where it ended. This copy cannot show whether it"
                  + " has them, so nothing is loaded. Load a copy from before the backup, or one that"
                  + " this release made. Or else, to go on without this topic's records, create it"
                  + " again.")
              .formatted(inDoubt, input.name()));
    }
    if (check.partitionsCutBack().isEmpty()) {
      return cut;
    }
    String loss =
        "Partitions %s of topic %s have lost the last saved records, as after a restore."
            .formatted(check.partitionsCutBack(), input.name());
    warnings.add(
        loss
            + " The job goes on from where they were cut back. Events from the save until then are gone.");
    return check
        .place(TopicEndsProbe.await(kafka, input.name()).leaderEpochs())
        .orElseThrow(
            () ->
                new SetupException(
                    loss
                        + " Their timestamps do not show where new events begin, so nothing is loaded."
                        + " Load a copy from before the backup. Or else, to go on without this"
                        + " topic's records, create it again."));
  }

  /** The topic has records, and is not the one that the job read. */
  private byte[] placeInAnother(TopicReader reader, InputTopicFacts input, Optional<byte[]> old) {
    String id = input.description().topicId().toString();
    List<SavedJob.Landmark> landmarks = landmarksOf(input);
    Optional<byte[]> found = old.flatMap(cut -> CutAtMove.inMirror(reader, cut, landmarks, id));
    if (found.filter(CutAtMove::isWhole).isPresent()) {
      return found.get();
    }
    byte[] stamped =
        CutAtMove.byStamps(
                reader,
                input.description(),
                input.byArrival(),
                saved.untilMs(),
                landmarks,
                old,
                found)
            .orElseThrow(() -> unplaced(input));
    if (!input.byArrival()) {
      warnings.add(
          ("Topic %s is not the one that the job read. All that it has from %s on is taken for new"
                  + " events. If it is a mirror that is still copying earlier ones, they would count"
                  + " twice: remove the job, and load it again once the mirror has caught up.")
              .formatted(input.name(), Instant.ofEpochMilli(saved.untilMs())));
    }
    return stamped;
  }

  private SetupException unplaced(InputTopicFacts input) {
    return new SetupException(
        ("Topic %s has records that may be from before the save at %s, and the place where the saved totals end"
                + " was not found among them. Events could count twice or not at all, so nothing is"
                + " loaded. If it is a mirror, let it catch up and load again. If it has, pause the"
                + " producers until it has again, and make a new copy with this release. Or mirror"
                + " into a topic with the same partitions. Or else, to go on without this topic's"
                + " records, create it again.")
            .formatted(input.name(), Instant.ofEpochMilli(saved.untilMs())));
  }

  /** Those with stamps, if the copy has any and the topic keeps stamps. */
  private List<SavedJob.Landmark> landmarksOf(InputTopicFacts input) {
    var own = saved.landmarks().stream().filter(its -> its.topic().equals(input.name())).toList();
    boolean lackStamps = !input.byArrival() || own.stream().allMatch(its -> its.lacksStamps());
    return own.stream().filter(its -> its.lacksStamps() == lackStamps).toList();
  }

  /** An unfinished load has recorded the time before its own copy as lost, for good. */
  private void requireNoLaterCopyBegun() {
    var findings = new TopicPartition(topics.inputEnds(), TopicNames.INPUT_LOSSES);
    var recorded = new RecordedGaps();
    try (TopicReader reader = new TopicReader(kafka)) {
      if (reader.partitionsOf(findings.topic()).contains(findings)) {
        reader.readRange(
            findings, 0, reader.end(findings), RecordSink.of(its -> recorded.take(its.value())));
      }
    }
    long lostToMs = recorded.gaps().losses().stream().mapToLong(InputLoss::toMs).max().orElse(0);
    if (lostToMs >= saved.untilMs()) {
      throw new SetupException(
          ("A load of a later copy, from %s, has not finished. Run that again. To load this one"
                  + " instead, first delete the topics that it made, which begin with '%s.'.")
              .formatted(Instant.ofEpochMilli(lostToMs + 1), topics.namespace()));
    }
  }

  private void commit(
      FencedWriter writer, JobHistory history, List<SavedJob.Note> cuts, List<TableAtMove> tables) {
    List<String> ofCuts = JobDeparture.cutsTopicsOf(topics, JobHistory.of(saved.versions()));
    Job job = history.outline(history.latest());
    writer.begin();
    var sent = history.versions().stream().map(its -> writer.send(its.toRecord(job))).toList();
    Stream.of(
            saved.accepted().stream().map(each -> each.toRecord(topics)),
            notesIn(topics.inputEnds(), false).filter(note -> !ofCuts.contains(note.topic())),
            tables.stream().map(TableAtMove::mark),
            cuts.stream().map(SavedJob.Note::toRecord))
        .flatMap(records -> records)
        .forEach(record -> writer.send(record, (any, failure) -> {}));
    writer.flush();
    try {
      requireNoJobBefore(await(sent.get(0)).offset());
    } catch (SetupException rival) {
      writer.abort();
      throw rival;
    }
    writer.commit();
  }

  /**
   * The first record of each version counts, so a node's proposal matters only if it came first.
   */
  private void requireNoJobBefore(long offset) {
    List<JobManifest> found = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      var sink = RecordSink.of(record -> JobManifest.parse(record.value()).ifPresent(found::add));
      reader.readRange(ofVersions, 0, offset, sink.mending());
    }
    if (!found.isEmpty()) {
      throw occupied();
    }
  }
}
