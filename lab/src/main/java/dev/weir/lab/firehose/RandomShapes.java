package dev.weir.lab.firehose;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Gives an event members that no job reads, so that no two events have the same shape. */
final class RandomShapes {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final int DEEPEST = 4;

  private static final List<String> NAMES =
      List.of(
          ("app bids category consent context country deals experiment ext floor geo keywords"
                  + " language model placement referrer request score session source tags title"
                  + " user_agent version")
              .split(" "));

  private static final List<String> TEXTS =
      List.of(
          "Mozilla/5.0 (Linux; Android 14; Pixel 8) AppleWebKit/537.36 Chrome/124.0 Mobile",
          "https://example.org/articles/2024/markets?utm_source=feed&utm_medium=app",
          "first-price",
          "IAB19-6",
          "in-stream video",
          "BOJObISOJObISAABAAENAA4AAAAAoAAA",
          "São Paulo",
          "東京都",
          "a \"quoted\" title");

  private final Random random;

  RandomShapes(Random random) {
    this.random = random;
  }

  /** The event's members and about so many bytes of others, in any order. */
  ObjectNode around(ObjectNode event, int moreBytes) {
    List<Map.Entry<String, JsonNode>> members = new ArrayList<>(event.properties());
    for (int added = 0; added < moreBytes; ) {
      Map.Entry<String, JsonNode> more = Map.entry(oneOf(NAMES) + random.nextInt(4), value(1));
      members.add(more);
      added += more.toString().length();
    }
    Collections.shuffle(members, random);
    ObjectNode all = NODES.objectNode();
    members.forEach(member -> all.set(member.getKey(), member.getValue()));
    return all;
  }

  private JsonNode value(int depth) {
    return switch (random.nextInt(depth < DEEPEST ? 12 : 9)) {
      case 0, 1, 2 -> NODES.textNode(oneOf(TEXTS));
      case 3, 4 -> NODES.textNode(Long.toHexString(random.nextLong() >>> random.nextInt(48)));
      case 5, 6 -> NODES.numberNode(random.nextInt(1 << random.nextInt(24)));
      case 7 -> NODES.numberNode(random.nextInt(-9000, 90_000) / 1000.0);
      case 8 -> random.nextInt(4) == 0 ? NODES.nullNode() : NODES.booleanNode(random.nextBoolean());
      case 9 -> {
        ArrayNode array = NODES.arrayNode();
        for (int left = random.nextInt(5); left > 0; left--) {
          array.add(value(depth + 1));
        }
        yield array;
      }
      default -> {
        ObjectNode object = NODES.objectNode();
        for (int left = random.nextInt(7); left > 0; left--) {
          object.set(oneOf(NAMES), value(depth + 1));
        }
        yield object;
      }
    };
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
