package dev.weir.tools.traffic;

import com.dynatrace.hash4j.random.PseudoRandomGenerator;
import com.dynatrace.hash4j.random.PseudoRandomGeneratorProvider;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes events of the shape that the Yahoo Streaming Benchmark has (Chintapalli and others,
 * "Benchmarking streaming computation engines: Storm, Flink and Spark Streaming", 2016). Each of a
 * hundred campaigns has ten ads, and ads, their types and the three kinds of event are all uniform.
 *
 * <p>An event's time is when it is written, less a little disorder. All else follows from the seed.
 */
final class YahooEventWriter implements TrafficRecordEncoder {

  private static final int ADS_IN_TABLE = 1000;
  private static final int DISORDER_MS = 200;

  private static final byte[] USER = AsciiBuffer.bytes("{\"user_id\":\"");
  private static final byte[] PAGE = AsciiBuffer.bytes("\",\"page_id\":\"");
  private static final byte[][] ADS =
      AsciiBuffer.table(
          IntStream.range(0, ADS_IN_TABLE).mapToObj(ad -> "\",\"ad_id\":\"" + idOf(ad)));
  private static final byte[][] AD_TYPES =
      AsciiBuffer.table(
          Stream.of("banner", "modal", "sponsored-search", "mail", "mobile")
              .map(type -> "\",\"ad_type\":\"" + type));
  private static final byte[][] EVENT_TYPES =
      AsciiBuffer.table(
          Stream.of("view", "click", "purchase")
              .map(type -> "\",\"event_type\":\"" + type + "\",\"event_time\":"));
  private static final byte[] ENDING = AsciiBuffer.bytes(",\"ip_address\":\"1.2.3.4\"}");

  private final AsciiBuffer out = new AsciiBuffer(512);
  private final PseudoRandomGenerator random =
      PseudoRandomGeneratorProvider.splitMix64_V1().create();

  /** As {@code examples/yahoo-ads.csv} has it. */
  private static UUID idOf(int ad) {
    return UUID.nameUUIDFromBytes(AsciiBuffer.bytes("ad " + ad));
  }

  @Override
  public byte[] value(GeneratedAdEvent event) {
    random.reset(event.noise);
    out.truncate(0);
    out.add(USER).uuid(random.nextLong(), random.nextLong());
    out.add(PAGE).uuid(random.nextLong(), random.nextLong());
    out.add(any(ADS)).add(any(AD_TYPES)).add(any(EVENT_TYPES));
    out.decimal(System.currentTimeMillis() - random.uniformInt(DISORDER_MS));
    return out.add(ENDING).copy();
  }

  private byte[] any(byte[][] choices) {
    return choices[random.uniformInt(choices.length)];
  }
}
