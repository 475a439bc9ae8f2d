package dev.weir.gateway.http;

import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.table.SortableName;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Where a page ended. It holds all that any gateway needs to go on, and nothing that its caller was
 * not given. It grants nothing, since each page is filtered by the token that asks for it.
 *
 * @param latestEndMs the latest window's end at the first page, so that a range such as today's is
 *     the same on every page; 0 if the caller named the group itself
 * @param windowEndMs in a history of windows, the one that has the group; otherwise 0
 * @param digest the sum of the {@linkplain #hashOf hashes} of the groups up to this one, if a
 *     recount could move some of them past it; 0 in an order that no recount changes
 * @param group that of the page's last row
 * @param isAbridged whether the group's name was too long for a header, so that {@code group} has
 *     only one value, a digest of it
 */
record PageCursor(
    long latestEndMs, long windowEndMs, long digest, GroupKeyValues group, boolean isAbridged) {

  private static final String PREFIX = "page.";

  /** Three numbers, of which the first is a time, and then a name or a dot and its digest. */
  private static final Pattern TEXT =
      Pattern.compile(Pattern.quote(PREFIX) + "(AAA[\\w-]{29,})(?:\\.(.*))?", Pattern.DOTALL);

  /** Proxies commonly allow 4 kB for all of a response's headers. */
  private static final int MOST_NAME_BYTES = 1024;

  PageCursor(long latestEndMs, long windowEndMs, long digest, GroupKeyValues group) {
    this(latestEndMs, windowEndMs, digest, group, false);
  }

  static long hashOf(GroupKeyValues group) {
    CRC32C crc = new CRC32C();
    crc.update(spell(group));
    return new SplittableRandom(crc.getValue()).nextLong();
  }

  private static byte[] spell(GroupKeyValues group) {
    return SortableName.spell(group.asList().toArray(String[]::new));
  }

  boolean isNamedByCaller() {
    return latestEndMs == 0;
  }

  private static String digestOf(byte[] name) {
    return UUID.nameUUIDFromBytes(name).toString();
  }

  /** The same with its group in full, which must be among these if it is abridged. */
  PageCursor spelledOut(Stream<GroupKeyValues> groups) {
    if (!isAbridged) {
      return this;
    }
    return groups
        .filter(
            each ->
                spell(each).length > MOST_NAME_BYTES
                    && digestOf(spell(each)).equals(group.value(0)))
        .findAny()
        .map(found -> new PageCursor(latestEndMs, windowEndMs, digest, found))
        .orElseThrow(PageCursor::orderChanged);
  }

  /** Safe in a URL and in a header, and of a bounded length. */
  String text() {
    byte[] name = spell(group);
    if (isAbridged || name.length > MOST_NAME_BYTES) {
      return textWith(new byte[0]) + "." + (isAbridged ? group.value(0) : digestOf(name));
    }
    return textWith(name);
  }

  private String textWith(byte[] name) {
    ByteBuffer bytes = ByteBuffer.allocate(3 * Long.BYTES + name.length);
    bytes.putLong(latestEndMs).putLong(windowEndMs).putLong(digest).put(name);
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array());
  }

  /**
   * Takes a cursor's text or, for groups of one field, a value. What begins as only a cursor does
   * is never taken for a value, since a damaged cursor would then skip rows.
   */
  static PageCursor parse(String text, int fields) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.lookingAt()) {
      if (fields != 1) {
        throw notThisQuestions();
      }
      return new PageCursor(0, 0, 0, new GroupKeyValues(text));
    }
    try {
      var bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(parts.group(1)));
      byte[] name = Arrays.copyOfRange(bytes.array(), 3 * Long.BYTES, bytes.limit());
      boolean isAbridged = parts.group(2) != null;
      var group =
          isAbridged
              ? new GroupKeyValues(UUID.fromString(parts.group(2)).toString())
              : new GroupKeyValues(SortableName.values(name, 0, name.length, fields));
      var cursor =
          new PageCursor(bytes.getLong(), bytes.getLong(), bytes.getLong(), group, isAbridged);
      if (cursor.latestEndMs > 0 && cursor.text().equals(text)) {
        return cursor;
      }
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException e) {
      throw notThisQuestions();
    }
    throw notThisQuestions();
  }

  static ApiError notThisQuestions() {
    return ApiError.badRequest(
        "Make 'after' the 'next' that the page before gave for the same request, or empty for the first page.");
  }

  static ApiError orderChanged() {
    return new ApiError(
        409,
        "order_changed",
        "A recount or a removed row has changed the order since the page before, so this one would skip or repeat a"
            + " group. Begin again. Totals that are sorted by a group field keep their order.");
  }
}
