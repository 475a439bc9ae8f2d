package dev.weir.query.binary;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import java.util.List;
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

  private static List<FieldDescriptorProto> fieldsOf(String text) {
    return ProtoFileParser.parse(text).getMessageType(0).getFieldList();
  }
}
