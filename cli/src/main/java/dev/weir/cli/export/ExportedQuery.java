package dev.weir.cli.export;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.SetupException;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses an export's query, so that the same command goes on with it after a change of the job.
 */
public final class ExportedQuery {

  private ExportedQuery() {}

  /**
   * The query's name.
   *
   * @param versions the job's, oldest first
   * @param given the name on the command line, or null
   * @param isBegun whether this command has exported a query before
   */
  public static String choose(List<Job> versions, String given, Predicate<String> isBegun) {
    if (given != null) {
      List<String> names =
          versions.stream()
              .flatMap(job -> job.queries().stream())
              .map(Query::name)
              .distinct()
              .toList();
      if (!names.contains(given)) {
        throw new SetupException(
            "There is no query '" + given + "'. The job has had " + names + ".");
      }
      return given;
    }
    List<String> firsts = versions.stream().map(job -> job.queries().get(0).name()).toList();
    List<String> candidates = firsts.stream().distinct().toList();
    List<String> begun =
        candidates.size() == 1 ? candidates : candidates.stream().filter(isBegun).toList();
    if (begun.size() > 1) {
      throw new SetupException(
          "The job's first query has changed, and each of %s has been exported. Give --query."
              .formatted(begun));
    }
    return begun.isEmpty() ? firsts.get(firsts.size() - 1) : begun.get(0);
  }
}
