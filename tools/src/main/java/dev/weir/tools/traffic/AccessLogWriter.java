package dev.weir.tools.traffic;

import static dev.weir.tools.traffic.AsciiBuffer.starting;

import com.dynatrace.hash4j.random.PseudoRandomGenerator;
import com.dynatrace.hash4j.random.PseudoRandomGeneratorProvider;
import java.util.stream.Stream;

/**
 * Writes a web server's access log, in which what is worth knowing is buried in text. Sections and
 * browsers are skewed towards the first in their lists, and every id and version is random, so no
 * two lines are alike and a cache of parsed values would gain nothing.
 */
final class AccessLogWriter implements TrafficRecordEncoder {

  private static final byte[][] SECTIONS =
      starting(
          "{\"request\":\"GET /",
          "products search cart account images api reviews checkout help blog stores offers");
  private static final byte[][] SOURCES =
      starting("?lang=en&utm_source=", "direct newsletter search social partner");
  private static final byte[][] STATUSES =
      starting(" HTTP/1.1\",\"status\":", "200 200 200 200 200 304 200 404 302 500");

  /** Each is followed by a random build number. */
  private static final byte[][] AGENTS =
      AsciiBuffer.table(
          Stream.of(
                  "(Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/131.0.",
                  "(iPhone; CPU iPhone OS 18_1 like Mac OS X) AppleWebKit/605.1.15 Mobile Safari/604.",
                  "(Linux; Android 15; K) AppleWebKit/537.36 (KHTML, like Gecko) Mobile Chrome/130.0.",
                  "(X11; Linux x86_64; rv:133.0) Gecko/20100101 Firefox/133.",
                  "(compatible; ExampleBot; +https://crawler.example/about) Build/")
              .map(agent -> ",\"agent\":\"Mozilla/5.0 " + agent));

  private static final byte[] SESSION = AsciiBuffer.bytes("&session=");
  private static final byte[] BYTES = AsciiBuffer.bytes(",\"bytes\":");
  private static final byte[] REFERRER =
      AsciiBuffer.bytes("\",\"referrer\":\"https://www.shop.example/");
  private static final byte[] ENDING = AsciiBuffer.bytes("\"}");

  private final AsciiBuffer out = new AsciiBuffer(1024);
  private final PseudoRandomGenerator random =
      PseudoRandomGeneratorProvider.splitMix64_V1().create();

  /** A response's size is the ad event's price, which is lognormal unless a scenario says not. */
  @Override
  public byte[] value(GeneratedAdEvent event) {
    random.reset(event.noise);
    out.truncate(0);
    out.add(skewed(SECTIONS)).add('/').decimal(random.uniformInt(1_000_000));
    out.add(skewed(SOURCES)).add(SESSION).hex(random.nextLong(), 16);
    out.add(skewed(STATUSES)).add(BYTES).decimal(event.costMicros);
    out.add(skewed(AGENTS)).decimal(random.uniformInt(10_000));
    out.add(REFERRER).hex(random.nextLong(), 12);
    return out.add(ENDING).copy();
  }

  /** The lesser of two uniform draws: of twelve choices, the first has 16% and the last 0.7%. */
  private byte[] skewed(byte[][] choices) {
    return choices[Math.min(random.uniformInt(choices.length), random.uniformInt(choices.length))];
  }
}
