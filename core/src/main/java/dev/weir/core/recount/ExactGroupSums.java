package dev.weir.core.recount;

import static dev.weir.core.job.EventColumns.MOST_ROWS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.aggregate.AggregateFunction;
import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.aggregate.SketchColumn;
import dev.weir.core.aggregate.StateColumn;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.GroupKey;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.RecordLimits;
import dev.weir.core.scan.Selection;
import dev.weir.core.scan.WhereStage;
import dev.weir.core.sketch.Sketch;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One query's aggregates for each group and class of events, in whole numbers. No name is too long
 * and no sum too large. One thread owns an instance.
 */
final class ExactGroupSums {

  // What comes before each value in a group's key.
  private static final int NULL = -1;
  private static final int NUMBER = -2;
  private static final int DIGEST = -3;

  private static final int DIGEST_BYTES = 32;
  private static final HexFormat HEX = HexFormat.of();

  /** A longer text is held once for all instances, and a group's key has only its digest. */
  private static final int MOST_SPELLED_BYTES = 1024;

  /** The keys of many rows are looked up together, so that their cache misses overlap. */
  private static final int BYTES_SPELLED_AT_ONCE = 8 << 10;

  private static final int NO_KEY = -1;

  private final CompiledJob compiled;
  private final Query query;
  private final Predicate<List<String>> needsItems;
  private final int[] groupFields;
  private final boolean hasSketches;
  private final List<Aggregate> aggregates;

  /** A key is a group's values and then a class. Each aggregate has a column by key. */
  private final GroupDictionary keys = new GroupDictionary();

  private final List<StateColumn> states;

  /** For each aggregate, what filters rows and adds them. */
  private final List<Consumer<Selection>> adders;

  /** The texts that are too long for a key, by their digests in hexadecimal. */
  private final Map<String, String> longTexts = new HashMap<>();

  private long[] usedByKey = {};

  // They are reused, so that a known group allocates nothing.
  private final Event event;
  private final int[] keyOfRow = new int[MOST_ROWS];

  // The keys that are being looked up.
  private final ByteBuffer spelled;
  private final int[] spelledRows = new int[MOST_ROWS];
  private final int[] starts = new int[MOST_ROWS];
  private final int[] lengths = new int[MOST_ROWS];
  private final int[] found = new int[MOST_ROWS];

  /** A group for which {@code needsItems} holds has exact percentiles and distinct counts. */
  ExactGroupSums(CompiledJob compiled, Query query, Predicate<List<String>> needsItems) {
    this.compiled = compiled;
    this.query = query;
    this.needsItems = needsItems;
    groupFields = query.groupBy().stream().mapToInt(Integer::intValue).toArray();
    hasSketches = query.hasSketches();
    int longestKey = Long.BYTES + groupFields.length * (Integer.BYTES + MOST_SPELLED_BYTES);
    spelled = ByteBuffer.allocate(BYTES_SPELLED_AT_ONCE + longestKey);
    aggregates =
        query.measures().stream()
            .flatMap(m -> Stream.concat(Stream.of(m.numerator()), m.denominator().stream()))
            .flatMap(each -> Stream.concat(Stream.of(each), compiled.valuesIn(each).stream()))
            .distinct()
            .toList();
    states = newStates();
    adders = aggregates.stream().map(this::adderOf).toList();
    event = new Event(compiled.job().fields().size());
  }

  private Consumer<Selection> adderOf(Aggregate aggregate) {
    StateColumn state = states.get(aggregates.indexOf(aggregate));
    return new WhereStage(compiled.job(), aggregate.filter())
        .into(rows -> addColumn(aggregate, state, rows));
  }

  List<Aggregate> aggregates() {
    return aggregates;
  }

  /** See {@link SketchColumn#beginDraw}. */
  void beginDraw(long name) {
    aggregates.stream().filter(Aggregate::isSketch).forEach(each -> sketches(each).beginDraw(name));
  }

  private SketchColumn sketches(Aggregate aggregate) {
    return (SketchColumn) states.get(aggregates.indexOf(aggregate));
  }

  /**
   * Adds some rows.
   *
   * @param classes by row, its class or {@link ExactTotals.Classifier#LEFT_OUT}
   * @param isUsed by row, whether it is a valid event that is in all of its windows
   */
  void add(Selection rows, long[] classes, boolean[] isUsed) {
    for (int done = 0; done < rows.size(); ) {
      done = findKeys(rows, done, classes, isUsed);
    }
    for (int i = 0; i < adders.size(); i++) {
      states.get(i).reserve(keys.size());
      adders.get(i).accept(rows);
    }
    event.clear(); // Its texts may be huge.
  }

  /** Finds as many rows' keys as can be spelled at once, and says before which it stopped. */
  private int findKeys(Selection rows, int from, long[] classes, boolean[] isUsed) {
    spelled.clear();
    int count = 0;
    int to = from;
    for (; to < rows.size() && spelled.position() <= BYTES_SPELLED_AT_ONCE; to++) {
      int row = rows.row(to);
      keyOfRow[row] = NO_KEY;
      if (classes[row] != ExactTotals.Classifier.LEFT_OUT) {
        rows.columns().copyTo(groupFields, row, event);
        starts[count] = spelled.position();
        spellGroupKey(event, classes[row]);
        lengths[count] = spelled.position() - starts[count];
        spelledRows[count++] = row;
      }
    }
    int known = keys.size();
    keys.addAll(spelled.array(), starts, lengths, count, found);
    for (int i = 0; i < count; i++) {
      keyOfRow[spelledRows[i]] = found[i];
      countUsed(found[i], isUsed[spelledRows[i]] ? 1 : 0);
    }
    for (int key = known; hasSketches && key < keys.size(); key++) {
      keepItemsIfNeeded(key);
    }
    return to;
  }

  private void keepItemsIfNeeded(int key) {
    ByteBuffer name = ByteBuffer.wrap(keys.names().buffer()).position(keys.names().start(key));
    if (needsItems.test(valuesAt(name))) {
      aggregates.stream().filter(Aggregate::isSketch).forEach(its -> sketches(its).keepItems(key));
    }
  }

  private void addColumn(Aggregate aggregate, StateColumn state, Selection rows) {
    int field = aggregate.field();
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.row(i);
      if (keyOfRow[row] == NO_KEY) {
        continue;
      }
      if (field == Aggregate.COUNT) {
        state.add(keyOfRow[row], 1);
      } else if (rows.columns().has(field, row)) {
        state.add(keyOfRow[row], itemOf(aggregate, rows.columns(), row));
      }
    }
  }

  private long itemOf(Aggregate aggregate, EventColumns columns, int row) {
    if (!aggregate.isSketch()) {
      return columns.number(aggregate.field(), row);
    }
    columns.copyTo(aggregate.field(), row, event);
    return SketchBounds.item(aggregate, event);
  }

  /** The values by which the query groups an event. */
  List<String> groupOf(Event of) {
    spelled.clear();
    spellGroupKey(of, 0);
    return valuesAt(spelled.flip());
  }

  /** Adds the sums of other input, and takes over their state. */
  void absorb(ExactGroupSums other) {
    longTexts.putAll(other.longTexts);
    for (int theirs = 0; theirs < other.keys.size(); theirs++) {
      int key = keys.add(other.keys.names(), theirs);
      other.addTo(states, key, theirs);
      countUsed(key, other.usedByKey[theirs]);
    }
  }

  Set<Long> classes() {
    return IntStream.range(0, keys.size()).mapToObj(this::classOf).collect(Collectors.toSet());
  }

  private long classOf(int key) {
    GroupNames names = keys.names();
    return ByteBuffer.wrap(names.buffer())
        .getLong(names.start(key) + names.length(key) - Long.BYTES);
  }

  /** One for each group and class. */
  int size() {
    return keys.size();
  }

  /** See {@link ExactTotals#addSums}. */
  void addSums(
      List<String> group,
      List<Aggregate> sums,
      double[] units,
      Map<Aggregate, Sketch> sketches,
      RecordLimits limits) {
    event.setGroup(compiled.job().fields(), query.groupBy(), group);
    spelled.clear();
    spellGroupKey(event, 0);
    int key = keys.add(spelled.array(), 0, spelled.position());
    states.forEach(state -> state.reserve(keys.size()));
    sketches.forEach((aggregate, sketch) -> sketches(aggregate).merge(key, sketch));
    countUsed(
        key,
        IntStream.range(0, units.length)
            .mapToLong(i -> limits.fewestEvents(sums.get(i), units[i]))
            .max()
            .orElse(0));
    for (int i = 0; i < units.length; i++) {
      if (!Double.isNaN(units[i])) {
        states.get(aggregates.indexOf(sums.get(i))).add(key, (long) units[i]);
        // Such a count only tells null from 0.
        compiled
            .valuesIn(sums.get(i))
            .filter(count -> !sums.contains(count))
            .ifPresent(count -> states.get(aggregates.indexOf(count)).add(key, 1));
      }
    }
  }

  private void countUsed(int key, long more) {
    usedByKey = FlatArrays.reserve(usedByKey, key + 1);
    usedByKey[key] += more;
  }

  /** Gives how many events at least are in a group's sums, perhaps in several parts. */
  void forEachUsed(ObjLongConsumer<List<String>> receiver) {
    ByteBuffer held = ByteBuffer.wrap(keys.names().buffer());
    for (int key = 0; key < keys.size(); key++) {
      receiver.accept(valuesAt(held.position(keys.names().start(key))), usedByKey[key]);
    }
  }

  private List<StateColumn> newStates() {
    return aggregates.stream().map(each -> AggregateFunction.of(each).newState()).toList();
  }

  private static byte[] digestOf(Event of, int field) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(of.textBuffer(field), of.textStart(field), of.textLength(field));
      return digest.digest();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  private void spellGroupKey(Event of, long eventClass) {
    for (int field : groupFields) {
      if (!of.has(field)) {
        spelled.putInt(NULL);
      } else if (of.isNumber(field)) {
        spelled.putInt(NUMBER).putLong(of.number(field));
      } else if (of.textLength(field) > MOST_SPELLED_BYTES) {
        byte[] digest = digestOf(of, field);
        longTexts.computeIfAbsent(HEX.formatHex(digest), first -> of.text(field).intern());
        spelled.putInt(DIGEST).put(digest);
      } else {
        int length = of.textLength(field);
        spelled.putInt(length).put(of.textBuffer(field), of.textStart(field), length);
      }
    }
    spelled.putLong(eventClass);
  }

  void forEachGroup(LongPredicate classes, BiConsumer<List<String>, ExactGroup> receiver) {
    GroupNames names = keys.names();
    GroupDictionary groups = new GroupDictionary();
    List<StateColumn> added = newStates();
    for (int key = 0; key < names.size(); key++) {
      int length = names.length(key) - Long.BYTES;
      if (classes.test(classOf(key))) {
        addTo(added, groups.add(names.buffer(), names.start(key), length), key);
      }
    }
    List<StateColumn> columns =
        query.measures().stream().map(m -> added.get(aggregates.indexOf(m.numerator()))).toList();
    for (int number = 0; number < groups.size(); number++) {
      int group = number;
      Function<Aggregate, Optional<BigDecimal>> exact =
          each -> added.get(aggregates.indexOf(each)).exact(group);
      receiver.accept(
          valuesAt(ByteBuffer.wrap(groups.names().buffer()).position(groups.names().start(group))),
          new ExactGroup(
              query.measures().stream().map(each -> value(each, exact)).toList(), columns, group));
    }
  }

  private void addTo(List<StateColumn> others, int theirNumber, int key) {
    for (int i = 0; i < states.size(); i++) {
      others.get(i).reserve(theirNumber + 1);
      others.get(i).merge(theirNumber, states.get(i), key);
    }
  }

  /** Reads what {@link #spellGroupKey} wrote. */
  private List<String> valuesAt(ByteBuffer key) {
    String[] values = new String[groupFields.length];
    for (int i = 0; i < values.length; i++) {
      int length = key.getInt();
      values[i] =
          switch (length) {
            case NULL -> null;
            case NUMBER -> Long.toString(key.getLong());
            case DIGEST -> longTexts.get(HEX.formatHex(next(key, DIGEST_BYTES)));
            default -> new String(next(key, length), UTF_8);
          };
    }
    return new GroupKey(values);
  }

  private static byte[] next(ByteBuffer key, int length) {
    byte[] bytes = new byte[length];
    key.get(bytes);
    return bytes;
  }

  private BigDecimal value(Measure measure, Function<Aggregate, Optional<BigDecimal>> exact) {
    boolean hasValues =
        compiled
            .valuesIn(measure.numerator())
            .flatMap(exact)
            .map(count -> count.signum() > 0)
            .orElse(true);
    BigDecimal bottom = measure.denominator().flatMap(exact).orElse(BigDecimal.ONE);
    return exact
        .apply(measure.numerator())
        .filter(top -> hasValues && bottom.signum() != 0)
        .map(top -> measure.factor().apply(top, bottom))
        .orElse(null);
  }
}
