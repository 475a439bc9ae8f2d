package dev.weir.cli.author;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.job.Field;
import dev.weir.core.job.SetupException;
import dev.weir.query.JobFile;
import dev.weir.query.sql.SqlTableSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Writes a first job from a sample of JSON events. It counts them by one member that has few
 * values, and adds up those that look like amounts. Other members are listed in comments, because a
 * field that is declared can make an event invalid even if no query reads it.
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
  private int objects;

  private JobDraft() {}

  /**
   * The text of a job file.
   *
   * @throws SetupException if most values are not JSON objects, or no member can be read
   */
  public static String of(String topic, String namespace, List<byte[]> values) {
    JobDraft draft = new JobDraft();
    values.forEach(draft::add);
    if (draft.objects * 2 < values.size()) {
      throw new SetupException(
          ("Only %d of the last %d events of %s are JSON objects, and init can read no other"
                  + " format. For Avro or Protobuf, see docs/formats.md.")
              .formatted(draft.objects, values.size(), topic));
    }
    String text = draft.write(topic, namespace, values.size());
    JobFile.parse(text); // A bad topic or namespace is better refused now than by `run`.
    return text;
  }

  private void add(byte[] value) {
    try {
      JsonNode event = JSON.readTree(value);
      if (event.isObject()) {
        objects++;
        addMembers(List.of(), event);
      }
    } catch (IOException | NumberFormatException notJson) {
      // It is counted among the events that are not objects.
    }
  }

  private void addMembers(List<String> parent, JsonNode object) {
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      String name = member.getKey();
      JsonNode value = member.getValue();
      boolean dotted = name.contains(".");
      if (!JobFile.isName(name) || value.isNull() || (dotted && !parent.isEmpty())) {
        continue;
      }
      List<String> path = Stream.concat(parent.stream(), Stream.of(name)).toList();
      if (value.isObject() && !dotted && path.size() < MOST_DEPTH) {
        addMembers(path, value);
      } else if (members.size() < MOST_MEMBERS || members.containsKey(path)) {
        members.computeIfAbsent(path, JsonMemberProfile::new).add(value);
      }
    }
  }

  private String write(String topic, String namespace, int events) {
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
            .sorted(Comparator.comparing(member -> member.type() != Field.Type.DECIMAL))
            .limit(MOST_SUMS)
            .toList();
    List<JsonMemberProfile> used = Stream.concat(group.stream(), sums.stream()).toList();

    List<String> lines = new ArrayList<>();
    lines.add("# Drafted from the last %d events. See docs/job-file.md.".formatted(events));
    if (objects < events) {
      lines.add("# %d were not JSON objects, and would be invalid.".formatted(events - objects));
    }
    lines.add("topic: \"" + topic + "\"\nnamespace: \"" + namespace + "\"\n\nfields:");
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
    return String.join("\n", lines);
  }

  private void name(JsonMemberProfile member) {
    String whole = String.join("_", member.path());
    String name = whole.substring(Math.max(0, whole.length() - 90));
    for (int n = 2; names.containsValue(name) || name.equals(SqlTableSchema.LOG_TIME); n++) {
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
    if (member.isAmount()) {
      line.append(", min: 0");
    }
    if (!member.path().equals(List.of(name))) {
      line.append(", path: ").append(quotedForYaml(dotted(member)));
    }
    return line.append(member.present() < objects ? ", optional: true}" : "}").toString();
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
