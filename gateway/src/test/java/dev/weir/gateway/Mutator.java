package dev.weir.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Damages records that are otherwise sound, since pure noise gets no further than a parser. */
public final class Mutator {

  private static final Pattern TOKEN =
      Pattern.compile("\"[^\"]*\"|[-\\w.]+|\\[[^\\[\\]]*]|\\{[^{}]*}");

  private static final List<String> ODD_VALUES =
      List.of(
          ("null true {} [] [null] \"\" \"x\" \"NaN\" \"\\ud800\" \"\\x\" 0 -1 7 0.5 1e308 1e999 -1e999"
                  + " NaN 2147483647 9223372036854775807 -9223372036854775808 1e30")
              .split(" "));

  private final Random random;

  public Mutator(long seed) {
    random = new Random(seed);
  }

  public byte[] damage(byte[] record) {
    if (record.length == 0) {
      return record;
    }
    int at = random.nextInt(record.length);
    return switch (random.nextInt(8)) {
      case 0 -> Arrays.copyOf(record, at);
      case 1 -> {
        byte[] changed = record.clone();
        changed[at] = (byte) random.nextInt();
        yield changed;
      }
      case 2 -> odd().getBytes(ISO_8859_1);
      case 3 -> damage(damage(record));
      default -> replaceToken(new String(record, ISO_8859_1), at).getBytes(ISO_8859_1);
    };
  }

  private String replaceToken(String json, int from) {
    var matcher = TOKEN.matcher(json);
    if (!matcher.find(json.indexOf(':', from) + 1)) {
      return json;
    }
    MatchResult token = matcher.toMatchResult();
    return json.substring(0, token.start()) + odd() + json.substring(token.end());
  }

  private String odd() {
    return ODD_VALUES.get(random.nextInt(ODD_VALUES.size()));
  }
}
