package dev.weir.migrate.records;

import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Validity;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.engine.job.UnverifiedWindows.Suspicion;
import dev.weir.migrate.job.Misreadings;
import dev.weir.query.table.FollowedTable;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What earlier releases could get wrong. Whether they did so for one job depends on records and
 * schemas that may be long gone, so a query is suspect if it was exposed to a mistake at all.
 */
public final class PastMistakes implements UnverifiedWindows.Judge {

  private static final Pattern ANTI_JOIN =
      Pattern.compile("(?i)\\b(ANTI|EXCEPTION)\\s+(LEFT\\s+)?JOIN\\b");

  private static final long HOUR_MS = 3_600_000;

  @Override
  public List<Suspicion> suspicions(JobHistory history, JobManifest version) {
    if (!version.isOfEarlierFormat() && version.kept().isEmpty()) {
      return List.of();
    }
    Job outline = history.outline(version);
    return outline.queries().stream()
        .flatMap(query -> suspicions(version, history.endMs(version), outline, query))
        .toList();
  }

  private static Stream<Suspicion> suspicions(
      JobManifest version, long endMs, Job outline, Query query) {
    // A recount of the time before a job goes by its first version.
    long fromMs = version.jobVersion() == 1 ? 0 : version.firstWindowMs();
    return Stream.concat(
        causes(version, outline, query).stream()
            .map(cause -> new Suspicion(query, cause, fromMs, endMs)),
        version.format() > 5
            ? Stream.empty()
            : repeatedHours(outline, query, version.firstWindowMs(), endMs));
  }

  /** Such a time got the earlier of its two offsets. Its event is taken to come within a day. */
  private static Stream<Suspicion> repeatedHours(
      Job outline, Query query, long fromMs, long endMs) {
    long untilMs = Math.min(endMs, System.currentTimeMillis() + 366 * 24 * HOUR_MS);
    return new Validity(outline)
        .membersReadBy(query).stream()
            .filter(member -> member.type() == Field.Type.TIMESTAMP)
            .map(member -> member.reading().zone().getRules())
            .distinct()
            .flatMap(
                zone ->
                    Stream.iterate(
                        zone.nextTransition(Instant.ofEpochMilli(fromMs - 24 * HOUR_MS)),
                        change -> change != null && change.getInstant().toEpochMilli() < untilMs,
                        change -> zone.nextTransition(change.getInstant())))
            .filter(ZoneOffsetTransition::isOverlap)
            .map(change -> change.getInstant().toEpochMilli())
            .map(
                atMs ->
                    new Suspicion(
                        query,
                        Misreading.REPEATED_HOUR,
                        Math.max(fromMs, atMs - HOUR_MS),
                        Math.min(endMs, atMs + 24 * HOUR_MS)));
  }

  private static Set<Misreading> causes(JobManifest version, Job outline, Query query) {
    Set<Misreading> causes = EnumSet.noneOf(Misreading.class);
    causes.addAll(outline.misreadings().getOrDefault(query.name(), Set.of()));
    List<String> formulas =
        new Validity(outline)
            .fieldsReadBy(query)
            .flatMap(field -> field.computation().stream())
            .map(computation -> computation.formula().toString())
            .toList();
    if (version.format() <= 6) {
      addUpToFormat6(outline, query, formulas, causes);
    }
    if (version.format() <= 5) {
      addUpToFormat5(version, outline, query, formulas, causes);
    }
    return causes;
  }

  private static void addUpToFormat6(
      Job outline, Query query, List<String> formulas, Set<Misreading> causes) {
    if (query.unique().isPresent()
        && sourcesOf(outline, query)
            .anyMatch(its -> its.encoding().kind() == Encoding.Kind.PROTOBUF)) {
      causes.add(Misreading.DEFAULT_AS_ID);
    }
    if (formulas.stream().anyMatch(OlderTimePatterns::readsAName)) {
      causes.add(Misreading.CASE_OF_TIME);
    }
  }

  private static void addUpToFormat5(
      JobManifest version,
      Job outline,
      Query query,
      List<String> formulas,
      Set<Misreading> causes) {
    if (!FollowedTable.joinedBy(outline, query).isEmpty()) {
      causes.add(version.format() < 5 ? Misreading.WRONG_ROW : Misreading.UNSENT_COLUMN);
    }
    if (sourcesOf(outline, query).anyMatch(its -> its.encoding().registry().isPresent())) {
      causes.add(Misreading.REGISTERED_SCHEMA);
    }
    if (Misreadings.reads(outline, query, PastMistakes::mayMeetJsonInText)) {
      causes.add(Misreading.JSON_IN_TEXT);
    }
    if (version.format() < 4 && version.arrival() != null) {
      causes.add(Misreading.UNCERTAIN_CUT);
    }
    if (!formulas.isEmpty() && ANTI_JOIN.matcher(version.jobFile()).find()) {
      causes.add(Misreading.ALIAS_BEFORE_JOIN);
    }
    if (!causes.contains(Misreading.FAULTY_PATTERN)
        && formulas.stream().anyMatch(OlderTimePatterns::mayDropAPart)) {
      causes.add(Misreading.PATTERN_WITH_GAPS);
    }
  }

  private static Stream<Job> sourcesOf(Job job, Query query) {
    return IntStream.range(0, job.sources().count())
        .filter(source -> Sources.has(job.sourcesOf(query), source))
        .mapToObj(source -> SourceJobs.of(job, source));
  }

  /** That was read as null, which only an optional field took for a value. */
  private static boolean mayMeetJsonInText(Field member, Encoding encoding) {
    return encoding.kind() == Encoding.Kind.JSON && member.optional() && member.path().size() > 1;
  }
}
