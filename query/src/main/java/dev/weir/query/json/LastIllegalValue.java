package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.query.message.InvalidEventMessages;

/** Where the last illegal value lies, so that it is made into text only if somebody asks. */
public final class LastIllegalValue {

  private byte[] buffer;
  private int at = ValidatingJsonScanner.ABSENT;
  private int end;

  /**
   * Notes a well-formed JSON value, or with {@link ValidatingJsonScanner#ABSENT} that there is
   * none.
   */
  public void set(byte[] buffer, int at, int end) {
    this.buffer = buffer;
    this.at = at;
    this.end = end;
  }

  /** As the event writes it, or null. */
  public String text() {
    if (at == ValidatingJsonScanner.ABSENT) {
      return null;
    }
    if (buffer[at] == '{' || buffer[at] == '[') {
      return buffer[at] == '{' ? "{...}" : "[...]";
    }
    // A character takes at most three bytes for each of its UTF-16 units.
    int length =
        Math.min(
            JsonTokens.scalar(buffer, at, end) - at, 3 * (InvalidEventMessages.LONGEST_VALUE + 2));
    return InvalidEventMessages.value(new String(buffer, at, length, UTF_8));
  }
}
