package dev.weir.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Small control records as snake_case JSON. Unknown fields are ignored, so versions can mix. */
public final class JsonRecords {

  private record Versioned(int version) {}

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  /**
   * The version of the records in the status and dead-letter topics. Adding a member needs no new
   * one. A record that has none is from before versions, and is read as the first.
   */
  private static final int VERSION = 1;

  private JsonRecords() {}

  /** The members of a value, and then {@code version}. */
  public static byte[] writeVersioned(Object value) {
    ObjectNode members = MAPPER.valueToTree(value);
    return write(members.put("version", VERSION));
  }

  /** As {@link #parse}, but also empty for a record of a later version. */
  public static <T> Optional<T> parseVersioned(byte[] json, Class<T> type) {
    return parse(json, Versioned.class)
        .filter(it -> it.version() <= VERSION)
        .flatMap(it -> parse(json, type));
  }

  public static byte[] write(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For a record that anybody may have written: empty unless it is JSON of this shape. */
  public static <T> Optional<T> parse(byte[] json, Class<T> type) {
    try {
      return json == null ? Optional.empty() : Optional.ofNullable(MAPPER.readValue(json, type));
    } catch (IOException malformed) {
      return Optional.empty();
    }
  }

  public static <T> T read(byte[] json, Class<T> type) {
    try {
      return MAPPER.readValue(json, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
