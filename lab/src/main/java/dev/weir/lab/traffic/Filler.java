package dev.weir.lab.traffic;

import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The members of a value that no job reads, each written ahead of time in many variants, because
 * formatting them for every event took a quarter of a sending thread's time. There are enough
 * variants that few repeat within the 64 KB that lz4 looks back over.
 */
final class Filler {

  static final int VARIANTS = 2048;

  static final byte[][] CREATIVES =
      variants(
          1,
          random ->
              "\"creative\":{\"id\":%s,\"size\":\"%s\",\"slot\":\"%s\"}"
                  .formatted(
                      random.nextInt(10_000, 100_000),
                      oneOf(random, "300x250", "728x90", "320x50", "160x600"),
                      oneOf(random, "top", "side", "feed", "footer")));

  static final byte[][] USERS =
      variants(
          2,
          random ->
              "\"user\":{\"id\":\"%016x\",\"os\":\"%s\",\"lang\":\"%s\",\"segments\":[%s,%s,%s]}"
                  .formatted(
                      random.nextLong(),
                      oneOf(random, "android 14", "ios 17.4", "windows 11", "macos 14.2"),
                      oneOf(random, "en-US", "en-GB", "de-DE", "pt-BR"),
                      random.nextInt(1000),
                      random.nextInt(1000),
                      random.nextInt(1000)));

  static final byte[][] PAGES =
      variants(
          3,
          random ->
              "\"page\":\"https://example.com/%s/%s\""
                  .formatted(
                      oneOf(random, "news", "sport", "video", "recipes"),
                      random.nextInt(10_000_000)));

  static final byte[][] AUCTIONS =
      variants(
          4,
          random ->
              "\"auction\":{\"id\":\"%016x\",\"bidders\":%s,\"viewable\":%s}"
                  .formatted(random.nextLong(), random.nextInt(2, 10), random.nextInt(4) > 0));

  private Filler() {}

  private static byte[][] variants(long seed, Function<SplittableRandom, String> member) {
    SplittableRandom random = new SplittableRandom(seed);
    return Ascii.table(Stream.generate(() -> member.apply(random)).limit(VARIANTS));
  }

  private static String oneOf(SplittableRandom random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
