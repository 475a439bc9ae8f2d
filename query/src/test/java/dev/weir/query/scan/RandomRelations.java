package dev.weir.query.scan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * Random queries whose interest is in their names: views that hide sources and each other, aliases
 * that are also nested rows, unions and joins. Every relation has the columns g, r, cost and views.
 */
final class RandomRelations {
  static final List<String> SOURCES = List.of("wins", "fees", "more");

  /**
   * Something that a FROM clause can read.
   *
   * @param isSource whether it can be joined
   * @param hasBid whether it still has the nested row
   */
  private record Relation(String sql, Set<String> sources, boolean isSource, boolean hasBid) {
    Relation as(String other) {
      return new Relation(other, sources, false, hasBid);
    }
  }

  private final Random random;

  RandomRelations(long seed) {
    random = new Random(seed);
  }

  /** It ends in {@code GROUP BY W, k}. */
  String query() {
    Map<String, Relation> scope = new TreeMap<>();
    SOURCES.forEach(name -> scope.put(name, new Relation(name, Set.of(name), true, true)));
    String with = with(scope, 2);
    From from = new From(scope, 2);
    return "%sSELECT %s AS k, SUM(%s) AS a, COUNT(%s) AS b, SUM(%s) FILTER (WHERE %s) AS c, MAX(%s) AS d %s GROUP BY W, k"
        .formatted(
            with,
            from.text(),
            from.number(),
            from.text(),
            from.number(),
            from.condition(),
            from.number(),
            from.clauses());
  }

  /** Adds its views to the scope. */
  private String with(Map<String, Relation> scope, int depth) {
    List<String> names = new ArrayList<>(List.of("wins", "fees", "more", "v", "w"));
    Collections.shuffle(names, random);
    List<String> views = new ArrayList<>();
    for (String name : names.subList(0, random.nextInt(depth + 1))) {
      Relation body = body(scope, depth - 1);
      views.add("%s AS (%s)".formatted(name, body.sql));
      scope.put(name, body.as(name));
    }
    return views.isEmpty() ? "" : "WITH " + String.join(", ", views) + " ";
  }

  private Relation body(Map<String, Relation> outer, int depth) {
    if (random.nextBoolean()) {
      Map<String, Relation> scope = new TreeMap<>(outer);
      String with = with(scope, depth);
      Relation select = new From(scope, depth).select(random.nextInt(3) == 0);
      return select.as(with + select.sql);
    }
    Set<String> sources = new HashSet<>();
    List<String> branches = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Relation branch = new From(outer, depth).select(false);
      if (Collections.disjoint(sources, branch.sources)) { // A query reads each source once.
        sources.addAll(branch.sources);
        branches.add(branch.sql);
      }
    }
    return new Relation(String.join(" UNION ALL ", branches), sources, false, false);
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** A FROM clause, and expressions over it. */
  private final class From {
    private final Relation relation;
    private final String alias = any("e", "w", "bid", "fees", "o");
    private final String owner = alias.equals("o") ? "e" : "o";
    private final boolean joins;

    From(Map<String, Relation> scope, int depth) {
      if (depth > 0 && random.nextInt(3) == 0) {
        Relation body = body(scope, depth - 1);
        relation = body.as("(" + body.sql + ")");
      } else {
        relation = scope.get(any(scope.keySet().toArray(String[]::new)));
      }
      joins = relation.isSource && random.nextInt(3) == 0;
    }

    Relation select(boolean all) {
      String items =
          all
              ? (joins || random.nextBoolean() ? alias + ".*" : "*")
              : "%s AS g, %s AS r, %s AS cost, %s AS views"
                  .formatted(
                      text(),
                      any(text(), text(), "''", "'eu'"),
                      number(),
                      any(number(), number(), "0", "1"));
      return new Relation(
          "SELECT " + items + " " + clauses(), relation.sources, false, all && relation.hasBid);
    }

    String clauses() {
      String join =
          " %s owners AS %s ON %s = %2$s.id"
              .formatted(any("JOIN", "LEFT JOIN"), owner, alias + any(".g", ".r"));
      return "FROM %s AS %s%s%s"
          .formatted(relation.sql, alias, joins ? join : "", any("", "", " WHERE " + condition()));
    }

    /** The table has a g and a cost too. */
    private String column(String shared, String own) {
      return random.nextBoolean()
          ? any("", alias + ".") + own
          : any(joins ? owner + "." : "", alias + ".") + shared;
    }

    String text() {
      return any("%s", "%s", "%s", "COALESCE(%s, '')", "NULLIF(%s, 'a')", "UPPER(%s)")
          .formatted(column("g", "r"));
    }

    String number() {
      String column =
          relation.hasBid && random.nextInt(3) == 0
              ? any("", alias + ".") + "bid.cost"
              : column("cost", "views");
      return any("%s", "%s", "%s", "%s * 2", "%s + 1", "COALESCE(%s, 3)").formatted(column);
    }

    String condition() {
      return random.nextBoolean()
          ? text() + any(" <> ''", " = ''", " <> 'a'", " IS NULL", " IS NOT NULL")
          : number() + any(" > 3", " < 40", " <> 0", " IS NOT NULL");
    }
  }
}
