package dev.weir.tools.verify.truth;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the texts of a record's lines, or of a list's items. */
final class JsonItems {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private JsonItems() {}

  /** Each line that is not blank, with a character for each byte, since one may not be UTF-8. */
  static List<String> linesOf(String bytes) {
    return Arrays.stream(bytes.split("[\r\n]"))
        .map(line -> line.replaceFirst("^[ \t]*(\u00EF\u00BB\u00BF)?[ \t]*", ""))
        .filter(line -> !line.isEmpty())
        .toList();
  }

  static String withoutByteOrderMark(String text) {
    return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
  }

  /**
   * The items of the list that some members' names lead to. There are none if one is absent or
   * null.
   *
   * @throws IOException if the text is not one JSON value, or has something else on the way
   */
  static List<String> itemsAt(JsonFactory json, String text, List<String> names)
      throws IOException {
    List<String> found = new ArrayList<>();
    List<String> held = new ArrayList<>();
    try (JsonParser parser = json.createParser(text)) {
      JsonToken first = parser.nextToken();
      if (first == JsonToken.VALUE_NULL) {
        return found;
      } else if (first != (names.isEmpty() ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)) {
        throw new IOException("it is of another kind");
      }
      while (!parser.nextToken().isStructEnd()) {
        boolean isWanted = names.isEmpty() || parser.currentName().equals(names.get(0));
        held.add(parser.getText());
        if (!names.isEmpty()) {
          parser.nextToken();
        }
        int start = (int) parser.currentTokenLocation().getCharOffset();
        int length = parser.getTextLength();
        boolean isPlain = parser.currentToken().isScalarValue() && text.charAt(start) != '"';
        parser.skipChildren();
        int end = isPlain ? start + length : (int) parser.currentLocation().getCharOffset();
        if (isWanted) {
          found.add(text.substring(start, end));
        }
      }
      if (parser.nextToken() != null) {
        throw new IOException("more follows");
      } else if (LegalValues.isUnsent(held)) {
        throw new IOException("it was not sent");
      }
    }
    return names.isEmpty() || found.isEmpty()
        ? found
        : itemsAt(json, found.get(found.size() - 1), names.subList(1, names.size()));
  }
}
