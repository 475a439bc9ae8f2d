package dev.weir.query.decode;

import dev.weir.core.job.Each;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Sources;
import dev.weir.query.binary.SchemaComparison;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What one version of a job makes of the records that another could read. It decides whether the
 * one can vouch for the other's input. The constants go from best to worst.
 */
public enum ReadingChange {
  /** It finds the same events in each. */
  ALIKE,
  /** It may find a record invalid instead, which shows in its counts. */
  STRICTER,
  /** It may find other events, or none, and nothing would show it. */
  DIFFERENT;

  /** The worst among the sources that a query of the writing version reads. */
  public static ReadingChange of(Job written, Query query, Job read) {
    long sources = written.sourcesOf(query);
    return IntStream.range(0, written.sources().count())
        .filter(source -> Sources.has(sources, source))
        .mapToObj(
            source ->
                source < read.sources().count()
                        && !misreadsKeys(written, read, source)
                        && !hasOtherIds(written, read, source)
                    ? of(written.encodings().get(source), read.encodings().get(source))
                    : DIFFERENT)
        .max(Comparator.naturalOrder())
        .orElse(ALIKE);
  }

  /**
   * Whether some source of a query is written in another form for one version than for the other. A
   * limit is no part of the form.
   */
  public static boolean changesForm(Job written, Query query, Job read) {
    return of(written, query, read) == DIFFERENT
        || IntStream.range(0, written.sources().count())
            .filter(source -> Sources.has(written.sourcesOf(query), source))
            .anyMatch(
                source ->
                    !splitAlike(written.encodings().get(source), read.encodings().get(source)));
  }

  /** Whether the reading version takes records that have too many items for the other. */
  public static boolean takesMoreItems(Job written, Query query, Job read) {
    return IntStream.range(0, Math.min(written.sources().count(), read.sources().count()))
        .filter(source -> Sources.has(written.sourcesOf(query), source))
        .anyMatch(
            source ->
                mostItems(read.encodings().get(source))
                    > mostItems(written.encodings().get(source)));
  }

  /** An id means a schema only at one address. A job is given another to forget the old ids. */
  private static boolean hasOtherIds(Job written, Job read, int source) {
    return !written
        .encodings()
        .get(source)
        .registry()
        .equals(read.encodings().get(source).registry());
  }

  /**
   * A key overrides the value, so an old one in another layout gives an event the wrong fields.
   * That goes for a version that is the first to name a key, too. And one that names none lacks the
   * fields that producers wrote only there.
   */
  private static boolean misreadsKeys(Job written, Job read, int source) {
    return !layoutOfKey(SourceJobs.of(written, source))
        .equals(layoutOfKey(SourceJobs.of(read, source)));
  }

  private static Optional<List<Object>> layoutOfKey(Job job) {
    var paths = job.keyFields().stream().map(field -> job.fields().get(field).path()).toList();
    return job.keySeparator().map(separator -> List.of(separator, paths));
  }

  private static boolean splitAlike(Encoding written, Encoding read) {
    return written.each().map(Each::path).equals(read.each().map(Each::path));
  }

  static ReadingChange of(Encoding written, Encoding read) {
    if (written.kind() != read.kind()
        || !listsOf(written).equals(listsOf(read))
        || !SchemaComparison.readsAlike(written, read)
        // Many items would be one invalid record, which does not show how many they were.
        || (written.each().isPresent() && !splitAlike(written, read))) {
      return DIFFERENT;
    }
    // One object is no array.
    boolean takesAll = splitAlike(written, read) && mostItems(written) <= mostItems(read);
    return takesAll ? ALIKE : STRICTER;
  }

  /** A record that lacks these lists has no events, and is valid all the same. */
  private static List<String> listsOf(Encoding encoding) {
    return encoding.each().filter(each -> !each.hasOnlyItems()).map(Each::path).orElse(List.of());
  }

  private static int mostItems(Encoding encoding) {
    return encoding.each().map(Each::maxItems).orElse(1);
  }
}
