package dev.weir.lab.firehose;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.avro.Schema;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** Writes all the members of one of the generator's events as Avro or Protobuf. */
final class BinaryEvents {
  static final Schema AVRO =
      new Schema.Parser()
          .parse(
              """
              {"type": "record", "name": "Ad", "fields": [
                {"name": "event_id", "type": "string"}, {"name": "ts", "type": "long"},
                {"name": "type", "type": "string"}, {"name": "campaign_id", "type": "string"},
                {"name": "region", "type": "string"}, {"name": "cost_micros", "type": "long"},
                {"name": "creative", "type": {"type": "record", "name": "Creative", "fields": [
                  {"name": "size", "type": "string"}, {"name": "slot", "type": "string"},
                  {"name": "id", "type": "string"}]}},
                {"name": "device", "type": ["null", "string"]},
                {"name": "publisher", "type": ["null", "string"]},
                {"name": "user", "type": {"type": "record", "name": "User", "fields": [
                  {"name": "os", "type": "string"}, {"name": "lang", "type": "string"},
                  {"name": "segments", "type": {"type": "array", "items": "long"}},
                  {"name": "id", "type": "string"}]}},
                {"name": "page", "type": ["null", "string"]},
                {"name": "auction", "type": {"type": "record", "name": "Auction", "fields": [
                  {"name": "bidders", "type": "long"}, {"name": "viewable", "type": "boolean"},
                  {"name": "id", "type": "string"}]}},
                {"name": "schema", "type": "long"}]}
              """);

  /** Its fields are numbered in the order of the Avro schema's. */
  static final String PROTO =
      """
      syntax = "proto3";
      message Ad {
        message Creative { string size = 1; string slot = 2; string id = 3; }
        message User { string os = 1; string lang = 2; repeated int64 segments = 3; string id = 4; }
        message Auction { int64 bidders = 1; bool viewable = 2; string id = 3; }
        string event_id = 1; int64 ts = 2; string type = 3; string campaign_id = 4;
        string region = 5; int64 cost_micros = 6; Creative creative = 7; string device = 8;
        string publisher = 9; User user = 10; string page = 11; Auction auction = 12;
        int64 schema = 13;
      }
      """;

  private BinaryEvents() {}

  static byte[] avro(JsonNode event) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    writeAvro(AVRO, event, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  private static void writeAvro(Schema type, JsonNode value, Encoder out) throws IOException {
    switch (type.getType()) {
      case STRING -> out.writeString(value.asText());
      case BOOLEAN -> out.writeBoolean(value.asBoolean());
      case UNION -> {
        out.writeIndex(1);
        writeAvro(type.getTypes().get(1), value, out);
      }
      case RECORD -> {
        for (Schema.Field field : type.getFields()) {
          writeAvro(field.schema(), value.get(field.name()), out);
        }
      }
      case ARRAY -> {
        out.setItemCount(value.size());
        for (JsonNode item : value) {
          writeAvro(type.getElementType(), item, out);
        }
        out.writeArrayEnd();
      }
      default -> out.writeLong(value.asLong());
    }
  }

  static byte[] protobuf(JsonNode event) throws IOException {
    return protobuf(AVRO, event);
  }

  /** A message, or a packed array. */
  private static byte[] protobuf(Schema type, JsonNode values) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 256);
    if (values.isArray()) {
      for (JsonNode item : values) {
        out.writeInt64NoTag(item.asLong());
      }
    } else {
      for (Schema.Field field : type.getFields()) {
        JsonNode value = values.get(field.name());
        if (value.isTextual()) {
          out.writeString(field.pos() + 1, value.asText());
        } else if (value.isContainerNode()) {
          out.writeByteArray(field.pos() + 1, protobuf(field.schema(), value));
        } else if (value.asLong() != 0) {
          out.writeInt64(field.pos() + 1, value.asLong());
        }
      }
    }
    out.flush();
    return bytes.toByteArray();
  }
}
