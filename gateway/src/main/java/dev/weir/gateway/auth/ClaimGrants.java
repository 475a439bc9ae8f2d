package dev.weir.gateway.auth;

import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reads {@link AccessRights} from a token's claims. A token grants only what it names, in one of
 * two ways. {@code weir_groups} is {@code "*"} or an object such as {@code {"campaign_id":
 * ["c0042"]}}. Since few identity providers can issue an object, a list of the user's groups or
 * roles will do instead, with names such as {@code weir:campaign_id:c0042}, {@code weir:all} and
 * {@code weir:operate}.
 *
 * @param rolesClaim the claim that has that list, with dots between the names of nested claims
 */
record ClaimGrants(Optional<String> rolesClaim) {

  static final String GROUPS = "weir_groups";
  static final String EVERY_GROUP = "*";
  static final String OPERATE = "weir:operate";

  private static final String ALL = "weir:all";

  AccessRights in(JWTClaimsSet claims) throws ParseException {
    List<String> roles = roles(claims);
    Object explicit = claims.getClaim(GROUPS);
    boolean all = explicit == null ? roles.contains(ALL) : EVERY_GROUP.equals(explicit);
    Map<String, Set<String>> only =
        all ? Map.of() : explicit == null ? namedIn(roles) : listedIn(explicit);
    return new AccessRights(
        all || !only.isEmpty(),
        only,
        roles.contains(OPERATE) || hasScope(claims, "scope") || hasScope(claims, "scp"),
        claims.getExpirationTime().toInstant().toEpochMilli(),
        Optional.ofNullable(claims.getSubject()));
  }

  private static boolean hasScope(JWTClaimsSet claims, String name) {
    Object scopes = claims.getClaim(name);
    return scopes instanceof String words
        ? List.of(words.split(" ")).contains(OPERATE)
        : scopes instanceof List<?> list && list.contains(OPERATE);
  }

  /** Keycloak writes a top-level group as a path, with a slash before it. */
  private List<String> roles(JWTClaimsSet claims) {
    Object claim = rolesClaim.map(name -> find(claims.getClaims(), name)).orElse(List.of());
    List<?> names = claim instanceof List<?> list ? list : List.of(claim);
    return names.stream().map(name -> String.valueOf(name).replaceFirst("^/", "")).toList();
  }

  /** Some providers name a claim with a URL, so a dot need not mean nesting. */
  private static Object find(Map<?, ?> claims, String name) {
    String[] parts = name.split("\\.", 2);
    return !claims.containsKey(name)
            && parts.length == 2
            && claims.get(parts[0]) instanceof Map<?, ?> nested
        ? find(nested, parts[1])
        : claims.get(name);
  }

  private static Map<String, Set<String>> namedIn(List<String> roles) {
    Map<String, Set<String>> only = new HashMap<>();
    for (String role : roles) {
      String[] parts = role.split(":", 3);
      if (parts.length == 3 && parts[0].equals("weir")) {
        only.computeIfAbsent(parts[1], field -> new HashSet<>()).add(parts[2]);
      }
    }
    return only;
  }

  private static Map<String, Set<String>> listedIn(Object claim) throws ParseException {
    Map<String, Set<String>> only = new HashMap<>();
    if (claim instanceof Map<?, ?> fields) {
      for (var field : fields.entrySet()) {
        if (!(field.getValue() instanceof List<?> values)) {
          throw new ParseException("Each field of " + GROUPS + " must hold a list", 0);
        }
        only.put(
            field.getKey().toString(),
            values.stream().map(String::valueOf).collect(Collectors.toSet()));
      }
    }
    return only;
  }
}
