package dev.weir.tools.traffic;

import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The members of a value that no job reads, written ahead of time in a number of variants. Each
 * stops where its identifier begins, which is drawn afresh for every event. The variants are few
 * enough to stay in the CPU's cache: with 2,048 of each, misses took a quarter of a thread's time.
 */
final class FillerFields {

  static final int VARIANTS = 64;

  static final byte[][] CREATIVES =
      variants(
          1,
          random ->
              "\"creative\":{\"size\":\"%s\",\"slot\":\"%s\",\"id\":\""
                  .formatted(
                      oneOf(random, "300x250", "728x90", "320x50", "160x600"),
                      oneOf(random, "top", "side", "feed", "footer")));

  static final byte[][] USERS =
      variants(
          2,
          random ->
              "\"user\":{\"os\":\"%s\",\"lang\":\"%s\",\"segments\":[%s,%s],\"id\":\""
                  .formatted(
                      oneOf(random, "android 14", "ios 17.4", "windows 11", "macos 14.2"),
                      oneOf(random, "en-US", "en-GB", "de-DE", "pt-BR"),
                      random.nextInt(1000),
                      random.nextInt(1000)));

  static final byte[][] PAGES =
      variants(
          3,
          random ->
              "\"page\":\"https://example.com/%s/"
                  .formatted(oneOf(random, "news", "sport", "video", "recipes")));

  static final byte[][] AUCTIONS =
      variants(
          4,
          random ->
              "\"auction\":{\"bidders\":%s,\"viewable\":%s,\"id\":\""
                  .formatted(random.nextInt(2, 10), random.nextInt(4) > 0));

  private FillerFields() {}

  private static byte[][] variants(long seed, Function<SplittableRandom, String> member) {
    SplittableRandom random = new SplittableRandom(seed);
    return AsciiBuffer.table(Stream.generate(() -> member.apply(random)).limit(VARIANTS));
  }

  private static String oneOf(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
