package dev.weir.gateway.http;

import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ShardResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups of a query that a caller asked for and may see. Every endpoint that returns results
 * gets its filter from here, so this is the one place where a token's scope is applied.
 *
 * @param fields the query's group fields
 */
record AuthorizedGroupFilter(
    Query query, List<Field> fields, GroupFilter filter, AccessRights access) {

  /**
   * Takes the filter from a request's parameters. It must be the last to take any, since it refuses
   * those that are left.
   */
  static AuthorizedGroupFilter take(
      Job job, Query query, QueryParameters params, AccessRights access) {
    QueryAccess.require(job, query, access);
    List<Field> fields = fields(job, query);
    return new AuthorizedGroupFilter(query, fields, take(fields, params, access), access);
  }

  /** The same for groups of some fields. */
  static GroupFilter take(List<Field> fields, QueryParameters params, AccessRights access) {
    GroupFilter filter = granted(fields, access);
    for (int position = 0; position < fields.size(); position++) {
      Field field = fields.get(position);
      List<String> asked =
          params.field(field.name()).stream().flatMap(v -> meanings(field, v)).toList();
      if (filter.allowedAt(position).filter(own -> !own.containsAll(asked)).isPresent()) {
        throw ApiError.forbidden(
            "Your token does not cover that %s. Leave it out to get those that it does."
                .formatted(field.name()));
      }
      filter = asked.isEmpty() ? filter : filter.and(position, asked);
    }
    params.rejectRest();
    return filter;
  }

  /** All that a token covers, among groups of some fields. It goes by the fields' names. */
  private static GroupFilter granted(List<Field> fields, AccessRights access) {
    return restrict(
            access.readsEveryGroup() ? GroupFilter.ALL : GroupFilter.ALL.hidingUnlisted(),
            fields,
            access.only(),
            AuthorizedGroupFilter::matches)
        .filter(any -> access.reader())
        .orElseThrow(() -> ApiError.forbidden("Your token does not cover these groups."));
  }

  /** Empty if one of the names is not among the fields. */
  private static Optional<GroupFilter> restrict(
      GroupFilter filter,
      List<Field> fields,
      Map<String, Set<String>> valuesByName,
      BiFunction<Field, String, Stream<String>> spellings) {
    List<String> names = fields.stream().map(Field::name).toList();
    for (var restriction : valuesByName.entrySet()) {
      int at = names.indexOf(restriction.getKey());
      if (at < 0) {
        return Optional.empty();
      }
      filter =
          filter.and(
              at,
              restriction.getValue().stream()
                  .flatMap(value -> spellings.apply(fields.get(at), value))
                  .toList());
    }
    return Optional.of(filter);
  }

  /**
   * The same selection among groups of other fields, which may be of another version of the job.
   * The token is applied to those afresh. Empty if it filters by a field that they lack.
   */
  Optional<GroupFilter> among(List<Field> others) {
    return restrict(
        granted(others, access),
        others,
        byName(fields, filter),
        (field, value) -> Stream.of(value == null ? null : canonical(field, value)));
  }

  /** The values that a filter allows, by the name of each field that it restricts. */
  static SortedMap<String, Set<String>> byName(List<Field> fields, GroupFilter filter) {
    SortedMap<String, Set<String>> all = new TreeMap<>();
    for (int at = 0; at < fields.size(); at++) {
      String name = fields.get(at).name();
      filter.allowedAt(at).ifPresent(values -> all.put(name, values));
    }
    return all;
  }

  /**
   * The values in results that a requested value matches. The empty one also matches null, as it
   * does in CSV.
   */
  static Stream<String> meanings(Field field, String value) {
    if (field.type() == Field.Type.TIMESTAMP && !value.matches("([-+]?[0-9]+)?")) {
      throw ApiError.badRequest("Write '" + field.name() + "' in milliseconds since 1970.");
    }
    return matches(field, value);
  }

  private static Stream<String> matches(Field field, String value) {
    return value.isEmpty() ? Stream.of(null, "") : Stream.of(canonical(field, value));
  }

  /** A value as results write it. */
  static String canonical(Field field, String value) {
    try {
      return field.canonical(value);
    } catch (NumberFormatException e) {
      return value; // It matches no group.
    }
  }

  static List<Field> fields(Job job, Query query) {
    return job.groupFields(query.stated());
  }

  static List<String> names(Job job, Query query) {
    return fields(job, query).stream().map(Field::name).toList();
  }

  /**
   * The same groups, to be added up. What a breakdown left out of all strata says little about a
   * few that are picked, so nobody gets it there, and such a total is the same whoever asks.
   */
  AuthorizedGroupFilter forTotals(Job job) {
    List<Integer> groupBy = query.stated().groupBy();
    boolean picksStrata =
        IntStream.range(0, groupBy.size())
            .anyMatch(
                at -> job.strata().contains(groupBy.get(at)) && filter.allowedAt(at).isPresent());
    return picksStrata
        ? new AuthorizedGroupFilter(query, fields, filter.hidingUnlisted(), access)
        : this;
  }

  /** Its rows of a result, in the query's order. */
  int[] rowsOf(ShardResult result) {
    return result.rows().selectInOrder(filter);
  }

  /** Roughly the memory of its values and its token's, each with its entry in a set. */
  long bytes() {
    return Stream.concat(filter.values(), access.only().values().stream().flatMap(Set::stream))
        .mapToLong(value -> 40 + GroupKeyValues.bytesOf(value))
        .sum();
  }

  /** The same groups, in another version of the query. */
  AuthorizedGroupFilter of(Query other) {
    return new AuthorizedGroupFilter(other, fields, filter, access);
  }
}
