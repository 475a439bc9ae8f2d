package dev.weir.lab.alternatives;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.tools.traffic.BaseLoad;
import dev.weir.tools.traffic.BurstSchedule;
import dev.weir.tools.traffic.EventWriter;
import dev.weir.tools.traffic.GeneratedAdEvent;
import dev.weir.tools.traffic.Traffic;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;

/**
 * Pacing events of about 450 bytes, end to end in one buffer. There must be thousands, all
 * different, or the processor learns every branch and a benchmark flatters the branchiest design.
 *
 * @param starts where each event begins, and then where the last one ends
 * @param totalCost the sum of the top-level {@code cost_micros}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record PeekBenchEvents(byte[] buffer, int[] starts, long totalCost) {

  /** How hard the events are to read. */
  enum Shape {
    /** The generator's: four orders of fields, as from four kinds of producer. */
    REFERENCE,
    /** Twenty members, in a new order for every event. */
    SHUFFLED,
    /** Shuffled, with spaces, escapes, and nested members named as the job's fields are. */
    DECOYS
  }

  int count() {
    return starts.length - 1;
  }

  static PeekBenchEvents generate(Shape shape, int count, long seed) {
    Random random = new Random(seed);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int[] starts = new int[count + 1];
    long totalCost = 0;
    Traffic traffic = new Traffic(BaseLoad.reference(0.05), BurstSchedule.NONE, Set.of(), seed);
    EventWriter writer = new EventWriter(traffic);
    GeneratedAdEvent event = new GeneratedAdEvent();
    for (int i = 0; i < count; i++) {
      traffic.describe(i, 0, event);
      bytes.writeBytes(
          shape == Shape.REFERENCE
              ? writer.value(event)
              : shuffled(event.costMicros(), shape == Shape.DECOYS, random));
      starts[i + 1] = bytes.size();
      totalCost += event.costMicros();
    }
    return new PeekBenchEvents(bytes.toByteArray(), starts, totalCost);
  }

  private static byte[] shuffled(long cost, boolean decoys, Random random) {
    List<String> members = members(cost, decoys, random);
    Collections.shuffle(members, random);
    String json = "{" + String.join(decoys ? ", " : ",", members).replace('\'', '"') + "}";
    return (decoys ? json.replace("\":", "\": ") : json).getBytes(UTF_8);
  }

  private static List<String> members(long cost, boolean decoys, Random random) {
    List<String> members = new ArrayList<>();
    members.add("'type':'" + (random.nextInt(100) == 0 ? "click" : "impression") + "'");
    members.add(String.format(Locale.ROOT, "'campaign_id':'c%04d'", random.nextInt(820)));
    members.add("'region':'" + pick(random, "us-east", "us-west", "eu-central", "ap-south") + "'");
    members.add("'cost_micros':" + cost);
    members.add("'event_id':'" + Long.toHexString(random.nextLong()) + "'");
    members.add("'ts':" + (1_800_000_000_000L + random.nextInt(1_000_000)));
    members.add("'user_id':'u" + random.nextInt(100_000_000) + "'");
    members.add("'creative_id':'cr" + random.nextInt(20_000) + "'");
    members.add("'publisher':'" + pick(random, "news", "sport", "recipes") + ".example'");
    members.add("'device':'" + pick(random, "phone", "desktop", "tv") + "'");
    members.add("'bid_micros':" + (cost + random.nextInt(900)));
    members.add("'viewable':" + random.nextBoolean());
    members.add("'segments':[" + random.nextInt(2000) + "," + random.nextInt(2000) + "]");
    String country = "'country':'" + pick(random, "US", "DE", "IN") + "'";
    if (decoys) {
      members.add("'url':'https:\\/\\/example.org\\/caf\\u00e9\\/" + random.nextInt(99_999) + "'");
      members.add("'geo':{" + country + ",'region':'" + pick(random, "CA", "Hessen") + "'}");
      members.add("'auction':{'type':'first','cost_micros':" + random.nextInt(9000) + "}");
    } else {
      members.add("'url':'https://example.org/articles/" + random.nextInt(99_999) + "'");
      members.add("'geo':{" + country + ",'lat':" + random.nextInt(9000) / 100.0 + "}");
      members.add("'slot':{'w':" + pick(random, "300", "1280") + ",'h':250}");
      members.add("'os':'" + pick(random, "android", "ios", "windows") + "'");
      members.add("'currency':'USD'");
      members.add("'consent':'" + Long.toString(random.nextLong(), 36) + "'");
      members.add("'referrer':null");
    }
    return members;
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
