package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Writes events as producers do, with little white space, and breaks some by one token or one byte.
 * Those are the ones that a fast path could wrongly accept. Each char stands for a byte.
 */
final class NearlyJson {
  private static final List<String> NAMES =
      List.of(
          "a",
          "b",
          "0",
          "cost",
          "costs",
          "bid",
          "user",
          "Kind",
          "kind",
          "a_name_of_over_16_bytes",
          "");

  private static final List<String> ATOMS =
      List.of(
          "0",
          "7",
          "-0",
          "10",
          "1234567",
          "123456789",
          "0.5",
          "-1.25e-07",
          "1E9",
          "true",
          "false",
          "null");

  private static final List<String> TEXTS =
      List.of(
          "x",
          "cost",
          " ",
          ", ",
          ":",
          "{",
          "}",
          "[",
          "]",
          "\\\"",
          "\\\\",
          "\\n",
          "\\u003c",
          "\\ud83d",
          "|",
          "\303\251",
          "\346\235\261",
          "\360\237\230\200",
          "0123456789abcdef",
          "\\\"cost\\\":1");

  private static final List<String> DAMAGE =
      List.of(
          "{",
          "}",
          "[",
          "]",
          ",",
          ":",
          "\"",
          " ",
          "\n",
          "\\",
          "0",
          "1",
          "-",
          ".",
          "e",
          "\"\"",
          "{}",
          "[]",
          "true",
          "\0",
          "\177",
          "\200",
          "\303",
          "\355\240\200",
          "\\u00",
          "\"\\u0063ost\"",
          "\"cost\":3,",
          "[[[[[[[[");

  private final Random random;
  private final List<String> tokens = new ArrayList<>();
  private String space;
  private int deepest;
  private boolean isPlain;

  NearlyJson(Random random) {
    this.random = random;
  }

  byte[] event() {
    tokens.clear();
    space = random.nextInt(4) == 0 ? " " : "";
    deepest = random.nextInt(11);
    isPlain = random.nextBoolean();
    object(0);
    while (random.nextInt(5) < 2 && !tokens.isEmpty()) {
      damage(random.nextInt(tokens.size()));
    }
    String frame = random.nextInt(20) == 0 ? "\0\0\0\0{" : "";
    return (frame + String.join("", tokens) + (random.nextInt(20) == 0 ? "\n" : ""))
        .getBytes(ISO_8859_1);
  }

  private void damage(int at) {
    String token = tokens.get(at);
    int inside = random.nextInt(token.length() + 1);
    switch (random.nextInt(6)) {
      case 0 -> tokens.remove(at);
      case 1 -> tokens.add(at, pick(DAMAGE));
      case 2 -> tokens.set(at, pick(DAMAGE));
      case 3 -> Collections.swap(tokens, at, Math.max(0, at - 1 - random.nextInt(3)));
      case 4 -> tokens.set(at, token.substring(0, inside));
      default ->
          tokens.set(at, token.substring(0, inside) + pick(DAMAGE) + token.substring(inside));
    }
  }

  private void object(int depth) {
    List<String> names = new ArrayList<>(NAMES);
    Collections.shuffle(names, random);
    tokens.add("{");
    int members = random.nextInt(depth < 2 ? names.size() : 3);
    for (int member = 0; member < members; member++) {
      if (member > 0) {
        tokens.add("," + space);
      }
      tokens.add('"' + (random.nextInt(40) == 0 ? pick(NAMES) : names.get(member)) + '"');
      tokens.add(":" + space);
      value(depth + 1);
    }
    tokens.add("}");
  }

  private void value(int depth) {
    int kind =
        depth > deepest ? random.nextInt(3) : depth > 3 ? 3 + random.nextInt(2) : random.nextInt(5);
    if (kind == 3) {
      object(depth);
    } else if (kind == 4) {
      tokens.add("[");
      for (int left = random.nextInt(3); left > 0; left--) {
        value(depth + 1);
        if (left > 1) {
          tokens.add("," + space);
        }
      }
      tokens.add("]");
    } else if (kind == 2) {
      tokens.add(
          '"' + (isPlain ? "x".repeat(random.nextInt(70)) : pick(TEXTS) + pick(TEXTS)) + '"');
    } else {
      tokens.add(pick(ATOMS));
    }
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
