package dev.weir.query.binary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.query.JobFile;
import dev.weir.query.format.FieldValues;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** For a long run, set {@code -Dweir.fuzz.blocks} and {@code -Dweir.fuzz.seed}. */
class BinaryFastPathFuzzTest {
  private static final int JOBS = Integer.getInteger("weir.fuzz.blocks", 200);
  private static final int EVENTS = 200;

  private static final String PROTO =
      """
      syntax = "%1$s";
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/wrappers.proto";
      message E {
        enum Kind { NONE = 0; x = 1; FAR = 300; }
        message Inner { %2$s string text = 1; optional int64 whole = 2 %3$s; optional E again = 3; %2$s Kind kind = 4; }
        %4$s string text = 1; %4$s int64 whole = 2; %4$s int32 small = 3 %3$s; optional uint32 u = 4;
        %4$s uint64 big = 5; optional sint32 s = 6; %4$s sint64 t = 7; %4$s fixed32 f = 8;
        %4$s double real = 9; %4$s bool flag = 10; %4$s Kind kind = 11; %4$s bytes raw = 12;
        optional Inner inner = 13; repeated Inner items = 14; repeated int32 numbers = 15;
        repeated float floats = 16; map<string, string> tags = 17;
        oneof choice { string either = 18; Inner or = 19; Kind else = 20; }
        optional google.protobuf.Timestamp time = 21; optional google.protobuf.Int64Value boxed = 2000;
      }
      """;

  private static final String AVRO =
      """
      {'type':'record','name':'E','fields':[
        {'name':'text','type':'string'}, {'name':'whole','type':'long'}, {'name':'small','type':'int'},
        {'name':'real','type':['float','double']}, {'name':'flag','type':'boolean'},
        {'name':'kind','type':{'type':'enum','name':'K','symbols':['NONE','x']}},
        {'name':'raw','type':[{'type':'fixed','name':'F','size':3},
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':0}]},
        {'name':'inner','type':['null',{'type':'record','name':'I','fields':[
          {'name':'text','type':['null','string']}, {'name':'whole','type':'long'},
          {'name':'again','type':['null','long','string','boolean','E']}]}]},
        {'name':'items','type':{'type':'array','items':'I'}},
        {'name':'numbers','type':{'type':'array','items':'null'}},
        {'name':'tags','type':{'type':'map','values':'string'}},
        {'name':'either','type':['null','string','long','K']},
        {'name':'time','type':[{'type':'long','logicalType':'timestamp-millis'},
          {'type':'int','logicalType':'date'}]}]}
      """;

  private static final List<String> PATHS =
      List.of(
          ("text whole small u big s t f real flag kind raw inner inner.text inner.whole inner.kind"
                  + " inner.again.text items[0].whole tags.x either or.whole else time time.seconds"
                  + " boxed text.beyond")
              .split(" "));

  private static final List<String> TYPES =
      List.of(
          "text",
          "text",
          "text, values: [x, NONE]",
          "text, null_if: [x]",
          "integer",
          "integer, min: 0, max: 200",
          "boolean",
          "timestamp");

  private static final List<String> TEXTS =
      List.of(
          "",
          "x",
          "x",
          "12",
          "true",
          "caf\303\251",
          "sixteen letters!",
          "a text that is more than two words long");

  private interface FastPath {
    boolean accepts(byte[] buffer, int start, int end, FoundValues into);
  }

  private final Random random = new Random(Long.getLong("weir.fuzz.seed", 1));
  private int accepted;
  private int malformed;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatProtobufsTableAcceptsMeansWhatTheJudgeSays(boolean isProto2) throws IOException {
    String text =
        isProto2
            ? PROTO.formatted("proto2", "required", "[default = 5]", "optional")
            : PROTO.formatted("proto3", "", "", "");
    Descriptor type = ProtoSchemaParser.parse(Map.of(), text).getMessageTypes().get(0);
    for (int job = 0; job < JOBS; job++) {
      List<Field> fields = someFields();
      FieldPathNode paths = FieldPathNode.treeOf(fields);
      ProtobufTable table = new ProtobufTable(type, paths, new ProtobufScanner());
      RecordReader judge = new ProtobufReader(type, paths, new ProtobufScanner());
      for (int i = 0; i < EVENTS; i++) {
        compare(
            fields,
            message(type, 0),
            judge,
            (b, start, end, into) -> table.accepts(b, start, end, into, 0));
      }
    }
    demandBothOutcomes();
  }

  @Test
  void whatAvrosWalkAcceptsMeansWhatTheJudgeSays() throws IOException {
    Schema schema = AvroReader.parse(List.of(), AVRO.replace('\'', '"'));
    for (int job = 0; job < JOBS; job++) {
      List<Field> fields = someFields();
      FieldPathNode paths = FieldPathNode.treeOf(fields);
      AvroWalk walk = new AvroWalk(schema, paths);
      for (int i = 0; i < EVENTS; i++) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        write(schema, EncoderFactory.get().directBinaryEncoder(bytes, null));
        compare(fields, bytes.toByteArray(), new AvroReader(schema, paths), walk::accepts);
      }
    }
    demandBothOutcomes();
  }

  private void demandBothOutcomes() {
    assertThat(accepted).isGreaterThan(JOBS * EVENTS / 4);
    assertThat(malformed).isGreaterThan(JOBS * EVENTS / 10);
  }

  private List<Field> someFields() {
    StringBuilder text = new StringBuilder("topic: t\nfields:\n");
    for (int i = 0; i < 4; i++) {
      text.append(
          "  f%d: {path: \"%s\", optional: %s, type: %s}\n"
              .formatted(i, pick(PATHS), random.nextBoolean(), pick(TYPES)));
    }
    String query = "SELECT COUNT(*) AS n FROM t GROUP BY TUMBLE(INTERVAL '1' SECOND)";
    return JobFile.parse(text + "queries:\n  q:\n    sql: " + query).members();
  }

  private void compare(List<Field> fields, byte[] event, RecordReader judge, FastPath fast) {
    int length = random.nextInt(10) == 0 ? random.nextInt(event.length + 2) : event.length;
    byte[] buffer = new byte[length + Decoder.PADDING];
    random.nextBytes(buffer);
    System.arraycopy(event, 0, buffer, 0, Math.min(length, event.length));
    while (random.nextInt(4) == 0) {
      buffer[random.nextInt(length + 1)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    Object[] judged = new Object[fields.size()];
    String problem = judge.read(buffer, 0, length, judged);
    malformed += problem == null ? 0 : 1;

    Event quick = new Event(fields.size());
    FoundValues found = new FoundValues(fields);
    found.fill(quick);
    if (fast.accepts(buffer, 0, length, found)) {
      accepted++;
      Event slow = new Event(fields.size());
      List<String> expected = new ArrayList<>(Arrays.asList(problem));
      List<String> actual = new ArrayList<>(Arrays.asList((String) null));
      for (int i = 0; i < fields.size(); i++) {
        Field field = fields.get(i);
        boolean isLegal = found.isInEvent(i) || FieldValues.set(i, field, found.objects[i], quick);
        actual.add(isLegal ? quick.text(i) : "illegal " + found.objects[i]);
        expected.add(
            FieldValues.set(i, field, judged[i], slow) ? slow.text(i) : "illegal " + judged[i]);
      }
      assertThat(actual)
          .as(() -> HexFormat.of().formatHex(buffer, 0, length) + " as " + fields)
          .isEqualTo(expected);
    }
  }

  /** Fields come in any order and any number of times, and some with another wire type. */
  private byte[] message(Descriptor type, int depth) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 64);
    List<FieldDescriptor> fields = new ArrayList<>();
    type.getFields().stream()
        .filter(f -> f.isRequired() && random.nextInt(8) > 0)
        .forEach(fields::add);
    for (int left = random.nextInt(depth == 0 ? 12 : depth < 4 ? 3 : 1); left > 0; left--) {
      fields.add(pick(type.getFields()));
    }
    for (FieldDescriptor field : fields) {
      int wireType =
          random.nextInt(60) == 0 ? random.nextInt(8) : field.getLiteType().getWireType();
      wireType =
          field.isPackable() && random.nextBoolean()
              ? WireFormat.WIRETYPE_LENGTH_DELIMITED
              : wireType;
      out.writeTag(random.nextInt(60) == 0 ? random.nextInt(4000) : field.getNumber(), wireType);
      boolean isMessage = field.getType() == FieldDescriptor.Type.MESSAGE;
      switch (wireType) {
        case WireFormat.WIRETYPE_VARINT -> out.writeInt64NoTag(number());
        case WireFormat.WIRETYPE_FIXED32 -> out.writeFixed32NoTag((int) number());
        case WireFormat.WIRETYPE_FIXED64 -> out.writeDoubleNoTag((double) number());
        default ->
            out.writeByteArrayNoTag(
                isMessage ? message(field.getMessageType(), depth + 1) : text());
      }
    }
    out.flush();
    return bytes.toByteArray();
  }

  private void write(Schema type, Encoder out) throws IOException {
    switch (type.getType()) {
      case STRING, BYTES -> out.writeBytes(text());
      case LONG -> out.writeLong(number());
      case INT -> out.writeLong(random.nextInt(10) == 0 ? number() : (int) number());
      case FLOAT -> out.writeFloat((float) number());
      case DOUBLE -> out.writeDouble((double) number());
      case BOOLEAN -> out.writeBoolean(random.nextBoolean());
      case ENUM -> out.writeInt(random.nextInt(41) / 20);
      case FIXED -> out.writeFixed(new byte[type.getFixedSize()]);
      case NULL -> {}
      case UNION -> {
        int branch = random.nextInt(type.getTypes().size());
        out.writeInt(branch);
        write(type.getTypes().get(branch), out);
      }
      case RECORD -> {
        for (Schema.Field field : type.getFields()) {
          write(field.schema(), out);
        }
      }
      case ARRAY, MAP -> writeItems(type, out);
    }
  }

  private void writeItems(Schema type, Encoder out) throws IOException {
    while (random.nextBoolean()) {
      int count = pick(List.of(1, 2, -1, -2));
      out.writeLong(count);
      if (count < 0) {
        out.writeLong(number());
      }
      for (int left = Math.abs(count); left > 0; left--) {
        if (type.getType() == Schema.Type.MAP) {
          out.writeBytes(text());
        }
        write(type.getType() == Schema.Type.MAP ? type.getValueType() : type.getElementType(), out);
      }
    }
    out.writeLong(0);
  }

  private long number() {
    return random.nextBoolean()
        ? pick(List.of(0, 1, 1, 2, 300))
        : random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private byte[] text() {
    return pick(TEXTS).getBytes(ISO_8859_1);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
