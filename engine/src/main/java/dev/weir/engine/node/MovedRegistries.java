package dev.weir.engine.node;

import dev.weir.core.job.Encoding;
import dev.weir.core.job.Job;
import dev.weir.core.job.SetupException;
import dev.weir.engine.job.JobHistory;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.table.FollowedTable;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Keeps a moved job from reading its new cluster's events by the old cluster's schema registry. A
 * changed file holds only from some time after it is given, but the new ids are in use from the
 * save on. So only the load can name a registry whose ids differ.
 */
final class MovedRegistries {

  private MovedRegistries() {}

  /** A job's file with some registries' addresses replaced. */
  static String replacedIn(String jobFile, Job job, Map<String, String> newByOld) {
    List<String> known = FollowedTable.allRegistriesOf(job);
    for (String old : newByOld.keySet()) {
      if (!known.contains(old) || !jobFile.contains(old)) {
        throw new SetupException(
            "The saved job's file has no registry '%s'. It has %s.".formatted(old, known));
      }
    }
    if (newByOld.isEmpty()) {
      return jobFile;
    }
    // The longest come first, since one address may begin with another.
    String any =
        known.stream()
            .sorted((one, other) -> Integer.compare(other.length(), one.length()))
            .map(Pattern::quote)
            .collect(Collectors.joining("|"));
    return Pattern.compile(any)
        .matcher(jobFile)
        .replaceAll(
            old -> Matcher.quoteReplacement(newByOld.getOrDefault(old.group(), old.group())));
  }

  /**
   * Refuses a file for a loaded job that has yet to run, if it names a registry with other ids.
   *
   * @throws TimeoutException if that registry does not answer
   */
  static void requireSameIds(KafkaSettings kafka, JobHistory history, Job wanted) {
    if (!history.latest().moved()) {
      return;
    }
    Map<String, String> newByOld = changes(history.job(history.latest()), wanted);
    if (newByOld.isEmpty()) {
      return;
    }
    var topics = new TopicNames(wanted.namespace());
    List<SavedSchema> saved = new ArrayList<>();
    try (TopicReader reader = new TopicReader(kafka)) {
      var decisions = reader.ends(reader.partitionsOf(topics.decisions()));
      if (decisions.values().stream().anyMatch(end -> end > 0)) {
        return;
      }
      reader.readAll(
          topics.schemas(),
          RecordSink.of(its -> SavedSchema.parse(its.value()).ifPresent(saved::add)).mending());
    }
    newByOld.forEach(
        (old, next) -> {
          if (!hasAll(next, saved.stream().filter(its -> its.isFrom(old)).toList())) {
            throw otherIds(old, next, history.movedMs());
          }
        });
  }

  private static Map<String, String> changes(Job loaded, Job wanted) {
    Map<String, String> newByOld = new LinkedHashMap<>();
    addChange(loaded.encoding(), wanted.encoding(), newByOld);
    for (FollowedTable table : FollowedTable.readBy(loaded)) {
      FollowedTable.readBy(wanted).stream()
          .filter(next -> next.topic().equals(table.topic()))
          .forEach(next -> addChange(table.encoding(), next.encoding(), newByOld));
    }
    return newByOld;
  }

  private static void addChange(Encoding old, Encoding next, Map<String, String> newByOld) {
    if (old.registry().isPresent() && next.registry().isPresent()) {
      if (!old.registry().equals(next.registry())) {
        newByOld.put(old.registry().get(), next.registry().get());
      }
    }
  }

  private static boolean hasAll(String registry, List<SavedSchema> schemas) {
    try {
      for (SavedSchema schema : schemas) {
        if (!schema.hasSameIdAt(registry)) {
          return false;
        }
      }
      return !schemas.isEmpty();
    } catch (IOException e) {
      throw new TimeoutException(
          "The schema registry at %s does not answer".formatted(registry), e);
    }
  }

  private static SetupException otherIds(String old, String next, long movedMs) {
    return new SetupException(
        ("This file's registry, %2$s, does not give the ids that the job has had from %1$s. The job"
                + " was loaded with that one, which would misread the events from %3$s until this"
                + " file holds. Run 'weir remove', and load the copy again with '--registry"
                + " %1$s=%2$s'. If those events still have the old ids, start with the old address,"
                + " and apply this file later.")
            .formatted(old, next, Instant.ofEpochMilli(movedMs)));
  }
}
