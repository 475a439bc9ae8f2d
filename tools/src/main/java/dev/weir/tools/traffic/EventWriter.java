package dev.weir.tools.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.random.PseudoRandomGenerator;
import com.dynatrace.hash4j.random.PseudoRandomGeneratorProvider;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes an event's key and its JSON value. One thread owns an instance.
 *
 * <p>Decompression is a large part of a reader's cost, so the filler matters: values are about 450
 * bytes, with enough random identifiers that lz4 leaves about 180, as it does of real ad events.
 */
public final class EventWriter implements TrafficRecordEncoder {

  /** The producers' own clock. It is not the real time, so a seed always gives the same bytes. */
  private static final long EPOCH_MS = 1_700_000_000_000L;

  private static final int HUGE_BYTES = 100_000;
  private static final int DEEP_LEVELS = 5_000;
  private static final String DECOY_FIELDS =
      "\"type\":\"click\",\"campaign_id\":\"decoy\",\"region\":\"nowhere\",\"cost_micros\":";
  private static final String QUOTED_DECOY_FIELDS = DECOY_FIELDS.replace("\"", "\\\"");

  private static final byte[] ID_NAME = AsciiBuffer.bytes("\"event_id\":\"");
  private static final byte[] TIME_NAME = AsciiBuffer.bytes("\"ts\":");
  private static final byte[] CAMPAIGN_NAME = AsciiBuffer.bytes("\"campaign_id\":\"c");
  private static final byte[] ESCAPED_CAMPAIGN_NAME =
      AsciiBuffer.bytes("\"campaign_id\":\"\\u0063");
  private static final byte[] COST_NAME = AsciiBuffer.bytes("\"cost_micros\":");
  private static final byte[] ENDING = AsciiBuffer.bytes("\"schema\":2}");
  private static final byte[][] TYPES = members("type", Stream.of("impression", "click", "view"));
  private static final byte[][] REGIONS = members("region", GeneratedAdEvent.REGIONS.stream());
  private static final byte[][] DEVICES = members("device", GeneratedAdEvent.DEVICES.stream());
  private static final byte[][] PUBLISHERS =
      members(
          "publisher",
          IntStream.range(0, GeneratedAdEvent.PUBLISHERS).mapToObj(GeneratedAdEvent::publisherId));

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
      Stream.of(
              "ID TIME TYPE CAMPAIGN REGION COST CREATIVE DEVICE PUBLISHER USER PAGE AUCTION",
              "AUCTION CAMPAIGN COST CREATIVE DEVICE ID PAGE PUBLISHER REGION TIME TYPE USER",
              "TIME ID USER DEVICE PUBLISHER PAGE REGION AUCTION CREATIVE CAMPAIGN TYPE COST",
              "TYPE REGION PUBLISHER PAGE ID USER CAMPAIGN CREATIVE AUCTION COST DEVICE TIME")
          .map(order -> Arrays.stream(order.split(" ")).map(Member::valueOf).toArray(Member[]::new))
          .toArray(Member[][]::new);

  private final StratumKeys keys;
  private final AsciiBuffer out = new AsciiBuffer(HUGE_BYTES + 1_000);
  private final PseudoRandomGenerator random =
      PseudoRandomGeneratorProvider.splitMix64_V1().create();

  public EventWriter(Traffic traffic) {
    keys = traffic.keys();
  }

  @Override
  public byte[] key(GeneratedAdEvent event) {
    return switch (event.key) {
      case WELL_FORMED -> keys.of(event);
      case MALFORMED -> cutShort(keys.of(event), event.noise);
      case USER -> ("u" + Long.toHexString(event.noise >>> 32)).getBytes(UTF_8);
      case ABSENT -> null;
    };
  }

  @Override
  public byte[] value(GeneratedAdEvent event) {
    if (event.defect == EventDefect.EMPTY_VALUE) {
      return new byte[0];
    }
    random.reset(event.noise);
    out.truncate(0);
    if (event.defect == EventDefect.INSIDE_AN_ARRAY) {
      out.add('[');
    }
    out.add('{');
    for (Member member : ORDERS[upTo(ORDERS.length)]) {
      write(member, event);
      out.add(',');
    }
    finish(event);
    return out.copy();
  }

  private void write(Member member, GeneratedAdEvent event) {
    switch (member) {
      case ID -> id();
      case TIME -> out.add(TIME_NAME).decimal(EPOCH_MS + event.timeMs - upTo(400));
      case TYPE ->
          out.add(TYPES[event.defect == EventDefect.UNKNOWN_TYPE ? 2 : event.click ? 1 : 0]);
      case CAMPAIGN -> {
        out.add(
            event.disguise == MisleadingEncoding.ESCAPED_VALUE
                ? ESCAPED_CAMPAIGN_NAME
                : CAMPAIGN_NAME);
        out.decimal(event.campaign, 4).add('"');
      }
      case REGION -> {
        int shift = event.disguise == MisleadingEncoding.CONTRADICTS_KEY ? 1 : 0;
        out.add(REGIONS[(event.region + shift) % REGIONS.length]);
      }
      case COST -> cost(event);
      case DEVICE -> out.add(DEVICES[event.device]);
      case PUBLISHER -> out.add(PUBLISHERS[event.publisher]);
      case CREATIVE -> filler(FillerFields.CREATIVES, 6).add('}');
      case USER -> filler(FillerFields.USERS, 16).add('}');
      case PAGE -> filler(FillerFields.PAGES, 8);
      case AUCTION -> filler(FillerFields.AUCTIONS, 16).add('}');
    }
  }

  private AsciiBuffer filler(byte[][] variants, int idDigits) {
    return out.add(variants[upTo(FillerFields.VARIANTS)]).hex(random.nextLong(), idDigits).add('"');
  }

  private void id() {
    out.add(ID_NAME).uuid(random.nextLong(), random.nextLong()).add('"');
  }

  private void cost(GeneratedAdEvent event) {
    long cost = event.costMicros;
    switch (event.defect) {
      case MISSING_COST -> out.add("\"billing\":{\"cost_micros\":").decimal(cost).add('}');
      case NEGATIVE_COST -> out.add("\"cost_micros\":-").decimal(cost + 1);
      case COST_OVER_CAP -> out.add(COST_NAME).decimal(GeneratedAdEvent.COST_CAP_MICROS + 1 + cost);
      case FRACTIONAL_COST -> out.add(COST_NAME).decimal(cost).add(".5");
      case COST_WITH_A_SIGN -> out.add("\"cost_micros\":\"$").decimal(cost).add('"');
      default -> disguisedCost(event.disguise, cost);
    }
  }

  private void disguisedCost(MisleadingEncoding disguise, long cost) {
    switch (disguise) {
      case NESTED_DECOY, ESCAPED_NAME ->
          out.add("\"previous\":{").add(DECOY_FIELDS).decimal(decoyCost()).add("},");
      case QUOTED_DECOY ->
          out.add("\"raw\":\"{").add(QUOTED_DECOY_FIELDS).decimal(decoyCost()).add("}\",");
      case REPEATED_NAME -> out.add(COST_NAME).decimal(decoyCost()).add(',');
      default -> {}
    }
    switch (disguise) {
      case ESCAPED_NAME -> out.add("\"cost\\u005fmicros\":").decimal(cost);
      case SPACED -> out.add("\n  \"cost_micros\"\t:\r\n ").decimal(cost).add(' ');
      default -> out.add(COST_NAME).decimal(cost);
    }
  }

  /** As often far too low as far too high. */
  private int decoyCost() {
    return upTo(2) == 0 ? upTo(10) : upTo(GeneratedAdEvent.COST_CAP_MICROS);
  }

  private void finish(GeneratedAdEvent event) {
    switch (event.defect) {
      case TRUNCATED -> out.truncate(upTo(out.length()));
      case TRAILING_GARBAGE -> out.add(ENDING).add('}');
      case INSIDE_AN_ARRAY -> out.add(ENDING).add(']');
      case BAD_UTF8 -> out.add("\"city\":\"Z").add((char) 0xFC).add("rich\"}");
      case TOO_DEEP -> out.add("\"trace\":").add("[".repeat(DEEP_LEVELS));
      case HUGE -> out.add("\"dump\":\"").add("x".repeat(HUGE_BYTES));
      default -> out.add(ENDING);
    }
  }

  /** No proper prefix of a key is well formed, because its last part must be a whole type. */
  private static byte[] cutShort(byte[] key, long noise) {
    return Arrays.copyOf(key, Math.floorMod(noise, key.length));
  }

  private static byte[][] members(String name, Stream<String> values) {
    return AsciiBuffer.table(values.map(value -> '"' + name + "\":\"" + value + '"'));
  }

  private int upTo(int bound) {
    return random.uniformInt(bound);
  }
}
