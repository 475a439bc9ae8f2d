package dev.weir.lab.flink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import org.apache.flink.api.common.serialization.DeserializationSchema.InitializationContext;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Reads events with Jackson's streaming parser, making strings only of what it must keep. */
final class JacksonDeserializer implements EventDeserializer {
  private static final long serialVersionUID = 1;

  private static final int MAX_COST_MICROS = 1_000_000;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .build())
          .build();

  private transient FlinkAdEvent event;

  @Override
  public void open(InitializationContext context) {
    event = new FlinkAdEvent();
  }

  @Override
  public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<FlinkAdEvent> out) {
    if (record.value() == null) {
      return; // A tombstone is no event.
    }
    event.set(CampaignRegionKey.NONE, FlinkAdEvent.UNKNOWN, 0, true);
    boolean keyed = record.key() != null && readKey(record.key());
    if (isUtf8(record.value())) {
      try (JsonParser parser = JSON.createParser(record.value())) {
        readValue(parser, keyed);
      } catch (IOException notJson) {
        event.invalid = true;
      }
    }
    out.collect(event);
  }

  private boolean readKey(byte[] bytes) {
    String key = new String(bytes, UTF_8);
    int first = key.indexOf('|');
    int second = key.indexOf('|', first + 1);
    if (first < 1 || second < first + 2 || (key.indexOf('\uFFFD') >= 0 && !isUtf8(bytes))) {
      return false;
    }
    byte kind =
        restIs(key, second + 1, "impression")
            ? FlinkAdEvent.IMPRESSION
            : restIs(key, second + 1, "click") ? FlinkAdEvent.CLICK : FlinkAdEvent.UNKNOWN;
    if (kind != FlinkAdEvent.UNKNOWN) {
      event.set(key.substring(0, second), kind, 0, true);
    }
    return kind != FlinkAdEvent.UNKNOWN;
  }

  private static boolean restIs(String text, int from, String rest) {
    return text.length() - from == rest.length() && text.endsWith(rest);
  }

  /** Leaves the event as the key made it unless the whole value is valid. */
  private void readValue(JsonParser parser, boolean keyed) throws IOException {
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      return;
    }
    String campaign = null;
    String region = null;
    byte kind = FlinkAdEvent.UNKNOWN;
    int cost = -1;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "campaign_id" -> campaign = text(parser, keyed);
        case "region" -> region = text(parser, keyed);
        case "type" -> kind = kind(parser);
        case "cost_micros" -> cost = cost(parser);
        default -> {}
      }
      parser.skipChildren();
    }
    boolean complete = campaign != null && region != null && kind != FlinkAdEvent.UNKNOWN;
    if (complete && cost >= 0 && cost <= MAX_COST_MICROS && parser.nextToken() == null) {
      String groupKey = keyed ? event.groupKey : new CampaignRegionKey(campaign, region).key();
      event.set(groupKey, keyed ? event.kind : kind, cost, false);
    }
  }

  /** Null unless the value is non-empty text. Under a key its content is not needed. */
  private static String text(JsonParser parser, boolean keyed) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING) || parser.getTextLength() == 0) {
      return null;
    }
    return keyed ? "" : parser.getText();
  }

  private static byte kind(JsonParser parser) throws IOException {
    return switch (parser.hasToken(JsonToken.VALUE_STRING) ? parser.getText() : "") {
      case "impression" -> FlinkAdEvent.IMPRESSION;
      case "click" -> FlinkAdEvent.CLICK;
      default -> FlinkAdEvent.UNKNOWN;
    };
  }

  private static int cost(JsonParser parser) throws IOException {
    boolean fits = parser.hasToken(JsonToken.VALUE_NUMBER_INT) && parser.getTextLength() < 10;
    return fits ? parser.getIntValue() : -1;
  }

  /** Jackson lets overlong forms and surrogates through. ASCII costs one load per eight bytes. */
  private static boolean isUtf8(byte[] bytes) {
    long bits = 0;
    int at = 0;
    for (; at + Long.BYTES <= bytes.length; at += Long.BYTES) {
      bits |= (long) WORDS.get(bytes, at);
    }
    for (; at < bytes.length; at++) {
      bits |= bytes[at];
    }
    if ((bits & 0x8080808080808080L) == 0) {
      return true;
    }
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes));
      return true;
    } catch (CharacterCodingException e) {
      return false;
    }
  }
}
