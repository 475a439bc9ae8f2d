package dev.weir.query.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProtoFileParserTest {

  /** Confluent's serializers write the dot. */
  @ParameterizedTest
  @ValueSource(strings = {" .google", " google", ".google"})
  void anExtensionIsPassedOverHoweverItNamesWhatItExtends(String start) {
    String extension = "extend" + start + ".protobuf.FieldOptions { bool pii = 50001; }";

    assertThat(fieldsOf(extension + " message M { " + extension + " int64 n = 1; }"))
        .extracting(FieldDescriptorProto::getName)
        .containsExactly("n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"service", "extend", "extensions", "reserved", "option", "oneof", ""})
  void aTypeMayBeInAPackageThatIsNamedLikeAKeyword(String word) {
    String type = word + ".common.Money";
    String text =
        "message M { reserved 9; %s a = 1; oneof o { option (x) = 1; %s b = 2; }; %s c = 3; }";

    assertThat(fieldsOf(text.replace("%s", type)))
        .extracting(FieldDescriptorProto::getTypeName)
        .containsExactly(type, type, type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"messages", "groups", "packages", "imports"})
  void aSchemaThatWouldOverflowTheStackIsRefused(String kind) {
    assertThat(parseNested(kind, 90)).isNotNull();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parseNested(kind, 20_000))
        .withMessageContaining("over 100");
  }

  @Test
  void thePartsOfAQuotedNameAreCountedToo() {
    String text = "package 'a" + ".a".repeat(20_000) + "';";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> ProtoSchemaParser.parse(Map.of(), text))
        .withMessageContaining("over 100");
  }

  private static FileDescriptor parseNested(String kind, int depth) {
    Map<String, String> chain = new HashMap<>(Map.of("f" + depth, ""));
    IntStream.range(0, depth).forEach(n -> chain.put("f" + n, "import 'f" + (n + 1) + "';"));
    String text =
        switch (kind) {
          case "messages" -> "message M {".repeat(depth) + "}".repeat(depth);
          case "groups" ->
              "message M {" + "optional group G = 1 {".repeat(depth) + "}".repeat(depth + 1);
          case "packages" -> "package a" + ".a".repeat(depth) + ";";
          default -> "import 'f0';";
        };
    return ProtoSchemaParser.parse(chain, text);
  }

  private static List<FieldDescriptorProto> fieldsOf(String text) {
    return ProtoFileParser.parse(text).getMessageType(0).getFieldList();
  }
}
