package dev.weir.tools.traffic;

import java.util.List;

/**
 * The truth about one event, before it is written as bytes. {@link Traffic} fills an instance over
 * and over, so one thread owns it.
 */
public final class GeneratedAdEvent {

  public static final List<String> REGIONS =
      List.of(
          "us-east",
          "us-west",
          "eu-west",
          "eu-central",
          "ap-south",
          "ap-east",
          "sa-east",
          "af-south");
  public static final List<String> DEVICES = List.of("phone", "desktop", "tablet", "tv", "console");
  public static final int PUBLISHERS = 50;
  public static final int COST_CAP_MICROS = 1_000_000;

  /** What kind of key a record has. */
  public enum Key {
    WELL_FORMED,
    MALFORMED,
    USER,
    ABSENT
  }

  long timeMs;
  long campaign;
  int region;
  boolean click;
  int costMicros;
  int device;
  int publisher;
  int partition;
  Key key = Key.WELL_FORMED;
  EventDefect defect = EventDefect.NONE;
  MisleadingEncoding disguise = MisleadingEncoding.NONE;

  /** Seeds the parts of the value that no job reads. */
  long noise;

  public static String campaignId(long campaign) {
    String digits = Long.toString(campaign);
    return "c" + "0".repeat(Math.max(0, 4 - digits.length())) + digits;
  }

  public static String publisherId(int publisher) {
    return "pub-" + (100 + publisher);
  }

  /** Puts it in another group, for a load that chooses its own. Its partition stays as it was. */
  public void moveTo(long otherCampaign, int otherRegion) {
    campaign = otherCampaign;
    region = otherRegion;
  }

  /** The campaign's number. The big ones come first; passing ones lie beyond the load's count. */
  public long campaign() {
    return campaign;
  }

  /** An index into {@link #REGIONS}. */
  public int region() {
    return region;
  }

  public boolean click() {
    return click;
  }

  /** The price that the value shows. It is spent only if the event is {@link #valid()}. */
  public int costMicros() {
    return costMicros;
  }

  /** An index into {@link #DEVICES}. */
  public int device() {
    return device;
  }

  public int publisher() {
    return publisher;
  }

  public int partition() {
    return partition;
  }

  /** Whether the record has a well-formed key. */
  public boolean keyed() {
    return key == Key.WELL_FORMED;
  }

  public boolean valid() {
    return defect == EventDefect.NONE;
  }

  public EventDefect defect() {
    return defect;
  }

  public MisleadingEncoding disguise() {
    return disguise;
  }

  public boolean isClick() {
    return click;
  }

  /** One of so many partitions, whatever its key, and always the same for the same seed. */
  public int anyOf(int partitions) {
    return Math.floorMod(noise, partitions);
  }
}
