package dev.weir.query.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;

/**
 * An event as the test meant it, from which both its bytes and the right answers follow.
 *
 * @param tip may be null, as may {@code device}
 */
record Sale(
    String shop, int tier, boolean refund, long price, Integer tip, String device, Form form)
    implements Written {

  /** How it is written. */
  enum Form {
    KEYED,
    UNKEYED,
    /** The value names another stratum than the key does. */
    KEY_DISAGREES,
    KEY_ILL_FORMED,
    /** Nested members have the names of the real ones, to mislead a peek. */
    DISGUISED,
    INVALID_KEYED,
    INVALID_UNKEYED
  }

  static Sale random(Random random, int shops, Form... forms) {
    return new Sale(
        "shöp" + random.nextInt(shops),
        random.nextInt(3) * 7 - 7,
        random.nextInt(5) == 0,
        random.nextInt(4) == 0 ? 0 : random.nextInt(1001),
        random.nextBoolean() ? null : random.nextInt(101),
        Arrays.asList("tv", "phone", null).get(random.nextInt(3)),
        forms[random.nextInt(forms.length)]);
  }

  boolean isInvalid() {
    return form == Form.INVALID_KEYED || form == Form.INVALID_UNKEYED;
  }

  /** What the contract says that it counts as. */
  Stream<Sale> counted() {
    return switch (form) {
      case INVALID_UNKEYED -> Stream.empty();
      case INVALID_KEYED -> Stream.of(new Sale(shop, tier, refund, 0, null, null, form));
      default -> Stream.of(this);
    };
  }

  @Override
  public byte[] key() {
    String key =
        switch (form) {
          case KEYED, KEY_DISAGREES, INVALID_KEYED -> shop + "|" + tier + "|" + kind(refund);
          case KEY_ILL_FORMED -> shop + "|" + tier + "|gift";
          default -> "";
        };
    return key.getBytes(UTF_8);
  }

  @Override
  public byte[] value() {
    boolean lies = form == Form.KEY_DISAGREES;
    String members =
        "\"shop\":\"%s\",\"tier\":%s,\"kind\":\"%s\",\"price\":%s,\"tip\":%s"
                .formatted(
                    lies ? "elsewhere" : shop.replace("\u0001", "\\u0001"),
                    tier,
                    kind(refund != lies),
                    price,
                    tip)
            + (device == null ? "" : ",\"device\":\"" + device + "\"");
    String decoy = form == Form.DISGUISED ? ",\"was\":{\"shop\":\"other\",\"price\":1}" : "";
    return ("{" + members + decoy + (isInvalid() ? "," : "}")).getBytes(UTF_8);
  }

  private static String kind(boolean refund) {
    return refund ? "refund" : "sale";
  }
}
