package dev.weir.query.binary;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.re2j.Pattern;
import dev.weir.core.job.Field;
import dev.weir.query.format.FieldPaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * The rules of a registered schema that a reader must run before its values mean what they say,
 * such as those that decrypt. Weir runs none, so what they would change is unusable. Rules that
 * only check an event, change it as it is written, or migrate it to another version do no harm.
 * Encryption does in any mode, since the log then holds ciphertext.
 */
final class ReadingRules {

  private static final ObjectMapper JSON = new ObjectMapper();

  private static final RecordReader.Unusable CHANGED =
      new RecordReader.Unusable("encrypted, or otherwise changed by a rule of its schema");

  private final JsonNode kept;

  /** The rules that change single fields, or whole messages once they are parsed. */
  private final List<JsonNode> transforms;

  /** Takes what {@link #keptOf} gave. */
  ReadingRules(String rules) {
    try {
      kept = JSON.readTree(rules);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("its rules are not JSON", e);
    }
    transforms = transformsAmong("domainRules");
  }

  /** The parts of a registry's answer that its rules need, or empty text if it has none. */
  static String keptOf(JsonNode answer) {
    if (answer.path("ruleSet").isEmpty()) {
      return "";
    }
    ObjectNode kept = JSON.createObjectNode().set("ruleSet", answer.get("ruleSet"));
    kept.putObject("metadata").set("tags", answer.path("metadata").get("tags"));
    return kept.toString();
  }

  private List<JsonNode> transformsAmong(String list) {
    return kept.path("ruleSet")
        .path(list)
        .valueStream()
        .filter(rule -> rule.path("kind").asText("TRANSFORM").equals("TRANSFORM"))
        .filter(
            rule ->
                rule.path("mode").asText("WRITEREAD").endsWith("READ")
                    || rule.path("type").asText().startsWith("ENCRYPT"))
        .filter(rule -> !rule.path("disabled").asBoolean())
        .toList();
  }

  /** The name of a rule that changes all of an event, or its bytes. */
  Optional<String> ofWholeEvent() {
    return Stream.concat(
            transformsAmong("encodingRules").stream(),
            transforms.stream().filter(rule -> rule.path("tags").isEmpty()))
        .map(rule -> rule.path("name").asText())
        .findFirst();
  }

  RecordReader avro(Schema schema, List<Field> members) {
    return guarded(
        members,
        (holder, name) ->
            AvroReader.typesAt(schema, holder).stream()
                .filter(type -> type.getType() == Schema.Type.RECORD)
                .anyMatch(type -> changesMember(type, name)),
        tree -> new AvroReader(schema, tree));
  }

  private boolean changesMember(Schema record, String name) {
    return AvroAliases.find(record, name)
        .filter(field -> changes(record.getFullName() + "." + field.name(), tagsOf(field)))
        .isPresent();
  }

  private static Stream<String> tagsOf(Schema.Field field) {
    return field.getObjectProp("confluent:tags") instanceof List<?> tags
        ? tags.stream().map(String::valueOf)
        : Stream.empty();
  }

  RecordReader protobuf(Descriptor type, List<Field> members, ProtobufScanner scanner) {
    return guarded(
        members,
        (holder, name) ->
            messageAt(type, holder)
                .map(message -> message.findFieldByName(name))
                .filter(field -> changes(field.getFullName(), ProtoFileParser.tagsOf(field)))
                .isPresent(),
        tree -> new ProtobufReader(type, tree, scanner));
  }

  private static Optional<Descriptor> messageAt(Descriptor top, List<String> path) {
    Optional<Descriptor> type = Optional.of(top);
    for (String name : path) {
      if (!FieldPaths.namesItem(name)) {
        type =
            type.map(message -> message.findFieldByName(name))
                .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
                .map(FieldDescriptor::getMessageType);
      }
    }
    return type;
  }

  /** A field has the tags in its declaration, and those that the metadata gives its full name. */
  private boolean changes(String fullName, Stream<String> declared) {
    Stream<String> given =
        kept.path("metadata")
            .path("tags")
            .propertyStream()
            .filter(names -> matches(names.getKey(), fullName))
            .flatMap(names -> names.getValue().valueStream().map(JsonNode::asText));
    return Stream.concat(declared, given)
        .anyMatch(
            tag ->
                transforms.stream()
                    .flatMap(rule -> rule.path("tags").valueStream())
                    .anyMatch(wanted -> matches(wanted.asText(), tag)));
  }

  /** A ? stands for a character and a * for several, none of them a dot. A ** takes dots too. */
  private static boolean matches(String wildcards, String name) {
    String regex =
        Pattern.quote(wildcards)
            .replace("\\*\\*", ".*")
            .replace("\\*", "[^.]*")
            .replace("\\?", "[^.]");
    return Pattern.matches(regex, name);
  }

  /**
   * Each path stops at the first member that a rule changes, and whatever is there is unusable.
   *
   * @param isChanged given the path of a member's holder, and its name
   */
  private RecordReader guarded(
      List<Field> members,
      BiPredicate<List<String>, String> isChanged,
      Function<FieldPathNode, RecordReader> readers) {
    List<Field> reachable = new ArrayList<>(members);
    List<Integer> changed = new ArrayList<>();
    for (int index = 0; index < members.size() && !transforms.isEmpty(); index++) {
      List<String> path = members.get(index).path();
      var first =
          IntStream.range(0, path.size())
              .filter(step -> isChanged.test(path.subList(0, step), path.get(step)))
              .findFirst();
      if (first.isPresent()) {
        reachable.set(index, members.get(index).at(path.subList(0, first.getAsInt() + 1)));
        changed.add(index);
      }
    }
    RecordReader reader = readers.apply(FieldPathNode.treeOf(reachable));
    return changed.isEmpty() ? reader : new Guarded(reader, changed);
  }

  private record Guarded(RecordReader reader, List<Integer> changed) implements RecordReader {

    @Override
    public String read(byte[] buffer, int start, int length, Object[] into) {
      String problem = reader.read(buffer, start, length, into);
      hide(into);
      return problem;
    }

    private void hide(Object[] values) {
      changed.forEach(field -> values[field] = values[field] == null ? null : CHANGED);
      if (ListedValues.in(values) != null) {
        ListedValues.in(values).items.forEach(this::hide);
      }
    }

    @Override
    public boolean lacksNull(List<String> path) {
      return reader.lacksNull(path);
    }

    @Override
    public boolean declares(List<String> path) {
      return reader.declares(path);
    }
  }
}
