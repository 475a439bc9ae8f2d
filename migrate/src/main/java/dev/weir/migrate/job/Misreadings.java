package dev.weir.migrate.job;

import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Validity;
import dev.weir.query.JobFile;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Finds each {@link Misreading} in a job of an earlier format. */
public final class Misreadings {

  private Misreadings() {}

  /**
   * By query, for those that have any.
   *
   * @param inSql those that translating its queries came upon
   */
  static Map<String, Set<Misreading>> of(
      Job job, String jobFile, int format, Map<String, Set<Misreading>> inSql) {
    boolean tablesAreClear =
        job.has(JobTrait.LITERAL_CSV)
            || !job.has(JobTrait.UNCHECKED)
            || JobFile.hasClearTables(jobFile);
    Map<String, Set<Misreading>> byQuery = new HashMap<>();
    for (Query query : job.queries()) {
      Set<Misreading> found = inValues(job, query);
      found.addAll(inSql.getOrDefault(query.name(), Set.of()));
      if (tablesAreClear) {
        found.remove(Misreading.TABLE_NUMBER);
      }
      if (format >= 5) {
        found.removeIf(cause -> !cause.isInFormat());
      }
      if (!found.isEmpty()) {
        byQuery.put(query.name(), found);
      }
    }
    return byQuery;
  }

  private static Set<Misreading> inValues(Job job, Query query) {
    Set<Misreading> found = EnumSet.noneOf(Misreading.class);
    if (reads(job, query, (member, any) -> !member.isText() && !member.legalNulls().isEmpty())) {
      found.add(Misreading.NULL_NUMBER);
    }
    if (readsOptionalProtobufText(
        job,
        query,
        (any, encoding) ->
            encoding.schema().filter(text -> text.contains("StringValue")).isPresent())) {
      found.add(Misreading.EMPTY_WRAPPER);
    }
    new Validity(job)
        .fieldsReadBy(query)
        .flatMap(field -> field.computation().stream())
        .forEach(each -> found.addAll(each.formula().misreadings()));
    return found;
  }

  private static boolean readsOptionalProtobufText(
      Job job, Query query, BiPredicate<Field, Encoding> test) {
    // Before format 4, empty text is no value in any build.
    return !job.has(JobTrait.STRICT_VALUES)
        && reads(
            job,
            query,
            (member, encoding) ->
                member.isText()
                    && member.optional()
                    && encoding.kind() == Encoding.Kind.PROTOBUF
                    && test.test(member, encoding));
  }

  /** Whether a query reads some member of one of its sources. */
  public static boolean reads(Job job, Query query, BiPredicate<Field, Encoding> test) {
    Job alone = job.with(List.of(query), job.labelsPerStratum());
    return IntStream.range(0, alone.sources().count())
        .filter(source -> Sources.has(alone.sourcesOf(alone.queries().get(0)), source))
        .mapToObj(source -> SourceJobs.of(alone, source))
        .anyMatch(
            its ->
                new Validity(its)
                    .membersReadBy(its.queries().get(0)).stream()
                        .anyMatch(member -> test.test(member, its.encoding())));
  }
}
