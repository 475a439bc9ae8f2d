package dev.weir.lab.firehose;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Random;

/** Ways to write the pacing job's events. Each has the same true sums. */
public enum ValueFormat {
  JSON,
  /** The price is inside an object. */
  NESTED_PRICE,
  /** That too, among members that differ from event to event. About 1 KB on average. */
  MANY_SHAPES,
  /** The same, at 1 to 3 KB. */
  LARGE,
  PROTOBUF,
  AVRO;

  private static final JsonMapper MAPPER = new JsonMapper();

  /** The text of a pacing job, changed to read this format. */
  public String jobText(String pacing) {
    return switch (this) {
      case JSON -> pacing;
      case NESTED_PRICE, MANY_SHAPES, LARGE ->
          pacing.replace("cost_micros: {", "cost_micros: {path: auction.cost_micros, ");
      case PROTOBUF -> pacing + "\nformat: protobuf\nschema: |\n" + BinaryEvents.PROTO.indent(2);
      case AVRO -> pacing + "\nformat: avro\nschema: |\n" + BinaryEvents.AVRO.toString().indent(2);
    };
  }

  /** Rewrites a valid event of the generator's. */
  byte[] of(byte[] json) {
    if (this == JSON) {
      return json;
    }
    try {
      ObjectNode event = (ObjectNode) MAPPER.readTree(json);
      if (this == PROTOBUF || this == AVRO) {
        return this == AVRO ? BinaryEvents.avro(event) : BinaryEvents.protobuf(event);
      }
      event.withObjectProperty("auction").set("cost_micros", event.remove("cost_micros"));
      Random random = new Random(Arrays.hashCode(json));
      return MAPPER.writeValueAsBytes(
          switch (this) {
            case MANY_SHAPES -> new RandomShapes(random).around(event, random.nextInt(1000));
            case LARGE -> new RandomShapes(random).around(event, random.nextInt(500, 2500));
            default -> event;
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
