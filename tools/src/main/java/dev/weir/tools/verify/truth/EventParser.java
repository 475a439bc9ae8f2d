package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Each;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.EventTimeSlotFormula;
import dev.weir.core.job.Field;
import dev.weir.core.job.FieldFormula;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobSource;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Unique;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;

/** The contract's rules for keys and values, on the JDK's UTF-8 decoder and Jackson. */
public final class EventParser {

  /** In place of a value that is damaged or too long. Any other empty array is an empty value. */
  public static final byte[] NOT_READ = {};

  private static final int DEEPEST_NESTING = 1000;
  private static final int FRAME_BYTES = 5;
  private static final Pattern UTF_16 = Pattern.compile("[\\xFE\\xFF]{2}");
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  /**
   * Matches each escape in turn, a surrogate pair as one, half of a pair as group 1, and the
   * replacement character as group 2.
   */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\u(?i:d[89ab]..)\\\\u(?i:d[c-f]..)|(\\\\u(?i:d[89a-f][0-9a-f]{2}))|(\\\\u(?i:fffd))|\\\\.");

  private final JsonFactory json =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(DEEPEST_NESTING)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private final Job job;
  private final int sourceNumber;
  private final int members;
  private final List<Integer> keyFields;
  private final FieldFormula[] formulas;
  private long paneMs = Long.MIN_VALUE;

  /** The timestamp of the record in hand. */
  private long recordMs = -1;

  // Null unless the job has several sources: one of them, and a parser of its own fields.
  private final JobSource source;
  private final EventParser ofSource;

  private final Map<String, BitSet> readByQuery = new HashMap<>();

  private final Map<Unique, EventParser> idParsers = new HashMap<>();
  private final boolean readsIds;

  /** Null for JSON. */
  private final BinaryEventParser binary;

  private final Member top = new Member();

  /** For each slot of event time, the field that holds its time. */
  private final Map<Integer, Integer> slots = new HashMap<>();

  /** A member that is some fields' value, or is on the way to them. */
  private static final class Member {
    final Map<String, Member> inner = new HashMap<>();
    final List<Integer> fields = new ArrayList<>();
    final List<Integer> fieldsBelow = new ArrayList<>();

    /** Those below it whose next step is no index, and so cannot lead into an array. */
    final List<Integer> fieldsByName = new ArrayList<>();
  }

  /** One event as it was read. Its fields are null if it is not well formed. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Read(Object[] fields, BitSet bad) {
    static final Read ILL_FORMED = new Read(null, null);
  }

  public EventParser(Job job) {
    this(job, 0);
  }

  /** For the records of one of a job's sources. */
  public EventParser(Job job, int number) {
    source = job.sources().areSeveral() ? job.sources().list().get(number) : null;
    ofSource = source == null ? null : new EventParser(SourceJobs.of(job, number));
    this.job = job;
    sourceNumber = number;
    readsIds = job.members().stream().anyMatch(field -> field.reading().isId());
    members = job.members().size();
    keyFields = job.keyFields();
    formulas = new FieldFormula[job.fields().size()];
    for (int field = members; field < formulas.length; field++) {
      formulas[field] = job.fields().get(field).computation().orElseThrow().formula();
    }
    job.queries()
        .forEach(
            query -> readByQuery.put(query.name(), SqlEvaluator.fieldsRead(job, query, number)));
    for (int slot : job.slotFields()) {
      slots.put(slot, EventTimeSlotFormula.of(job.fields().get(slot)).orElseThrow().timeField());
    }
    binary =
        source != null || job.encoding().kind() == Encoding.Kind.JSON
            ? null
            : new BinaryEventParser(job.encoding(), !job.has(JobTrait.STRICT_VALUES), readsIds);
    for (int field = 0; field < members; field++) {
      Member member = top;
      for (String name : job.fields().get(field).path()) {
        member.fieldsBelow.add(field);
        if (!BinaryEventParser.isIndex(name)) {
          member.fieldsByName.add(field);
        }
        member = member.inner.computeIfAbsent(name, unused -> new Member());
      }
      member.fields.add(field);
    }
  }

  /** Says which pane the next records are in, which matters if a table follows a topic. */
  void beginPane(long startMs) {
    if (startMs != paneMs) {
      Map<Object, Object> shared = new HashMap<>();
      for (int field = members; field < formulas.length; field++) {
        formulas[field] = formulas[field].inPane(startMs, shared);
      }
      paneMs = startMs;
    }
  }

  /** Reads a record, whose key and value may each be null. */
  public ParsedEvent parse(byte[] key, byte[] value) {
    return parseAll(key, value).get(0);
  }

  /** The same for a record that may hold any number of events. */
  public List<ParsedEvent> parseAll(byte[] key, byte[] value) {
    return parse(key, value, List.of(), fields -> {});
  }

  /**
   * The same, but a valid event's slots of event time hold the time itself, so that the verifier
   * places it by its own rule.
   */
  List<ParsedEvent> parseAll(byte[] key, byte[] value, long recordTimeMs, Header... headers) {
    (source == null ? this : ofSource).recordMs = recordTimeMs;
    return parse(
        key,
        value,
        List.of(headers),
        fields ->
            slots.forEach(
                (slot, time) ->
                    fields[slot] =
                        time == EventTimeSlotFormula.RECORD_TIME
                            ? (Object) recordTimeMs
                            : fields[time]));
  }

  /** A record's id, or null if it has no legal one. */
  Object idOf(Unique unique, byte[] key, byte[] value, Header... headers) {
    EventParser ofIds =
        idParsers.computeIfAbsent(unique, its -> new EventParser(its.jobOfIds(job, sourceNumber)));
    if (value == null) {
      return null;
    } else if (ofIds.job.fields().get(0).isInHeader()) {
      Object[] id = new Object[1];
      ofIds.readHeader(0, List.of(headers), id, new BitSet());
      return id[0];
    }
    Object[] fields = ofIds.readMembers(key, value, List.of(headers)).get(0).fields;
    return fields == null ? null : fields[0];
  }

  private List<ParsedEvent> parse(
      byte[] key, byte[] value, List<Header> headers, Consumer<Object[]> setSlots) {
    if (value == null && !job.has(JobTrait.STRICT_VALUES)) {
      return List.of(ParsedEvent.TOMBSTONE);
    }
    Object[] fromKey = source == null ? readKey(key) : stratumOfKey(key);
    List<ParsedEvent> events = new ArrayList<>(1);
    for (Read read : (source == null ? this : ofSource).readMembers(key, value, headers)) {
      events.add(judge(source == null ? read : throughSource(key, read), fromKey, setSlots));
    }
    return events;
  }

  private ParsedEvent judge(Read read, Object[] fromKey, Consumer<Object[]> setSlots) {
    Object[] fields = read.fields;
    BitSet bad = read.bad;
    if (fields == null) {
      return byQuery(query -> invalid(query, fromKey));
    }
    SqlEvaluator.compute(job, members, formulas, fields, bad);
    if (fromKey != null) {
      for (int field : keyFields) {
        fields[field] = fromKey[field] == null ? fields[field] : fromKey[field];
      }
    }
    setSlots.accept(fields);
    ParsedEvent whole = new ParsedEvent(Arrays.asList(fields), true);
    return bad.isEmpty()
        ? whole
        : byQuery(query -> isSpoilt(query, bad, whole) ? invalid(query, fromKey) : whole);
  }

  private List<Read> readMembers(byte[] key, byte[] value, List<Header> headers) {
    List<Read> all;
    try {
      all = binary == null ? readJson(value) : readBinary(key, value);
    } catch (IOException illFormed) {
      return List.of(Read.ILL_FORMED);
    }
    all.forEach(read -> complete(read.fields, headers, read.bad));
    return all.size() > job.mostItems() ? List.of(Read.ILL_FORMED) : all;
  }

  private void complete(Object[] fields, List<Header> headers, BitSet bad) {
    for (int i = 0; fields != null && i < members; i++) {
      if (job.fields().get(i).isInHeader()) {
        readHeader(i, headers, fields, bad);
      }
      if (fields[i] == null && !job.fields().get(i).optional()) {
        bad.set(i);
      }
    }
  }

  private Read throughSource(byte[] key, Read read) {
    Object[] own = read.fields;
    if (own == null) {
      return read;
    }
    BitSet bad = new BitSet();
    Object[] ownKey = source.keyGivesAll(keyFields) ? null : ofSource.readKey(key);
    if (ownKey != null) {
      source.key().forEach(field -> own[field] = ownKey[field]);
    }
    for (int member = 0; member < members; member++) {
      JobSource.Value column = source.columns().get(member);
      bad.set(member, !column.isConstant() && read.bad.get(column.field()));
    }
    return new Read(columns(IntStream.range(0, members).boxed().toList(), own), bad);
  }

  private Object[] stratumOfKey(byte[] key) {
    Object[] own = ofSource.readKey(key);
    return own == null ? null : columns(keyFields, own);
  }

  /** Some of the job's members, given a source's own fields. */
  private Object[] columns(List<Integer> wanted, Object[] own) {
    Object[] fields = new Object[job.fields().size()];
    for (int member : wanted) {
      JobSource.Value column = source.columns().get(member);
      fields[member] = column.isConstant() ? column.constant() : own[column.field()];
    }
    return fields;
  }

  private void readHeader(int index, List<Header> headers, Object[] fields, BitSet illegal) {
    Field field = job.fields().get(index);
    String name = field.reading().header().orElseThrow();
    byte[] bytes =
        headers.stream()
            .filter(header -> header.key().equals(name))
            .reduce((earlier, later) -> later)
            .map(Header::value)
            .orElse(null);
    Object found = OtherSpellings.plain(field, decode(bytes), recordMs);
    fields[index] = found == null ? null : LegalValues.legal(field, found);
    illegal.set(
        index, found == null ? bytes != null && decode(bytes) == null : fields[index] == null);
  }

  private boolean isSpoilt(Query query, BitSet bad, ParsedEvent event) {
    return bad.stream()
        .filter(readByQuery.get(query.name())::get)
        .anyMatch(field -> SqlEvaluator.needs(job, query, field, event.fields()));
  }

  private ParsedEvent invalid(Query query, Object[] fromKey) {
    boolean lacksTime = query.isInEventTime() && !job.has(JobTrait.ONE_VALIDITY);
    boolean lacksRow =
        Stream.concat(query.groupBy().stream(), query.where().fields())
            .anyMatch(job::needsFollowedRow);
    return fromKey == null
            || lacksRow
            || !job.keyGivesStratum()
            || lacksTime
            || hasNoUseForAKey(query.stated())
            || keyFields.stream().anyMatch(f -> fromKey[f] == null && query.groupBy().contains(f))
        ? ParsedEvent.NOTHING
        : new ParsedEvent(Arrays.asList(fromKey), false);
  }

  /**
   * A query that groups by a required field outside the key, and has no column that a key feeds.
   */
  private boolean hasNoUseForAKey(Query query) {
    boolean needsMore = false;
    for (int field : query.groupBy()) {
      Field group = job.fields().get(field);
      needsMore |= group.computation().isEmpty() && !group.optional() && !keyFields.contains(field);
    }
    return needsMore
        && query.measures().stream()
            .flatMap(Measure::aggregates)
            .allMatch(
                each ->
                    (each.field() != Aggregate.COUNT && !keyFields.contains(each.field()))
                        || failsOnNulls(each.filter()));
  }

  /** Whether a condition fails whatever the key, if every other field is null. */
  private boolean failsOnNulls(Condition condition) {
    if (condition instanceof Condition.Leaf leaf) {
      return !keyFields.contains(leaf.field())
          && !(leaf instanceof Condition.Present test && test.negated());
    }
    return condition instanceof Condition.All all
        ? all.parts().stream().anyMatch(this::failsOnNulls)
        : ((Condition.Any) condition).parts().stream().allMatch(this::failsOnNulls);
  }

  private ParsedEvent byQuery(Function<Query, ParsedEvent> meaning) {
    ParsedEvent first = meaning.apply(job.queries().get(0));
    Map<String, ParsedEvent> exceptions = new HashMap<>();
    job.queries().forEach(query -> exceptions.put(query.name(), meaning.apply(query)));
    exceptions.values().removeIf(first::equals);
    return new ParsedEvent(first.fields(), first.valid(), exceptions);
  }

  /** The fields that a key gives, or null if it is not well formed. */
  private Object[] readKey(byte[] key) {
    String text = decode(key);
    if (text == null
        || job.keySeparator().isEmpty()
        || (!job.has(JobTrait.STRICT_VALUES) && isSerialized(text))) {
      return null;
    }
    String separator = job.keySeparator().get().toString();
    Object[] fields = new Object[job.fields().size()];
    int start = 0;
    for (int index : keyFields) {
      if (start > text.length()) {
        return null;
      }
      int found = text.indexOf(separator, start);
      int end = found < 0 ? text.length() : found;
      fields[index] = keyPart(job.fields().get(index), text.substring(start, end));
      if (fields[index] == null) {
        return null;
      }
      start = end + 1;
    }
    return start > text.length() ? fields : null;
  }

  private static boolean isSerialized(String key) {
    return key.length() > 1
        && (key.charAt(0) < ' '
            || (key.startsWith("\"") && key.endsWith("\""))
            || key.startsWith("{\"")
            || key.startsWith("[\"")
            || key.startsWith("Struct{"));
  }

  private static Object keyPart(Field field, String part) {
    if (part.isEmpty()) {
      return null;
    }
    if (field.isText() || !field.reading().isLiteral()) {
      return LegalValues.legal(field, OtherSpellings.plain(field, part, null));
    }
    if (part.equals("true") || part.equals("false")) {
      return LegalValues.legal(field, Boolean.valueOf(part));
    }
    return LegalValues.legal(
        field, JSON_NUMBER.matcher(part).matches() ? LegalValues.number(part) : part);
  }

  private List<Read> readBinary(byte[] key, byte[] value) throws IOException {
    Object event = value == NOT_READ ? null : binary.parse(value);
    if (event == null) {
      return List.of(Read.ILL_FORMED);
    }
    List<Read> all = new ArrayList<>();
    List<String> lists = job.encoding().each().map(Each::path).orElse(List.of());
    for (List<String> item : BinaryEventParser.pathsOfItems(event, lists)) {
      all.add(readBinary(readKey(key), event, item));
    }
    return all;
  }

  /** Given the path of the item in hand, with an index at each list. */
  private Read readBinary(Object[] fromKey, Object event, List<String> item) {
    BitSet illegal = new BitSet();
    Object[] fields = new Object[job.fields().size()];
    for (int i = 0; i < members; i++) {
      Field field = job.fields().get(i);
      Object found =
          OtherSpellings.plain(
              field,
              BinaryEventParser.valueOf(item.isEmpty() ? field : inItem(field, item), event),
              recordMs);
      Object legal = LegalValues.legalBinary(field, found);
      fields[i] = legal == null && fromKey != null ? fromKey[i] : legal;
      illegal.set(i, found != null && fields[i] == null);
    }
    return new Read(fields, illegal);
  }

  private Field inItem(Field field, List<String> item) {
    List<String> path = new ArrayList<>(field.path());
    if (job.encoding().each().orElseThrow().hasOnlyItems()) {
      path.addAll(0, item);
    }
    for (int step = 0; step < path.size(); step++) {
      path.set(step, path.get(step).equals(Each.ITEM) ? item.get(step) : path.get(step));
    }
    return field.at(path);
  }

  private List<Read> readJson(byte[] value) throws IOException {
    Each each = job.encoding().each().orElse(null);
    if (each == null || value == NOT_READ) {
      return List.of(readValue(value));
    }
    byte[] bare = withoutFrame(value);
    if (each.path().isEmpty()) {
      String bytes = new String(bare, ISO_8859_1);
      return UTF_16.matcher(bytes).lookingAt()
          ? List.of(Read.ILL_FORMED)
          : JsonItems.linesOf(bytes).stream()
              .map(line -> readValue(line.getBytes(ISO_8859_1)))
              .toList();
    }
    String text = decode(bare);
    text = text == null ? "" : withoutHalfPairs(JsonItems.withoutByteOrderMark(text));
    if (text.strip().startsWith("n")) {
      return List.of(Read.ILL_FORMED);
    }
    if (each.hasOnlyItems()) {
      return JsonItems.itemsAt(json, text, List.of()).stream()
          .map(item -> readValue(item.getBytes(UTF_8)))
          .toList();
    }
    List<Read> all = new ArrayList<>();
    readItems(text, top, each.path(), new Read(new Object[job.fields().size()], new BitSet()), all);
    return all;
  }

  /** Reads a record or an item over what those above it gave, and then the lists within it. */
  private void readItems(String text, Member member, List<String> rest, Read above, List<Read> into)
      throws IOException {
    int list = rest.indexOf(Each.ITEM);
    List<String> items =
        list < 0 ? List.of() : JsonItems.itemsAt(json, text, rest.subList(0, list));
    Read own = new Read(above.fields.clone(), (BitSet) above.bad.clone());
    try (JsonParser parser = json.createParser(text)) {
      parser.nextToken();
      read(parser, member, own.fields, own.bad);
    }
    if (list < 0) {
      into.add(own);
    }
    Member inner = member;
    for (String step : rest.subList(0, list + 1)) {
      inner = inner == null ? null : inner.inner.get(step);
    }
    for (String item : items) {
      readItems(item, inner, rest.subList(list + 1, rest.size()), own, into);
    }
  }

  private byte[] withoutFrame(byte[] value) {
    boolean isFramed =
        !job.has(JobTrait.STRICT_VALUES) && value.length > FRAME_BYTES && value[0] == 0;
    return isFramed ? Arrays.copyOfRange(value, FRAME_BYTES, value.length) : value;
  }

  private Read readValue(byte[] value) {
    BitSet illegal = new BitSet();
    return new Read(readValue(value, illegal), illegal);
  }

  /** The fields of a value, or null if it is not one JSON object. */
  private Object[] readValue(byte[] value, BitSet illegal) {
    String text = decode(value == null ? null : withoutFrame(value));
    if (text == null) {
      return null;
    }
    Object[] fields = new Object[job.fields().size()];
    try (JsonParser parser = json.createParser(withoutHalfPairs(text))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      read(parser, top, fields, illegal);
      return parser.nextToken() == null ? fields : null;
    } catch (IOException notJson) {
      return null;
    }
  }

  /** Reads the value that has just begun. The last member of a name is the one that counts. */
  private void read(JsonParser parser, Member member, Object[] fields, BitSet illegal)
      throws IOException {
    if (member == null) {
      parser.skipChildren();
      return;
    }
    for (int field : member.fieldsBelow) {
      fields[field] = null;
      illegal.clear(field);
    }
    for (int index : member.fields) {
      Field field = job.fields().get(index);
      Object found = OtherSpellings.plain(field, scalar(parser, field), recordMs);
      fields[index] = LegalValues.legal(field, found);
      illegal.set(index, fields[index] == null && found != null);
    }
    List<String> held = new ArrayList<>();
    if (parser.currentToken() == JsonToken.START_OBJECT) {
      for (String name; (name = parser.nextFieldName()) != null; ) {
        if (held.isEmpty() && member != top) {
          held.add(name);
        }
        parser.nextToken();
        read(parser, member.inner.get(name), fields, illegal);
      }
    } else if (parser.currentToken() == JsonToken.START_ARRAY && !job.has(JobTrait.STRICT_VALUES)) {
      for (int item = 0; parser.nextToken() != JsonToken.END_ARRAY; item++) {
        held.add(parser.getText());
        member.fieldsByName.forEach(illegal::set);
        read(parser, member.inner.get(Integer.toString(item)), fields, illegal);
      }
    } else if (parser.currentToken() == JsonToken.VALUE_STRING
        && !member.fieldsBelow.isEmpty()
        && LegalValues.hidesMembers(parser.getText())) {
      member.fieldsBelow.forEach(illegal::set);
    } else {
      parser.skipChildren();
    }
    if (!held.isEmpty() && LegalValues.isUnsent(held)) {
      for (int field : member.fieldsBelow) {
        fields[field] = null;
        illegal.set(field);
      }
    }
  }

  /** Null only for JSON's null. A number that is not the plainest is given as it is spelt. */
  private static Object scalar(JsonParser parser, Field field) throws IOException {
    JsonToken token = parser.currentToken();
    if (token.isNumeric()) {
      Number number = LegalValues.number(parser.getText());
      boolean isPlain = field.reading().isLiteral() && LegalValues.legal(field, number) != null;
      return isPlain ? number : field.reading().strict() ? token : parser.getText();
    }
    return switch (token) {
      case VALUE_STRING -> parser.getText();
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_NULL -> null;
      default -> token;
    };
  }

  /**
   * Half of a surrogate pair is legal JSON, and stands for the replacement character. Jackson would
   * keep it in a value and refuse it in a name. Ids must stay distinct, so there that character
   * becomes an escape: it is doubled, and a half is spelt out after a single one.
   */
  private String withoutHalfPairs(String text) {
    if (readsIds) {
      return ESCAPE.matcher(text.replace("\uFFFD", "\uFFFD\uFFFD")).replaceAll(EventParser::inId);
    }
    if (!text.contains("\\u")) {
      return text;
    }
    return ESCAPE.matcher(text).replaceAll(escape -> escape.group(1) == null ? "$0" : "\uFFFD");
  }

  private static String inId(MatchResult escape) {
    if (escape.group(1) != null) {
      return "\uFFFD" + escape.group(1).substring(2).toLowerCase(Locale.ROOT);
    }
    return escape.group(2) == null ? "$0" : "\uFFFD\uFFFD";
  }

  /** The text of some bytes, or null if there are none or they are not strictly UTF-8. */
  private static String decode(byte[] bytes) {
    if (bytes == null) {
      return null;
    }
    // Bad bytes become the replacement character, which does not encode back to them.
    String text = new String(bytes, UTF_8);
    return text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(UTF_8), bytes) ? text : null;
  }
}
