package dev.weir.query.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

/** An event with no key, given as JSON in which single quotes stand for double ones. */
record Text(String json) implements Written {

  @Override
  public byte[] key() {
    return new byte[0];
  }

  @Override
  public byte[] value() {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
