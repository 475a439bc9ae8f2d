package dev.weir.tools.traffic;

import static dev.weir.tools.traffic.AsciiBuffer.starting;

import com.dynatrace.hash4j.random.PseudoRandomGenerator;
import com.dynatrace.hash4j.random.PseudoRandomGeneratorProvider;

/**
 * Writes a content delivery network's access log. Sites and clients follow Zipf's law, and latency
 * has a Pareto tail, so that a request in a hundred takes over ten times the median.
 */
final class CdnLogWriter implements TrafficRecordEncoder {

  private static final int SITES = 50;
  private static final int CLIENTS = 10_000_000;
  private static final int MOST_LATENCY_MS = 60_000;

  private static final byte[][] POPS = starting(".example\",\"pop\":\"", "fra iad sin gru");
  private static final byte[][] OUTCOMES = starting("\",\"cache\":\"", "miss miss bypass hit");
  private static final byte[][] STATUSES =
      starting("\",\"status\":", "200 200 200 200 200 200 206 304 404 503");

  private static final byte[] SITE = AsciiBuffer.bytes("{\"site\":\"site");
  private static final byte[] BYTES = AsciiBuffer.bytes(",\"bytes\":");
  private static final byte[] LATENCY = AsciiBuffer.bytes(",\"latency_ms\":");
  private static final byte[] CLIENT = AsciiBuffer.bytes(",\"client\":\"c");
  private static final byte[] PATH = AsciiBuffer.bytes("\",\"path\":\"/assets/");
  private static final byte[] ENDING = AsciiBuffer.bytes("\"}");

  private final AsciiBuffer out = new AsciiBuffer(512);
  private final PseudoRandomGenerator random =
      PseudoRandomGeneratorProvider.splitMix64_V1().create();

  /** A response's size is the ad event's price. Seven requests in ten are hits. */
  @Override
  public byte[] value(GeneratedAdEvent event) {
    random.reset(event.noise);
    int outcome = Math.min(OUTCOMES.length - 1, random.uniformInt(10));
    double leastMs = outcome == OUTCOMES.length - 1 ? 2 : 40;
    double latencyMs = leastMs * StrictMath.pow(1 - random.nextDouble(), -1 / 1.5);
    out.truncate(0);
    out.add(SITE).decimal(zipf(SITES)).add(any(POPS)).add(OUTCOMES[outcome]).add(any(STATUSES));
    out.add(BYTES).decimal(event.costMicros);
    out.add(LATENCY).decimal((long) Math.min(MOST_LATENCY_MS, latencyMs));
    out.add(CLIENT).decimal(zipf(CLIENTS)).add(PATH).hex(random.nextLong(), 12);
    return out.add(ENDING).copy();
  }

  private long zipf(int most) {
    return (long) StrictMath.pow(most + 1, random.nextDouble());
  }

  private byte[] any(byte[][] choices) {
    return choices[random.uniformInt(choices.length)];
  }
}
