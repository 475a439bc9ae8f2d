package dev.weir.engine.node;

import dev.weir.engine.arrival.CutAtMove;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.SavedJob;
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
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds to a {@link SavedJob} the places from which its {@link JobArrival} reads on. */
public final class JobDeparture {

  private static final Logger LOG = LoggerFactory.getLogger(JobDeparture.class);

  private JobDeparture() {}

  /** Adds where each input that producers stamp was cut, and each followed table's rows. */
  public static SavedJob withCutsAndTables(KafkaSettings kafka, SavedJob saved) {
    JobHistory history = JobHistory.of(saved.versions());
    List<String> cutsTopics = cutsTopicsOf(new TopicNames(saved.namespace()), history);
    List<SavedJob.Note> notes = new ArrayList<>(saved.notes());
    List<SavedJob.Landmark> landmarks = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      for (int source = 0; source < cutsTopics.size(); source++) {
        String topic = cutsTopics.get(source);
        for (byte[] cut : CutAtMove.read(reader, topic, saved.untilMs()).stream().toList()) {
          notes.add(new SavedJob.Note(topic, 0, null, cut, null));
          landmarks.addAll(landmarksOf(kafka, history.inputTopics().get(source), cut));
        }
      }
    }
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
        tables);
  }

  /** A backup of the totals must not need the input. A load that lacks these says so. */
  private static List<SavedJob.Landmark> landmarksOf(
      KafkaSettings kafka, String input, byte[] cut) {
    try (Admin admin = ProvenAdmin.of(kafka);
        TopicReader reader = new TopicReader(kafka)) {
      var topic = KafkaFutures.await(admin.describeTopics(List.of(input)).allTopicNames());
      return CutAtMove.isOf(cut, topic.get(input).topicId().toString())
          ? CutAtMove.landmarksOf(reader, input, cut)
          : List.of();
    } catch (KafkaException e) {
      LOG.warn(
          "Topic {} cannot be read, so this copy cannot find its place in a mirror: {}",
          input,
          e.getMessage());
      return List.of();
    }
  }

  /** The names of the followed tables whose rows a copy does not have. */
  public static List<String> tablesLackedBy(SavedJob saved) {
    return tablesOf(saved).stream()
        .filter(table -> !saved.tables().containsKey(table.id()))
        .map(FollowedTable::name)
        .distinct()
        .toList();
  }

  private static List<FollowedTable> tablesOf(SavedJob saved) {
    JobHistory history = JobHistory.of(saved.versions());
    return FollowedTable.of(history.outline(history.at(saved.untilMs())));
  }

  /** By source. */
  static List<String> cutsTopicsOf(TopicNames topics, JobHistory history) {
    return IntStream.range(0, history.inputTopics().size())
        .mapToObj(source -> topics.ofSource(source).cuts())
        .toList();
  }
}
