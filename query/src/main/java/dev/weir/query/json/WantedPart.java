package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.UnsentCollection;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts a well-formed JSON value down to what some paths read of it. Each path then finds what it
 * would have in the whole. One thread owns an instance.
 */
final class WantedPart {
  private final List<String> names;
  private final int[] indexes;
  private final WantedPart[] inner;
  private final ValidatingJsonScanner members;

  /** The paths begin at the value. One that is empty reads the value itself. */
  WantedPart(List<List<String>> paths) {
    names =
        paths.stream().filter(path -> !path.isEmpty()).map(path -> path.get(0)).distinct().toList();
    indexes = names.stream().mapToInt(FieldPaths::indexIn).toArray();
    inner = names.stream().map(name -> after(name, paths)).toArray(WantedPart[]::new);
    members = new ValidatingJsonScanner(names);
  }

  /** For the member that some of the paths begin with. */
  static WantedPart after(String step, List<List<String>> paths) {
    return new WantedPart(
        paths.stream()
            .filter(path -> !path.isEmpty() && path.get(0).equals(step))
            .map(path -> path.subList(1, path.size()))
            .toList());
  }

  /** Writes what is wanted of the value that begins at {@code start}. */
  void write(byte[] buffer, int start, int end, ByteArrayOutputStream out) {
    boolean isCollection = buffer[start] == '{' || buffer[start] == '[';
    if (!isCollection
        || UnsentCollection.isInJson(buffer, JsonTokens.skipSpace(buffer, start + 1, end), end)) {
      out.write(buffer, start, JsonTokens.endOfValue(buffer, start, end) - start);
    } else if (buffer[start] == '{') {
      writeMembers(buffer, start, end, out);
    } else {
      writeItems(buffer, start, end, out);
    }
  }

  private void writeMembers(byte[] buffer, int start, int end, ByteArrayOutputStream out) {
    members.check(buffer, start, end); // It can only complain that more follows the object.
    out.write('{');
    String comma = "";
    for (int member = 0; member < names.size(); member++) {
      if (members.valueStart(member) != ValidatingJsonScanner.ABSENT) {
        out.writeBytes((comma + '"' + names.get(member) + "\":").getBytes(US_ASCII));
        inner[member].write(buffer, members.valueStart(member), end, out);
        comma = ",";
      }
    }
    out.write('}');
  }

  /** A 0 keeps the place of each item that is not wanted, up to the last that is. */
  private void writeItems(byte[] buffer, int start, int end, ByteArrayOutputStream out) {
    int last = IntStream.of(indexes).reduce(0, Math::max);
    out.write('[');
    int at = JsonTokens.skipSpace(buffer, start + 1, end);
    for (int item = 0; item <= last && buffer[at] != ']'; item++) {
      if (item > 0) {
        out.write(',');
      }
      int member = 0;
      while (member < indexes.length && indexes[member] != item) {
        member++;
      }
      if (member < indexes.length) {
        inner[member].write(buffer, at, end, out);
      } else {
        out.write('0');
      }
      at = JsonTokens.nextItem(buffer, at, end);
    }
    out.write(']');
  }
}
