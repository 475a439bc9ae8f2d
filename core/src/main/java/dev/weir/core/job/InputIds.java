package dev.weir.core.job;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Kafka's ids for a job's topics as one text, in the order of its sources. Sources are only ever
 * appended, so the texts of any two versions can be compared.
 */
public final class InputIds {
  private InputIds() {}

  /** An id that is not known is empty. */
  public static String of(List<String> ids) {
    return String.join(",", ids);
  }

  public static List<String> in(String ids) {
    return List.of(ids.split(",", -1));
  }

  /** One source's id, or the empty text. */
  public static String of(String ids, int source) {
    return source < in(ids).size() ? in(ids).get(source) : "";
  }

  /** Whether some source has an id in both, and it differs. */
  public static boolean differ(String one, String other) {
    return IntStream.range(0, in(one).size())
        .anyMatch(
            s ->
                !of(one, s).isEmpty()
                    && !of(other, s).isEmpty()
                    && !of(one, s).equals(of(other, s)));
  }

  /** Whether both are known to be of the same topics. */
  public static boolean agree(String one, String other) {
    return !one.isEmpty() && !other.isEmpty() && !differ(one, other);
  }
}
