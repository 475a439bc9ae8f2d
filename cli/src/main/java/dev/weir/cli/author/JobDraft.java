package dev.weir.cli.author;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.SetupException;
import dev.weir.query.JobFile;
import dev.weir.query.binary.BinaryAllFieldsReader;
import dev.weir.query.sql.SqlTableSchema;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Writes a first job from a sample of events. It counts them by one member that has few values, and
 * adds up those that look like amounts. Other members are listed in comments, because a field that
 * is declared can make an event invalid even if no query reads it. Its windows follow arrival,
 * which loses no event whatever producers do later, and a comment proposes event time if that looks
 * safe.
 */
public final class JobDraft {

  private static final int MOST_MEMBERS = 200;
  private static final int MOST_DEPTH = 8;
  private static final int MOST_SUMS = 3;
  private static final int MOST_GROUPS = 1000;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final Map<List<String>, JsonMemberProfile> members = new LinkedHashMap<>();
  private final Map<JsonMemberProfile, String> names = new LinkedHashMap<>();
  private final TopicSample sample;
  private final Encoding encoding;

  /** How often the member at each path was an object. */
  private final Map<List<String>, Integer> objectsAt = new HashMap<>();

  /** How many events were well formed. */
  private int objects;

  private JobDraft(TopicSample sample, Encoding encoding) {
    this.sample = sample;
    this.encoding = encoding;
  }

  /**
   * The text of a job file for JSON events.
   *
   * @throws SetupException if most values are not JSON objects, or no member can be read
   */
  public static String of(TopicSample sample, String namespace) {
    JobDraft draft = new JobDraft(sample, Encoding.JSON);
    sample.entries().forEach(draft::addJson);
    return draft.finish(
        namespace, "JSON objects. For Avro or Protobuf, give --registry or --schema-file");
  }

  /** The same for Avro or Protobuf. */
  public static String of(TopicSample sample, String namespace, BinaryAllFieldsReader binary) {
    JobDraft draft = new JobDraft(sample, binary.encoding());
    for (TopicSample.Entry entry : sample.entries()) {
      binary.read(entry.value()).ifPresent(event -> draft.addBinary(event, entry.timestampMs()));
    }
    return draft.finish(
        namespace,
        "well formed. Events that begin with a schema's id need --registry, and bare ones --schema-file");
  }

  private String finish(String namespace, String wellFormedAndFix) {
    int events = sample.entries().size();
    if (objects * 2 < events) {
      throw new SetupException(
          "Only %d of the last %d events of %s are %s."
              .formatted(objects, events, sample.topic(), wellFormedAndFix));
    }
    String text = write(sample.topic(), namespace, events);
    JobFile.parse(text); // A bad topic or namespace is better refused now than by `run`.
    return text;
  }

  private void addJson(TopicSample.Entry entry) {
    try {
      JsonNode event = JSON.readTree(entry.value());
      if (event.isObject()) {
        objects++;
        addMembers(List.of(), event, entry.timestampMs());
      }
    } catch (IOException | NumberFormatException notJson) {
      // It is counted among the events that are not objects.
    }
  }

  private void addMembers(List<String> parent, JsonNode object, long recordMs) {
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      String name = member.getKey();
      JsonNode value = member.getValue();
      boolean dotted = name.contains(".");
      if (!JobFile.isName(name)
          || value.isNull()
          || (dotted && (!parent.isEmpty() || name.endsWith(".")))) {
        continue;
      }
      List<String> path = Stream.concat(parent.stream(), Stream.of(name)).toList();
      if (value.isObject() && !dotted && path.size() < MOST_DEPTH) {
        objectsAt.merge(path, 1, Integer::sum);
        addMembers(path, value, recordMs);
      } else {
        add(path, value, recordMs);
      }
    }
  }

  /** A binary member is profiled as the JSON value that a field would read in the same way. */
  private void addBinary(Map<List<String>, Object> event, long recordMs) {
    objects++;
    event.forEach(
        (path, value) -> {
          Object plain = value instanceof Instant time ? time.toString() : value;
          if (path.stream().allMatch(JobFile::isName)) {
            add(path, JSON.valueToTree(plain), recordMs);
          }
        });
  }

  private void add(List<String> path, JsonNode value, long recordMs) {
    if (members.size() < MOST_MEMBERS || members.containsKey(path)) {
      members.computeIfAbsent(path, JsonMemberProfile::new).add(value, recordMs);
    }
  }

  private String write(String topic, String namespace, int events) {
    members.forEach((path, member) -> member.addObjects(objectsAt.getOrDefault(path, 0)));
    members.values().stream()
        .filter(member -> member.obstacle().isEmpty())
        .sorted(Comparator.comparingInt(member -> member.path().size()))
        .forEach(this::name);
    if (names.isEmpty()) {
      throw new SetupException(
          "No member of the events in %s is text, a number or a boolean throughout. See docs/job-file.md."
              .formatted(topic));
    }
    Optional<JsonMemberProfile> group = group();
    List<JsonMemberProfile> sums =
        names.keySet().stream()
            .filter(JsonMemberProfile::isAmount)
            .sorted(
                Comparator.comparing(
                        (JsonMemberProfile member) -> member.type() != Field.Type.DECIMAL)
                    .thenComparing(JsonMemberProfile::wasNegative))
            .limit(MOST_SUMS)
            .toList();
    List<JsonMemberProfile> used = Stream.concat(group.stream(), sums.stream()).toList();

    List<String> lines = new ArrayList<>();
    lines.add("# Drafted from the last %d events. See docs/job-file.md.".formatted(events));
    if (objects < events) {
      lines.add("# %d were ill-formed, and would be invalid.".formatted(events - objects));
    }
    lines.add("topic: \"" + topic + "\"\nnamespace: \"" + namespace + "\"");
    lines.addAll(formatSettings());
    lines.add("\nfields:");
    if (used.isEmpty()) {
      used = List.of(names.keySet().iterator().next()); // A job needs a field.
    }
    used.forEach(member -> lines.add("  " + declaration(member)));
    for (JsonMemberProfile member : members.values()) {
      if (member.obstacle().isPresent()) {
        lines.add("  # %s is left out: %s.".formatted(dotted(member), member.obstacle().get()));
      } else if (!used.contains(member)) {
        lines.add("  # " + declaration(member));
      }
    }
    lines.add(query(topic, group, sums));
    return String.join("\n", lines) + eventTimeProposal();
  }

  /** A schema is written out, so that the job runs from whichever folder it is saved in. */
  private List<String> formatSettings() {
    List<String> lines = new ArrayList<>();
    if (encoding.kind() != Encoding.Kind.JSON) {
      lines.add("format: " + encoding.kind().name().toLowerCase(Locale.ROOT));
    }
    encoding.registry().ifPresent(address -> lines.add("registry: \"" + address + "\""));
    encoding.message().ifPresent(name -> lines.add("message: \"" + name + "\""));
    encoding
        .schema()
        .ifPresent(text -> lines.add("schema: |\n" + text.strip().indent(2).stripTrailing()));
    return lines;
  }

  private String eventTimeProposal() {
    for (JsonMemberProfile member : names.keySet()) {
      Optional<Long> latenessMs = member.safeLatenessMs(objects, sample.takenMs());
      if (latenessMs.isPresent()) {
        return """

            # These windows follow each event's arrival. In this sample, %1$s was close enough to that
            # for windows in event time. To have them, declare it above, add `lateness: %2$ds`, and
            # write TUMBLE("%1$s", INTERVAL '10' SECOND).
            """
            .formatted(names.get(member), latenessMs.get() / 1000);
      }
    }
    return "";
  }

  private void name(JsonMemberProfile member) {
    String whole = String.join("_", member.path());
    String name = whole.substring(Math.max(0, whole.length() - 90));
    for (int n = 2; names.containsValue(name) || SqlTableSchema.isReserved(name); n++) {
      name = whole.substring(Math.max(0, whole.length() - 90)) + n;
    }
    names.put(member, name);
  }

  /** The text with the fewest values, but more than one, preferring what every event has. */
  private Optional<JsonMemberProfile> group() {
    return names.keySet().stream()
        .filter(member -> member.type() == Field.Type.TEXT)
        .filter(
            member -> member.distinctValues() <= Math.min(MOST_GROUPS, Math.max(10, objects / 4)))
        .min(
            Comparator.comparing((JsonMemberProfile member) -> member.distinctValues() == 1)
                .thenComparing(member -> member.present() < objects)
                .thenComparingInt(JsonMemberProfile::distinctValues));
  }

  private String declaration(JsonMemberProfile member) {
    String name = names.get(member);
    StringBuilder line = new StringBuilder(quotedForYaml(name));
    line.append(": {type: ").append(member.type().word());
    if (member.type() == Field.Type.DECIMAL) {
      line.append(", scale: ").append(member.scale());
    }
    if (member.isAmount() && !member.wasNegative()) {
      line.append(", min: 0");
    }
    if (!member.path().equals(List.of(name))) {
      line.append(", path: ").append(quotedForYaml(dotted(member)));
    }
    line.append(member.present() < objects ? ", optional: true}" : "}");
    if (member.misfits() > 0) {
      line.append(" # Not a number in %d, which would be invalid.".formatted(member.misfits()));
    }
    return line.toString();
  }

  private String query(
      String topic, Optional<JsonMemberProfile> group, List<JsonMemberProfile> sums) {
    String groupBy = group.map(member -> '"' + names.get(member) + '"').orElse("");
    List<String> items = new ArrayList<>(group.isPresent() ? List.of(groupBy) : List.of());
    items.add("COUNT(*) AS events");
    sums.forEach(sum -> items.add("SUM(\"%1$s\") AS \"total_%1$s\"".formatted(names.get(sum))));
    return """

        queries:
          totals:
            sql: >
              SELECT %s
              FROM "%s"
              GROUP BY TUMBLE(INTERVAL '10' SECOND)%s
        """
        .formatted(
            String.join(",\n             ", items), topic, group.isPresent() ? ", " + groupBy : "");
  }

  private static String dotted(JsonMemberProfile member) {
    return String.join(".", member.path());
  }

  private static String quotedForYaml(String name) {
    boolean plain = name.matches("[A-Za-z][\\w.]*") && !name.matches("(?i)true|false|null");
    return plain ? name : '"' + name + '"';
  }
}
