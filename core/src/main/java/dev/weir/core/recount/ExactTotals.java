package dev.weir.core.recount;

import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.sample.EventBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * One query's totals by group over any amount of input. It adds events one by one in whole numbers,
 * and not through partials, so no name is too long and no sum too large. One thread owns an
 * instance.
 */
public final class ExactTotals {

  /** Divides events into classes, whose totals are kept apart. */
  public interface Classifier {
    long LEFT_OUT = -1;

    Classifier ALL_ALIKE = (paneStartMs, event) -> 0;

    long classOf(long paneStartMs, Event event);

    default EventTiming timingOf(long paneStartMs, Event event, Decoder.KafkaRecord record) {
      return EventTiming.COUNTED;
    }
  }

  private static final List<EventTiming> TIMINGS = List.of(EventTiming.values());

  // What comes before each value in a group's key.
  private static final int NULL = -1;
  private static final int NUMBER = -2;

  /** A longer text is held once for all instances, and a group's key has only its digest. */
  private static final int MOST_SPELLED_BYTES = 1024;

  /**
   * A map keeps these in a tree when their hash codes collide, which it does not do for buffers.
   */
  private record Key(ByteBuffer bytes) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return bytes.compareTo(other.bytes);
    }
  }

  private final CompiledJob compiled;
  private final Query query;
  private final int rule;
  private final Decoder decoder;
  private final Classifier classifier;
  private final int[] stratumFields;
  private final int[] groupFields;
  private final List<Aggregate> aggregates;
  private final Map<Key, Group> groups = new HashMap<>();
  private final long[] eventsByTiming = new long[TIMINGS.size()];
  private final List<Shortfall> shortfalls = new ArrayList<>();

  // The event in hand. They are reused, so that a known group allocates nothing.
  private final Event event;
  private final Event keyFields;
  private final ByteBuffer groupKey;

  private long events;
  private long invalid;
  private String unreadableSchema;
  private final NavigableMap<Long, Long> eventsWithoutSchema = new TreeMap<>();

  public ExactTotals(CompiledJob compiled, Query query, Decoder decoder) {
    this(compiled, query, decoder, Classifier.ALL_ALIKE);
  }

  public ExactTotals(CompiledJob compiled, Query query, Decoder decoder, Classifier classifier) {
    this.classifier = classifier;
    this.compiled = compiled;
    this.query = query;
    rule = compiled.validity().ruleOf(query);
    this.decoder = decoder;
    stratumFields = compiled.job().strata().stream().mapToInt(Integer::intValue).toArray();
    groupFields = query.groupBy().stream().mapToInt(Integer::intValue).toArray();
    groupKey =
        ByteBuffer.allocate(Long.BYTES + groupFields.length * (Integer.BYTES + MOST_SPELLED_BYTES));
    aggregates =
        query.measures().stream()
            .flatMap(m -> Stream.concat(Stream.of(m.numerator()), m.denominator().stream()))
            .flatMap(each -> Stream.concat(Stream.of(each), compiled.valuesIn(each).stream()))
            .distinct()
            .toList();
    event = new Event(compiled.job().fields().size());
    keyFields = new Event(compiled.job().fields().size());
  }

  /** Adds a batch of the pane that begins at a time. */
  public void add(long paneStartMs, EventBatch batch) {
    if (batch.events() > 0) {
      EventBatch.Events at = batch.open();
      decoder.beginBatch(paneStartMs, at);
      while (at.next()) {
        addEvent(paneStartMs, at);
      }
      event.clear(); // Its texts may be huge.
    }
  }

  private void addEvent(long paneStartMs, EventBatch.Events at) {
    events++;
    if (at.isTombstone() && !compiled.job().rules().isBeforeFormat4()) {
      return;
    }
    String problem = decoder.decode(at.buffer(), at.valueStart(), at.valueLength(), event);
    boolean valid = problem == null || compiled.validity().passes(rule, event);
    if (!valid) {
      if (problem.startsWith(Decoder.NO_SCHEMA)) {
        eventsWithoutSchema.merge(paneStartMs, 1L, Long::sum);
      }
      unreadableSchema = problem.contains(Decoder.UNREADABLE_SCHEMA) ? problem : unreadableSchema;
      invalid++;
    }
    boolean keyed = decoder.readKey(at.buffer(), at.keyStart(), at.keyLength(), keyFields);
    if (keyed) {
      event.copy(stratumFields, keyFields); // A well-formed key is the authority for its fields.
    }
    if (!valid) {
      if (compiled.validity().countedAs(rule, event, keyed ? keyFields : null) == null) {
        return;
      }
      event.clear();
      event.copy(stratumFields, keyFields);
    }
    boolean isAdmitted = query.where().test(event);
    long eventClass = isAdmitted ? classifier.classOf(paneStartMs, event) : Classifier.LEFT_OUT;
    if (isAdmitted && valid) {
      eventsByTiming[TIMINGS.indexOf(classifier.timingOf(paneStartMs, event, at))]++;
    }
    if (eventClass != Classifier.LEFT_OUT) {
      Group group = groupOfEvent(eventClass);
      for (int i = 0; i < aggregates.size(); i++) {
        Aggregate aggregate = aggregates.get(i);
        if (aggregate.filter().test(event)) {
          addValue(aggregate, group, i);
        }
      }
    }
  }

  private void addValue(Aggregate aggregate, Group group, int index) {
    int field = aggregate.field();
    if (!aggregate.isExtreme()) {
      group.add(index, field == Aggregate.COUNT ? 1 : event.number(field));
    } else if (event.has(field)) {
      group.raise(index, aggregate.oriented(event.number(field)));
    }
  }

  private Group groupOfEvent(long eventClass) {
    spellGroupKey(eventClass);
    Group group = groups.get(new Key(groupKey));
    if (group == null) {
      group =
          new Group(
              eventClass, query.groupBy().stream().map(this::textOf).toList(), aggregates.size());
      groups.put(
          new Key(ByteBuffer.wrap(Arrays.copyOf(groupKey.array(), groupKey.limit()))), group);
    }
    return group;
  }

  private String textOf(int field) {
    return isLong(field) ? event.text(field).intern() : event.text(field);
  }

  private boolean isLong(int field) {
    return event.textLength(field) > MOST_SPELLED_BYTES;
  }

  private byte[] digestOf(int field) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(event.textBuffer(field), event.textStart(field), event.textLength(field));
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  private void spellGroupKey(long eventClass) {
    groupKey.clear();
    for (int field : groupFields) {
      if (!event.has(field)) {
        groupKey.putInt(NULL);
      } else if (event.isNumber(field)) {
        groupKey.putInt(NUMBER).putLong(event.number(field));
      } else if (isLong(field)) {
        groupKey.putInt(event.textLength(field)).put(digestOf(field));
      } else {
        int length = event.textLength(field);
        groupKey.putInt(length).put(event.textBuffer(field), event.textStart(field), length);
      }
    }
    groupKey.putLong(eventClass).flip();
  }

  /** Adds the totals of other input, and takes over their state. */
  public ExactTotals absorb(ExactTotals other) {
    events += other.events;
    invalid += other.invalid;
    unreadableSchema = other.unreadableSchema().orElse(unreadableSchema);
    other.eventsWithoutSchema.forEach(
        (paneMs, more) -> eventsWithoutSchema.merge(paneMs, more, Long::sum));
    other.groups.forEach((key, group) -> groups.merge(key, group, Group::absorb));
    Arrays.setAll(eventsByTiming, i -> eventsByTiming[i] + other.eventsByTiming[i]);
    shortfalls.addAll(other.shortfalls);
    return this;
  }

  /** Notes events that these totals may lack, for a reason that no event shows. */
  public void note(Shortfall shortfall) {
    shortfalls.add(shortfall);
  }

  List<Shortfall> shortfalls() {
    return shortfalls;
  }

  /** Counts late events that were found beyond its input. */
  public void countLate(long more) {
    eventsByTiming[TIMINGS.indexOf(EventTiming.LATE)] += more;
  }

  /** The valid events that pass the query's WHERE, and have this timing. */
  public long events(EventTiming timing) {
    return eventsByTiming[TIMINGS.indexOf(timing)];
  }

  /** For each group, the query's measures: to 34 digits if they do not end sooner, or null. */
  public Map<List<String>, List<BigDecimal>> rows() {
    return rows(eventClass -> true);
  }

  /** The same over only some classes of events. */
  public Map<List<String>, List<BigDecimal>> rows(LongPredicate classes) {
    Map<List<String>, Group> added = new GroupMap<>();
    for (Group group : groups.values()) {
      if (classes.test(group.eventClass)) {
        added.computeIfAbsent(group.values, v -> new Group(0, v, aggregates.size())).absorb(group);
      }
    }
    Map<List<String>, List<BigDecimal>> rows = new GroupMap<>();
    for (Group group : added.values()) {
      rows.put(group.values, query.measures().stream().map(each -> value(each, group)).toList());
    }
    return rows;
  }

  private BigDecimal value(Measure measure, Group group) {
    if (measure.isExtreme()) {
      int index = aggregates.indexOf(measure.numerator());
      long units = measure.numerator().oriented(group.recent[index]);
      return group.extremes.get(index)
          ? measure.factor().apply(BigDecimal.valueOf(units), BigDecimal.ONE)
          : null;
    }
    boolean hasValues =
        compiled
            .valuesIn(measure.numerator())
            .map(count -> sum(count, group).signum() > 0)
            .orElse(true);
    BigDecimal bottom = measure.denominator().map(each -> sum(each, group)).orElse(BigDecimal.ONE);
    return hasValues && bottom.signum() != 0
        ? measure.factor().apply(sum(measure.numerator(), group), bottom)
        : null;
  }

  private BigDecimal sum(Aggregate aggregate, Group group) {
    return new BigDecimal(group.sum(aggregates.indexOf(aggregate)));
  }

  public long events() {
    return events;
  }

  /** By the start of their pane, the invalid events whose schema the registry did not have. */
  public NavigableMap<Long, Long> eventsWithoutSchema() {
    return Collections.unmodifiableNavigableMap(eventsWithoutSchema);
  }

  /** The reason of some event that is invalid only because Weir cannot read its schema. */
  public Optional<String> unreadableSchema() {
    return Optional.ofNullable(unreadableSchema);
  }

  public long invalid() {
    return invalid;
  }

  /**
   * A group's sums. Each is kept in a long, and is moved into a wider total when the long would
   * overflow.
   */
  private static final class Group {
    private final long eventClass;
    private final List<String> values;
    private final long[] recent;
    private final BigInteger[] carried;

    /** Where {@code recent} holds the greatest oriented value of a MIN or MAX, and not a sum. */
    private final BitSet extremes = new BitSet(0);

    Group(long eventClass, List<String> values, int sums) {
      this.eventClass = eventClass;
      this.values = values;
      recent = new long[sums];
      carried = new BigInteger[sums];
      Arrays.fill(carried, BigInteger.ZERO);
    }

    void add(int index, long amount) {
      try {
        recent[index] = Math.addExact(recent[index], amount);
      } catch (ArithmeticException overflow) {
        carried[index] = sum(index);
        recent[index] = amount;
      }
    }

    void raise(int index, long value) {
      recent[index] = extremes.get(index) ? Math.max(recent[index], value) : value;
      extremes.set(index);
    }

    BigInteger sum(int index) {
      return carried[index].add(BigInteger.valueOf(recent[index]));
    }

    Group absorb(Group other) {
      Arrays.setAll(carried, index -> carried[index].add(other.sum(index)));
      other.extremes.stream().forEach(index -> raise(index, other.recent[index]));
      return this;
    }
  }
}
