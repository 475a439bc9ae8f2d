package dev.weir.gateway.budget;

import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.query.table.UnicodeSpellings;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The groups that are only {@linkplain UnicodeSpellings other spellings} of some rows' groups, and
 * have no row of their own. A join gives their events those rows, so their spend is those rows'.
 *
 * @param rows one for each such group, in the order of their groups
 * @param places for each of those, where the row that it spells is among the ones that were given
 */
record RespeltGroups(List<Allotment> rows, List<Integer> places) {

  static RespeltGroups of(List<Allotment> own, BudgetTable table) {
    NavigableMap<Allotment, Integer> found =
        new TreeMap<>((one, other) -> Arrays.compareUnsigned(one.name, other.name));
    for (int at = 0; at < own.size(); at++) {
      Allotment.Terms terms = own.get(at).terms;
      for (GroupKeyValues group : otherSpellingsOf(terms.group())) {
        if (table.find(group).isEmpty()) {
          found.putIfAbsent(new Allotment(terms.of(group), 0), at);
        }
      }
    }
    return new RespeltGroups(List.copyOf(found.keySet()), List.copyOf(found.values()));
  }

  static List<GroupKeyValues> otherSpellingsOf(GroupKeyValues group) {
    return UnicodeSpellings.othersOf(group.asList().toArray()).stream()
        .map(values -> new GroupKeyValues(Arrays.copyOf(values, values.length, String[].class)))
        .toList();
  }
}
