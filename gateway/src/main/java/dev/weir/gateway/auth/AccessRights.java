package dev.weir.gateway.auth;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What one caller may see.
 *
 * @param reader whether it may read results at all
 * @param only for each field named here, it reads only the groups that have one of these values
 * @param operator whether it may see the cluster, the metrics and counts of the whole input
 * @param subject the person or program that the token names, if it names one
 */
public record AccessRights(
    boolean reader,
    Map<String, Set<String>> only,
    boolean operator,
    long expiresMs,
    Optional<String> subject) {

  /** Everyone's access on a gateway without authentication, which listens only on loopback. */
  public static final AccessRights FULL = new AccessRights(true, Map.of(), true, Long.MAX_VALUE);

  /** What Prometheus has on the monitoring port: the metrics, and no results. */
  public static final AccessRights MONITOR =
      new AccessRights(false, Map.of(), true, Long.MAX_VALUE);

  public AccessRights(
      boolean reader, Map<String, Set<String>> only, boolean operator, long expiresMs) {
    this(reader, only, operator, expiresMs, Optional.empty());
  }

  /** Whether it may know what all groups add up to. */
  public boolean readsEveryGroup() {
    return reader && only.isEmpty();
  }

  /**
   * A key that is equal for all the requests of one caller. A gateway shares its resources fairly
   * between callers. Tokens without a subject count as one caller if they grant the same.
   */
  public Object caller() {
    return subject.isPresent() ? subject.get() : List.of(reader, only, operator);
  }
}
