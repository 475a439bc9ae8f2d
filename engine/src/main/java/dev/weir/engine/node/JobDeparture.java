package dev.weir.engine.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.recount.SchemaMiss;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.engine.arrival.CutAtMove;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.SavedJob;
import dev.weir.engine.job.SchemaMissNotes;
import dev.weir.engine.recount.UnseenStragglers;
import dev.weir.engine.table.TableAtMove;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.query.table.FollowedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a {@link SavedJob}, with the places from which its {@link JobArrival} reads on. */
public final class JobDeparture {

  private static final Logger LOG = LoggerFactory.getLogger(JobDeparture.class);

  private JobDeparture() {}

  /** As {@link SavedJob#read}, with where the input was cut and each followed table's rows. */
  public static SavedJob read(KafkaSettings kafka, JobHistory history, long untilMs) {
    SavedJob saved = SavedJob.read(kafka, history, untilMs);
    List<String> cutsTopics = cutsTopicsOf(new TopicNames(saved.namespace()), history);
    List<SavedJob.Note> notes = new ArrayList<>(saved.notes());
    List<SavedJob.Landmark> landmarks = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      for (int source = 0; source < cutsTopics.size(); source++) {
        String topic = cutsTopics.get(source);
        for (byte[] cut : CutAtMove.read(reader, topic, saved.untilMs()).stream().toList()) {
          notes.add(new SavedJob.Note(topic, 0, null, cut, null));
          landmarks.addAll(landmarksOf(kafka, history.inputTopics().get(source), cut, false));
          landmarks.addAll(landmarksOf(kafka, history.inputTopics().get(source), cut, true));
        }
      }
    }
    var closings = UnseenStragglers.closings(kafka, history, untilMs);
    for (String input : history.inputTopics()) {
      CutAtMove.ofClosings(closings, input, saved.untilMs())
          .ifPresent(cut -> landmarks.addAll(landmarksOf(kafka, input, cut, true)));
    }
    notes.addAll(unseenStragglers(kafka, history, saved, closings));
    Map<String, List<byte[]>> tables = new TreeMap<>();
    for (FollowedTable table : tablesOf(saved)) {
      TableAtMove.save(kafka, table, saved.untilMs())
          .ifPresent(rows -> tables.put(table.id(), rows));
    }
    return new SavedJob(
        saved.namespace(),
        saved.untilMs(),
        saved.versions(),
        saved.accepted(),
        notes,
        landmarks,
        closings,
        tables);
  }

  /** A backup of the totals must not need the input. A load that lacks these says so. */
  private static List<SavedJob.Landmark> landmarksOf(
      KafkaSettings kafka, String input, byte[] cut, boolean lackStamps) {
    try (Admin admin = ProvenAdmin.of(kafka);
        TopicReader reader = new TopicReader(kafka)) {
      var topic = KafkaFutures.await(admin.describeTopics(List.of(input)).allTopicNames());
      return CutAtMove.isOf(cut, topic.get(input).topicId().toString())
          ? CutAtMove.landmarksOf(reader, input, cut, lackStamps)
          : List.of();
    } catch (KafkaException e) {
      LOG.warn(
          "Topic {} cannot be read, so this copy cannot find its place in a mirror: {}",
          input,
          e.getMessage());
      return List.of();
    }
  }

  /** Only the next window would show that the last one lacks stragglers, and the copy has none. */
  static List<SavedJob.Note> unseenStragglers(
      KafkaSettings kafka, JobHistory history, SavedJob saved, List<SavedJob.Closing> closings) {
    String topic = new TopicNames(saved.namespace()).inputEnds();
    Map<Long, StragglerNotice> known = new TreeMap<>();
    noticesIn(saved).forEach(notice -> known.put(notice.boundaryMs(), notice));
    List<SavedJob.Note> notes = new ArrayList<>();
    for (StragglerNotice found :
        UnseenStragglers.after(kafka, history, closings, saved.untilMs())) {
      StragglerNotice before =
          known.getOrDefault(found.boundaryMs(), new StragglerNotice(found.boundaryMs(), 0));
      StragglerNotice notice = before.found(found.offsets());
      if (notice.offsets() > before.offsets()) {
        byte[] key = notice.key().getBytes(UTF_8);
        notes.add(
            new SavedJob.Note(
                topic, TopicNames.INPUT_LOSSES, key, notice.toBytes(), history.first().id()));
      }
    }
    return notes;
  }

  private static Stream<StragglerNotice> noticesIn(SavedJob saved) {
    String topic = new TopicNames(saved.namespace()).inputEnds();
    return saved.notes().stream()
        .filter(note -> note.topic().equals(topic))
        .flatMap(note -> StragglerNotice.parse(note.value()).stream());
  }

  /** What a copy lacks that nodes here could yet have made up for, and that no rollup shows. */
  public static List<String> warnings(KafkaSettings kafka, JobHistory history, SavedJob saved) {
    List<String> warnings = new ArrayList<>();
    Map<Long, Boolean> isCorrected = new TreeMap<>();
    noticesIn(saved).forEach(notice -> isCorrected.put(notice.boundaryMs(), notice.isAnswered()));
    long uncorrected = isCorrected.values().stream().filter(is -> !is).count();
    if (uncorrected > 0) {
      warnings.add(
          "%d windows await a correction, and totals over them stay open after a move. Save again once nodes have made it."
              .formatted(uncorrected));
    }
    long unconfirmed =
        new SchemaMissNotes(kafka, history)
            .unconfirmed(0, saved.untilMs()).stream().map(SchemaMiss::windowMs).distinct().count();
    if (unconfirmed > 0) {
      warnings.add(
          "%d windows have schemas that the registry has not confirmed. If it has reused an id, they cannot be corrected after a move."
              .formatted(unconfirmed));
    }
    tablesOf(saved).stream()
        .filter(table -> !table.isOfBudget() && !saved.tables().containsKey(table.id()))
        .map(
            table ->
                "The copy lacks the rows of table %s, since its history does not have those of that time."
                    .formatted(table.name()))
        .distinct()
        .forEach(warnings::add);
    return warnings;
  }

  private static List<FollowedTable> tablesOf(SavedJob saved) {
    JobHistory history = JobHistory.of(saved.versions());
    return FollowedTable.readBy(history.outline(history.at(saved.untilMs())));
  }

  /** By source. */
  static List<String> cutsTopicsOf(TopicNames topics, JobHistory history) {
    return IntStream.range(0, history.inputTopics().size())
        .mapToObj(source -> topics.ofSource(source).cuts())
        .toList();
  }
}
