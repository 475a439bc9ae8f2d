package dev.weir.core.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says for which queries an event with some bad fields is still valid: for those that read none of
 * them. So a query's answers do not depend on the job's other queries and fields.
 *
 * <p>Queries that read the same fields share a <i>rule</i>, and so can share their sums. A job with
 * {@link JobTrait#ONE_VALIDITY} has one rule, which reads every field.
 */
public final class Validity {
  /**
   * What some queries ask of an event.
   *
   * @param needed for each field that they read, the events in which it must be good
   * @param keyCounts whether a key makes an invalid event count. In event time it has no window.
   * @param sources the set of those that they read
   * @param shortKeys the set of sources whose keys lack too much to make one count
   */
  private record Rule(
      Map<Integer, Condition> needed, boolean keyCounts, long sources, long shortKeys) {
    boolean takesEveryEventOf(Rule other) {
      return other.needed.entrySet().containsAll(needed.entrySet())
          && (keyCounts || !other.keyCounts)
          && (shortKeys & other.sources & ~other.shortKeys) == 0;
    }
  }

  private final Job job;
  private final List<Rule> rules = new ArrayList<>();
  private final Map<String, Integer> ruleByQuery = new HashMap<>();

  private final List<List<Integer>> lackedByKeys;

  public Validity(Job job) {
    this.job = job;
    lackedByKeys = IntStream.range(0, job.sources().count()).mapToObj(job::lackedByKeyOf).toList();
    for (Query query : job.queries()) {
      Rule rule = job.has(JobTrait.ONE_VALIDITY) ? everyField() : fieldsOf(query);
      if (!rules.contains(rule)) {
        rules.add(rule);
      }
      ruleByQuery.put(query.name(), rules.indexOf(rule));
    }
  }

  private Rule everyField() {
    Map<Integer, Condition> needed = new HashMap<>();
    IntStream.range(0, job.fields().size()).forEach(field -> needed.put(field, Condition.ALWAYS));
    return new Rule(needed, true, Sources.ALL, 0);
  }

  private Rule fieldsOf(Query query) {
    long sources = job.sourcesOf(query);
    List<Set<Integer>> read =
        IntStream.range(0, job.sources().count())
            .mapToObj(
                source -> Sources.has(sources, source) ? readIn(source, query) : Set.<Integer>of())
            .toList();
    Map<Integer, Condition> needed = new HashMap<>();
    for (int field : read.stream().flatMap(Set::stream).distinct().toList()) {
      needed.put(
          field,
          job.fields()
              .get(field)
              .computation()
              .map(how -> how.neededBy(query.name()))
              .orElseGet(() -> whereNeeded(field, sources, read)));
    }
    long shortKeys = 0;
    for (int source = 0; source < read.size(); source++) {
      for (int field : job.lackedByKeyOf(source)) {
        if (read.get(source).contains(field) && !canDoWithout(query, field)) {
          shortKeys |= 1L << source;
        }
      }
    }
    boolean keyCounts =
        !query.isInEventTime()
            && !isPlacedByFollowedRow(query)
            && !keyMakesEmptyRow(query.stated());
    return new Rule(needed, keyCounts, sources, shortKeys);
  }

  /** Whether a key alone would add to no column, and make a group that no event can have. */
  private boolean keyMakesEmptyRow(Query query) {
    return job.keyGivesStratum()
        && query.groupBy().stream()
            .filter(field -> field < job.members().size() && !job.strata().contains(field))
            .anyMatch(field -> !job.fields().get(field).optional())
        && query.measures().stream()
            .flatMap(Measure::aggregates)
            .filter(each -> each.field() == Aggregate.COUNT || job.strata().contains(each.field()))
            .noneMatch(each -> keyMayPass(each.filter()));
  }

  private boolean keyMayPass(Condition condition) {
    if (condition instanceof Condition.All all) {
      return all.parts().stream().allMatch(this::keyMayPass);
    } else if (condition instanceof Condition.Any any) {
      return any.parts().stream().anyMatch(this::keyMayPass);
    }
    return job.strata().contains(((Condition.Leaf) condition).field())
        || (condition instanceof Condition.Present test && test.negated());
  }

  /**
   * Whether a query can count an event in which a field of the stratum is null. No group can be.
   */
  private boolean canDoWithout(Query query, int field) {
    return !query.groupBy().contains(field);
  }

  /**
   * Whether a followed table's row decides an event's group, or whether it counts. By its key alone
   * an event whose row is unknown would pass for one that has none.
   */
  private boolean isPlacedByFollowedRow(Query query) {
    return Stream.concat(query.groupBy().stream(), query.where().fields())
        .anyMatch(job::needsFollowedRow);
  }

  /** It leaves out only the sources that it must, so that more queries can share a rule. */
  private Condition whereNeeded(int member, long sources, List<Set<Integer>> read) {
    Sources all = job.sources();
    return all.only(
        all.where(
            source ->
                read.get(source).contains(member)
                    || !Sources.has(sources, source)
                    || all.list().get(source).columns().get(member).isConstant()));
  }

  /** The fields that a query reads in the events of one source. */
  private Set<Integer> readIn(int source, Query query) {
    Set<Integer> read =
        new HashSet<>(query.fieldsBeside(job.sources().testedBy(query.where(), source)).toList());
    for (int field = job.fields().size() - 1; field >= job.members().size(); field--) {
      FieldComputation how = job.fields().get(field).computation().orElseThrow();
      Condition used = how.neededByQuery().get(query.name());
      if (read.contains(field) || (used != null && job.sources().admits(used, source))) {
        read.add(field);
        read.addAll(how.formula().inputsIn(source));
      }
    }
    read.removeIf(field -> DroppedTime.is(job.fields().get(field)));
    return read;
  }

  public int ruleOf(Query query) {
    return ruleByQuery.get(query.name());
  }

  /**
   * The number that follows the queries' rules. It stands for a rule that any well-formed value
   * passes, whatever its fields.
   */
  public int loosestRule() {
    return rules.size();
  }

  /** A rule that takes every event which one of some queries does, and is theirs if it can be. */
  int ruleCovering(List<Query> queries) {
    List<Integer> theirs = queries.stream().map(this::ruleOf).toList();
    return theirs.stream()
        .filter(one -> theirs.stream().map(rules::get).allMatch(rules.get(one)::takesEveryEventOf))
        .findFirst()
        .orElse(loosestRule());
  }

  /** Whether every event that is valid for the second query is valid for the first. */
  public boolean takesEveryEvent(Query query, Query of) {
    return rules.get(ruleOf(query)).takesEveryEventOf(rules.get(ruleOf(of)));
  }

  /** Those that a query reads, computed or not, with those that they are computed from. */
  public Stream<Field> fieldsReadBy(Query query) {
    return rules.get(ruleOf(query)).needed.keySet().stream().map(job.fields()::get);
  }

  /** The fields of events themselves that a query reads, directly or through computed ones. */
  public Set<Field> membersReadBy(Query query) {
    return fieldsReadBy(query)
        .filter(field -> field.computation().isEmpty())
        .collect(Collectors.toSet());
  }

  /** Whether a rule's queries read a source. An event of another is never invalid for them. */
  public boolean reads(int rule, int source) {
    return Sources.has(rules.get(rule).sources, source);
  }

  /** Whether any query of a source reads a field. */
  public boolean isRead(int field, int source) {
    return rules.stream().anyMatch(r -> needs(r, field, source));
  }

  private boolean needs(Rule rule, int field, int source) {
    return Sources.has(rule.sources, source)
        && rule.needed.containsKey(field)
        && job.sources().admits(rule.needed.get(field), source);
  }

  /** Whether any query reads a field. */
  public boolean isRead(int field) {
    return rules.stream().anyMatch(rule -> rule.needed.containsKey(field));
  }

  /** Whether an event whose decode gave a reason is valid by a rule all the same. */
  public boolean passes(int rule, Event event) {
    if (!event.hasBadFields() || rule == loosestRule()) {
      return event.hasBadFields();
    }
    Map<Integer, Condition> needed = rules.get(rule).needed;
    for (int field = 0; field < job.fields().size(); field++) {
      if (event.isBad(field) && needed.containsKey(field) && needed.get(field).test(event)) {
        return false;
      }
    }
    return true;
  }

  /**
   * What such an event counts as by a rule: itself, its key alone, or null for nothing.
   *
   * @param key an event with only the fields of the record's key, or null if that is not well
   *     formed
   */
  public Event countedAs(int rule, Event event, Event key) {
    if (passes(rule, event)) {
      return event;
    }
    if (key == null || rule == loosestRule()) {
      return key;
    }
    return rules.get(rule).keyCounts
            && !Sources.has(rules.get(rule).shortKeys, job.sources().numberOf(key))
        ? key
        : null;
  }

  /** Makes null those fields of a {@linkplain Decoder#readShortKey short key} that it lacked. */
  public void dropStandIns(Event key) {
    lackedByKeys.get(job.sources().numberOf(key)).forEach(key::setNull);
  }
}
