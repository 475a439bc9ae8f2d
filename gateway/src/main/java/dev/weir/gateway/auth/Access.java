package dev.weir.gateway.auth;

import java.util.Map;
import java.util.Set;

/**
 * What one caller may see.
 *
 * @param reader whether it may read results at all
 * @param only for each field named here, it reads only the groups that have one of these values
 * @param operator whether it may see the cluster, the metrics and counts of the whole input
 */
public record Access(
    boolean reader, Map<String, Set<String>> only, boolean operator, long expiresMs) {

  /** Everyone's access on a gateway without authentication, which listens only on loopback. */
  public static final Access FULL = new Access(true, Map.of(), true, Long.MAX_VALUE);
}
