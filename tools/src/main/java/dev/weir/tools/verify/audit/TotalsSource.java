package dev.weir.tools.verify.audit;

import dev.weir.core.job.Query;
import dev.weir.tools.verify.truth.WindowRange;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Whatever adds results up over time and over groups, as the thing to be judged. */
public interface TotalsSource {

  /**
   * Some totals, each with a bound by the name of each measure that has one.
   *
   * @param withoutRows what is said of any key that is not listed
   */
  record Served(
      Map<List<String>, Map<String, PublishedBound>> listed,
      Map<String, PublishedBound> withoutRows) {}

  /**
   * Gives a query's totals over some windows that all have a result.
   *
   * @return from the positions of the group fields to keep apart
   */
  Function<List<Integer>, Served> over(Query query, WindowRange span);
}
