package dev.weir.gateway.budget;

import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.table.OddSpellings;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.query.table.UnicodeSpellings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The groups that are only {@linkplain UnicodeSpellings other spellings} of some rows' groups, and
 * have no row of their own. A join gives their events those rows, so their spend is those rows'.
 *
 * @param rows one for each such group, in the order of their groups
 * @param places for each of those, where the row that it spells is among the ones that were given
 */
record RespeltGroups(List<Allotment> rows, List<Integer> places) {

  /**
   * Among them are all that a span has.
   *
   * @param by where the budget's fields are among those of the span
   * @param rowless more groups of the span, which may be in none of its tables
   */
  static RespeltGroups of(
      List<Allotment> own,
      BudgetTable table,
      RangeContributions span,
      int[] by,
      Set<GroupKeyValues> rowless) {
    List<OddSpellings> odd =
        span.terms().stream()
            .map(term -> term.table().oddSpellingsAt(by))
            .filter(its -> !its.isEmpty())
            .toList();
    Map<GroupKeyValues, List<GroupKeyValues>> rowlessByOwner = new HashMap<>();
    for (GroupKeyValues group : rowless) {
      table
          .ownerOf(group)
          .ifPresent(
              owner -> rowlessByOwner.computeIfAbsent(owner, any -> new ArrayList<>()).add(group));
    }
    NavigableMap<Allotment, Integer> found =
        new TreeMap<>((one, other) -> Arrays.compareUnsigned(one.name, other.name));
    for (int at = 0; at < own.size(); at++) {
      Allotment.Terms terms = own.get(at).terms;
      GroupKeyValues group = terms.group();
      List<GroupKeyValues> others = new ArrayList<>(normalFormsOf(group));
      others.addAll(rowlessByOwner.getOrDefault(group, List.of()));
      for (OddSpellings its : odd) {
        its.like(group.toArray()).forEach(values -> others.add(new GroupKeyValues(values)));
      }
      for (GroupKeyValues other : others) {
        if (!other.equals(group) && table.ownerOf(other).filter(group::equals).isPresent()) {
          found.putIfAbsent(new Allotment(terms.of(other), ChangeTime.of(0)), at);
        }
      }
    }
    return new RespeltGroups(List.copyOf(found.keySet()), List.copyOf(found.values()));
  }

  /** Those that differ from the group, in the order in which a join tries them. */
  static List<GroupKeyValues> normalFormsOf(GroupKeyValues group) {
    return UnicodeSpellings.othersOf(group.toArray()).stream()
        .map(values -> new GroupKeyValues(Arrays.copyOf(values, values.length, String[].class)))
        .toList();
  }
}
