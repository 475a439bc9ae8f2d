package dev.weir.query;

import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobFileRules;
import dev.weir.core.job.Misreading;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Validity;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds each {@link Misreading} in a job of an earlier format. */
final class Misreadings {
  private Misreadings() {}

  /**
   * By query, for those that have any.
   *
   * @param inSql those that translating its queries came upon
   */
  static Map<String, Set<Misreading>> of(
      Job job, JobFileYamlNode file, Map<String, Set<Misreading>> inSql) {
    if (job.rules() == JobFileRules.CURRENT) {
      return Map.of();
    }
    boolean tablesAreClear = job.rules().isBeforeFormat4() || areTablesClear(file);
    Map<String, Set<Misreading>> byQuery = new HashMap<>();
    for (Query query : job.queries()) {
      Set<Misreading> found = inValues(job.with(List.of(query), job.labelsPerStratum()));
      found.addAll(inSql.getOrDefault(query.name(), Set.of()));
      if (tablesAreClear) {
        found.remove(Misreading.TABLE_NUMBER);
      }
      if (!found.isEmpty()) {
        byQuery.put(query.name(), found);
      }
    }
    return byQuery;
  }

  private static boolean areTablesClear(JobFileYamlNode file) {
    try {
      LookupTableSettingsParser.read(file, JobFileRules.CURRENT);
      return true;
    } catch (SetupException unclear) {
      return false;
    }
  }

  private static Set<Misreading> inValues(Job alone) {
    Set<Misreading> found = EnumSet.noneOf(Misreading.class);
    for (int source = 0; source < alone.sources().count(); source++) {
      if (!Sources.has(alone.sourcesOf(alone.queries().get(0)), source)) {
        continue;
      }
      Job its = SourceJobs.of(alone, source);
      for (Field member : new Validity(its).membersReadBy(its.queries().get(0))) {
        if (!member.isText() && !member.legalNulls().isEmpty()) {
          found.add(Misreading.NULL_NUMBER);
        }
        // Before format 4, empty text is no value in any build.
        if (member.isText()
            && member.optional()
            && !alone.rules().isBeforeFormat4()
            && hasWrapper(its.encoding())) {
          found.add(Misreading.EMPTY_WRAPPER);
        }
      }
    }
    return found;
  }

  private static boolean hasWrapper(Encoding encoding) {
    return encoding.kind() == Encoding.Kind.PROTOBUF
        && encoding.schema().filter(text -> text.contains("StringValue")).isPresent();
  }
}
