package dev.weir.tools.verify.truth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.EventTimeSlotFormula;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The contract's rules for keys and values, on the JDK's UTF-8 decoder and Jackson. */
public final class EventParser {

  private static final int DEEPEST_NESTING = 1000;
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  /** Matches each escape in turn, a surrogate pair as one, and half of a pair as group 1. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\u(?i:d[89ab]..)\\\\u(?i:d[c-f]..)|(\\\\u(?i:d[89a-f][0-9a-f]{2}))|\\\\.");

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
  private final int members;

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
  }

  public EventParser(Job job) {
    this.job = job;
    members = job.members().size();
    for (int slot : job.slotFields()) {
      slots.put(slot, EventTimeSlotFormula.of(job.fields().get(slot)).orElseThrow().timeField());
    }
    binary = job.encoding().equals(Encoding.JSON) ? null : new BinaryEventParser(job.encoding());
    for (int field = 0; field < members; field++) {
      Member member = top;
      for (String name : job.fields().get(field).path()) {
        member.fieldsBelow.add(field);
        member = member.inner.computeIfAbsent(name, unused -> new Member());
      }
      member.fields.add(field);
    }
  }

  /** Reads a record, whose key and value may each be null. */
  public ParsedEvent parse(byte[] key, byte[] value) {
    Object[] fromKey = readKey(key);
    Object[] fromValue = binary == null ? readValue(value) : readBinary(value);
    if (fromValue == null || !SqlEvaluator.compute(job, members, fromValue, fromKey)) {
      return fromKey == null || !job.keyGivesStratum()
          ? ParsedEvent.NOTHING
          : new ParsedEvent(Arrays.asList(fromKey), false);
    }
    return new ParsedEvent(Arrays.asList(fromValue), true);
  }

  /**
   * The same, but a valid event's slots of event time hold the time itself, so that the verifier
   * places it by its own rule.
   */
  ParsedEvent parse(byte[] key, byte[] value, long recordTimeMs) {
    ParsedEvent event = parse(key, value);
    if (event.valid()) {
      slots.forEach(
          (slot, time) ->
              event
                  .fields()
                  .set(
                      slot,
                      time == EventTimeSlotFormula.RECORD_TIME
                          ? (Object) recordTimeMs
                          : event.fields().get(time)));
    }
    return event;
  }

  /** The fields that a key gives, or null if it is not well formed. */
  private Object[] readKey(byte[] key) {
    String text = decode(key);
    if (text == null || job.keySeparator().isEmpty()) {
      return null;
    }
    String separator = job.keySeparator().get().toString();
    Object[] fields = new Object[job.fields().size()];
    int start = 0;
    for (int index : job.keyFields()) {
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

  private static Object keyPart(Field field, String part) {
    if (field.isText()) {
      return LegalValues.legal(field, part);
    }
    if (part.equals("true") || part.equals("false")) {
      return LegalValues.legal(field, Boolean.valueOf(part));
    }
    return LegalValues.legal(
        field, JSON_NUMBER.matcher(part).matches() ? LegalValues.number(part) : part);
  }

  private Object[] readBinary(byte[] value) {
    Object event = binary.parse(value);
    if (event == null) {
      return null;
    }
    Object[] fields = new Object[job.fields().size()];
    for (int i = 0; i < members; i++) {
      Object found = BinaryEventParser.valueOf(job.fields().get(i), event);
      fields[i] = LegalValues.legalBinary(job.fields().get(i), found);
      if (found != null && fields[i] == null) {
        return null;
      }
    }
    return hasRequired(fields) ? fields : null;
  }

  /** The fields of a value, or null if it is invalid. */
  private Object[] readValue(byte[] value) {
    String text = decode(value);
    if (text == null) {
      return null;
    }
    Object[] fields = new Object[job.fields().size()];
    BitSet illegal = new BitSet();
    try (JsonParser parser = json.createParser(withoutHalfPairs(text))) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return null;
      }
      readMembers(parser, top, fields, illegal);
      return parser.nextToken() == null && illegal.isEmpty() && hasRequired(fields) ? fields : null;
    } catch (IOException notJson) {
      return null;
    }
  }

  /** Reads the rest of an object. The last member of a name is the one that counts. */
  private void readMembers(JsonParser parser, Member object, Object[] fields, BitSet illegal)
      throws IOException {
    for (String name; (name = parser.nextFieldName()) != null; ) {
      JsonToken token = parser.nextToken();
      Member member = object.inner.get(name);
      if (member == null) {
        parser.skipChildren();
        continue;
      }
      for (int field : member.fieldsBelow) {
        fields[field] = null;
        illegal.clear(field);
      }
      for (int field : member.fields) {
        fields[field] = LegalValues.legal(job.fields().get(field), scalar(parser));
        illegal.set(field, fields[field] == null && token != JsonToken.VALUE_NULL);
      }
      if (token == JsonToken.START_OBJECT) {
        readMembers(parser, member, fields, illegal);
      } else {
        parser.skipChildren();
      }
    }
  }

  private static Object scalar(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case VALUE_STRING -> parser.getText();
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> LegalValues.number(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      default -> null;
    };
  }

  /**
   * Half of a surrogate pair is legal JSON, and stands for the replacement character. Jackson would
   * keep it in a value and refuse it in a name.
   */
  private static String withoutHalfPairs(String text) {
    if (!text.contains("\\u")) {
      return text;
    }
    return ESCAPE.matcher(text).replaceAll(escape -> escape.group(1) == null ? "$0" : "\uFFFD");
  }

  private boolean hasRequired(Object[] fields) {
    for (int i = 0; i < members; i++) {
      if (fields[i] == null && !job.fields().get(i).optional()) {
        return false;
      }
    }
    return true;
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
