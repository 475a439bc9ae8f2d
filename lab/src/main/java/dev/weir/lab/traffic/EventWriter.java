package dev.weir.lab.traffic;

import com.dynatrace.hash4j.random.PseudoRandomGenerator;
import com.dynatrace.hash4j.random.PseudoRandomGeneratorProvider;
import java.util.Arrays;
import java.util.List;

/**
 * Writes an event's key and its JSON value. One thread owns an instance.
 *
 * <p>Decompression is a large part of a reader's cost, so the filler matters: values are about 450
 * bytes, with enough random identifiers that lz4 leaves about 180, as it does of real ad events.
 */
public final class EventWriter {

  /** The producers' own clock. It is not the real time, so a seed always gives the same bytes. */
  private static final long EPOCH_MS = 1_700_000_000_000L;

  private static final int HUGE_BYTES = 100_000;
  private static final int DEEP_LEVELS = 5_000;
  private static final String DECOY_FIELDS =
      "\"type\":\"click\",\"campaign_id\":\"decoy\",\"region\":\"nowhere\",\"cost_micros\":";
  private static final String QUOTED_DECOY_FIELDS = DECOY_FIELDS.replace("\"", "\\\"");
  private static final String[] REGIONS = AdEvent.REGIONS.toArray(String[]::new);
  private static final String[] DEVICES = AdEvent.DEVICES.toArray(String[]::new);
  private static final String[] SYSTEMS = {"android 14", "ios 17.4", "windows 11", "macos 14.2"};
  private static final String[] LANGUAGES = {"en-US", "en-GB", "de-DE", "pt-BR"};
  private static final String[] SECTIONS = {"news", "sport", "video", "recipes"};
  private static final String[] SIZES = {"300x250", "728x90", "320x50", "160x600"};

  /** The top-level members of a value. */
  private enum Member {
    ID,
    TIME,
    TYPE,
    CAMPAIGN,
    REGION,
    COST,
    CREATIVE,
    DEVICE,
    PUBLISHER,
    USER,
    PAGE,
    AUCTION
  }

  /** Four producers, each of which writes the members in an order of its own. */
  private static final Member[][] ORDERS =
      List.of(
              "ID TIME TYPE CAMPAIGN REGION COST CREATIVE DEVICE PUBLISHER USER PAGE AUCTION",
              "AUCTION CAMPAIGN COST CREATIVE DEVICE ID PAGE PUBLISHER REGION TIME TYPE USER",
              "TIME ID USER DEVICE PUBLISHER PAGE REGION AUCTION CREATIVE CAMPAIGN TYPE COST",
              "TYPE REGION PUBLISHER PAGE ID USER CAMPAIGN CREATIVE AUCTION COST DEVICE TIME")
          .stream()
          .map(order -> Arrays.stream(order.split(" ")).map(Member::valueOf).toArray(Member[]::new))
          .toArray(Member[][]::new);

  private final Keys keys;
  private final Ascii out = new Ascii(HUGE_BYTES + 1_000);
  private final PseudoRandomGenerator random =
      PseudoRandomGeneratorProvider.splitMix64_V1().create();

  public EventWriter(Traffic traffic) {
    keys = traffic.keys();
  }

  /** The record's key, or null. The array may be shared, and must not be changed. */
  public byte[] key(AdEvent event) {
    return switch (event.key) {
      case WELL_FORMED -> keys.of(event);
      case MALFORMED -> cutShort(keys.of(event), event.noise);
      case ABSENT -> null;
    };
  }

  /** The record's value in a new array, or null. */
  public byte[] value(AdEvent event) {
    if (event.defect == Defect.NULL_VALUE) {
      return null;
    }
    random.reset(event.noise);
    out.truncate(0);
    out.add(event.defect == Defect.INSIDE_AN_ARRAY ? "[{" : "{");
    for (Member member : ORDERS[upTo(ORDERS.length)]) {
      write(member, event);
      out.add(',');
    }
    finish(event);
    return out.copy();
  }

  private void write(Member member, AdEvent event) {
    switch (member) {
      case ID -> id();
      case TIME -> out.add("\"ts\":").decimal(EPOCH_MS + event.timeMs - upTo(400));
      case TYPE -> out.add("\"type\":\"").add(type(event)).add('"');
      case CAMPAIGN -> {
        String prefix = event.disguise == Disguise.ESCAPED_VALUE ? "\\u0063" : "c";
        out.add("\"campaign_id\":\"").add(prefix).decimal(event.campaign, 4).add('"');
      }
      case REGION -> {
        int shift = event.disguise == Disguise.CONTRADICTS_KEY ? 1 : 0;
        out.add("\"region\":\"").add(REGIONS[(event.region + shift) % REGIONS.length]).add('"');
      }
      case COST -> cost(event);
      case CREATIVE -> {
        out.add("\"creative\":{\"id\":").decimal(10_000 + upTo(90_000));
        out.add(",\"size\":\"").add(oneOf(SIZES)).add("\"}");
      }
      case DEVICE -> out.add("\"device\":\"").add(DEVICES[event.device]).add('"');
      case PUBLISHER -> out.add("\"publisher\":\"pub-").decimal(100 + event.publisher).add('"');
      case USER -> {
        out.add("\"user\":{\"id\":\"").hex(random.nextLong(), 16);
        out.add("\",\"os\":\"").add(oneOf(SYSTEMS)).add("\",\"lang\":\"").add(oneOf(LANGUAGES));
        out.add("\",\"segments\":[").decimal(upTo(900)).add(',').decimal(upTo(900)).add("]}");
      }
      case PAGE -> {
        out.add("\"page\":\"https://example.com/").add(oneOf(SECTIONS)).add('/');
        out.decimal(upTo(100_000)).add('"');
      }
      case AUCTION -> {
        out.add("\"auction\":{\"id\":\"").hex(random.nextLong(), 12);
        out.add("\",\"bidders\":").decimal(2 + upTo(8));
        out.add(upTo(4) == 0 ? ",\"viewable\":false}" : ",\"viewable\":true}");
      }
    }
  }

  private void id() {
    long high = random.nextLong();
    long low = random.nextLong();
    out.add("\"event_id\":\"").hex(high, 8).add('-').hex(high >>> 32, 4).add("-4");
    out.hex(high >>> 48, 3).add('-').hex(low, 4).add('-').hex(low >>> 16, 12).add('"');
  }

  private static String type(AdEvent event) {
    if (event.defect == Defect.UNKNOWN_TYPE) {
      return "conversion";
    }
    return event.click ? "click" : "impression";
  }

  private void cost(AdEvent event) {
    long cost = event.costMicros;
    switch (event.defect) {
      case MISSING_COST -> out.add("\"billing\":{\"cost_micros\":").decimal(cost).add('}');
      case NEGATIVE_COST -> out.add("\"cost_micros\":-").decimal(cost + 1);
      case COST_OVER_CAP -> out.add("\"cost_micros\":").decimal(AdEvent.COST_CAP_MICROS + 1 + cost);
      case FRACTIONAL_COST -> out.add("\"cost_micros\":").decimal(cost).add(".5");
      case QUOTED_COST -> out.add("\"cost_micros\":\"").decimal(cost).add('"');
      default -> disguisedCost(event.disguise, cost);
    }
  }

  private void disguisedCost(Disguise disguise, long cost) {
    switch (disguise) {
      case NESTED_DECOY, ESCAPED_NAME ->
          out.add("\"previous\":{").add(DECOY_FIELDS).decimal(decoyCost()).add("},");
      case QUOTED_DECOY ->
          out.add("\"raw\":\"{").add(QUOTED_DECOY_FIELDS).decimal(decoyCost()).add("}\",");
      case REPEATED_NAME -> out.add("\"cost_micros\":").decimal(decoyCost()).add(',');
      default -> {}
    }
    switch (disguise) {
      case ESCAPED_NAME -> out.add("\"cost\\u005fmicros\":").decimal(cost);
      case SPACED -> out.add("\n  \"cost_micros\"\t:\r\n ").decimal(cost).add(' ');
      default -> out.add("\"cost_micros\":").decimal(cost);
    }
  }

  /** As often far too low as far too high. */
  private int decoyCost() {
    return upTo(2) == 0 ? upTo(10) : upTo(AdEvent.COST_CAP_MICROS);
  }

  private void finish(AdEvent event) {
    switch (event.defect) {
      case TRUNCATED -> out.truncate(upTo(out.length()));
      case TRAILING_GARBAGE -> out.add("\"v\":2}}");
      case INSIDE_AN_ARRAY -> out.add("\"v\":2}]");
      case BAD_UTF8 -> out.add("\"city\":\"Z").add((char) 0xFC).add("rich\"}");
      case TOO_DEEP -> out.add("\"trace\":").repeat('[', DEEP_LEVELS);
      case HUGE -> out.add("\"dump\":\"").repeat('x', HUGE_BYTES);
      default -> out.add("\"v\":2}");
    }
  }

  /** No proper prefix of a key is well formed, because its last part must be a whole type. */
  private static byte[] cutShort(byte[] key, long noise) {
    return Arrays.copyOf(key, Math.floorMod(noise, key.length));
  }

  private String oneOf(String[] choices) {
    return choices[upTo(choices.length)];
  }

  private int upTo(int bound) {
    return random.uniformInt(bound);
  }
}
