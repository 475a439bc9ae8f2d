package dev.weir.query.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.job.Each;
import dev.weir.core.job.Field;
import dev.weir.core.job.ItemSplitter;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.UnsentCollection;
import dev.weir.query.message.InvalidEventMessages;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts JSON into items. A line, or an item of a top-level array, is passed on as it is. An item at
 * a path is wrapped in what the job's fields read of the levels above it, with each list as an
 * object whose member {@value Each#ITEM} is the item:
 *
 * <pre>{"id":"r1","seatbid":{"[]":{"seat":"s7","bid":{"[]":ITEM}}}}</pre>
 *
 * <p>So the ordinary decoder finds every field at its own path, by its fast path. One thread owns
 * an instance.
 */
public final class JsonItemSplitter implements ItemSplitter {
  private static final int NONE = -1;

  /** A longer value is cut down to what fields read of it, since every item repeats it. */
  private static final int LONGEST_WHOLE = 128;

  /** An object or a list on the way to the items. */
  private static final class Level {
    final boolean isList;
    final String ifOfOtherKind;

    final FieldNameMatcher onward;

    // The other members or indexes that fields read here.
    final int wanted;
    final FieldNameMatcher names;

    final int[] indexes;
    final WantedPart[] parts;

    /** Those and then the step that leads on, each in quotes and with its colon. */
    final byte[][] labels;

    Level(List<String> path, int depth, List<Field> fields) {
      List<String> above = path.subList(0, depth);
      List<List<String>> rests =
          fields.stream()
              .filter(field -> !field.isInHeader() && field.path().size() > depth)
              .filter(field -> field.path().subList(0, depth).equals(above))
              .map(field -> field.path().subList(depth, field.path().size()))
              .toList();
      List<String> steps =
          Stream.concat(
                  rests.stream()
                      .map(rest -> rest.get(0))
                      .filter(step -> !step.equals(path.get(depth)))
                      .distinct(),
                  Stream.of(path.get(depth)))
              .toList();
      isList = path.get(depth).equals(Each.ITEM);
      ifOfOtherKind = InvalidEventMessages.notOfKind(above, isList);
      wanted = steps.size() - 1;
      names = new FieldNameMatcher(steps.subList(0, wanted));
      onward = new FieldNameMatcher(steps.subList(wanted, steps.size()));
      indexes = steps.stream().limit(wanted).mapToInt(FieldPaths::indexIn).toArray();
      parts =
          steps.stream()
              .limit(wanted)
              .map(step -> WantedPart.after(step, rests))
              .toArray(WantedPart[]::new);
      labels =
          steps.stream()
              .map(step -> ('"' + step + "\":").getBytes(US_ASCII))
              .toArray(byte[][]::new);
    }
  }

  private final Each each;
  private final String tooMany;

  /** Whether fields read members of an item, which is then an object. */
  private final boolean hasObjects;

  private final Level[] levels;

  /** How many of the levels are written around an item. */
  private final int wrappers;

  private final ValidatingJsonScanner validator = new ValidatingJsonScanner(List.of());

  // The record in hand.
  private byte[] buffer;
  private int end;
  private String fault;
  private Refused refused;

  /** It may pass {@code maxItems}, and the rest are then not kept. */
  private int items;

  /** For each item: its start, its length, and the node of its list. */
  private int[] places = new int[3];

  /**
   * For each object or list that has items: its parent's node, and each wanted value's span. A span
   * that starts at ~n is in {@link #parts}, from n on.
   */
  private int[] nodes = new int[0];

  private int nodesEnd;

  /** What is wanted of the long values. The first is null until there is one. */
  private ByteArrayOutputStream cutting;

  private byte[] parts;

  public JsonItemSplitter(Each each, List<Field> members) {
    this.each = each;
    tooMany = InvalidEventMessages.tooManyItems(each);
    int depth = each.path().size();
    hasObjects =
        each.hasOnlyItems()
            || members.stream()
                .map(Field::path)
                .anyMatch(
                    path -> path.size() > depth && path.subList(0, depth).equals(each.path()));
    levels = new Level[each.path().size()];
    wrappers = each.hasOnlyItems() ? 0 : levels.length;
    List<Field> outside = each.hasOnlyItems() ? List.of() : members;
    Arrays.setAll(levels, at -> new Level(each.path(), at, outside));
  }

  @Override
  public int split(byte[] record, int start, int length) {
    buffer = record;
    end = start + length;
    fault = null;
    cutting = null;
    items = nodesEnd = 0;
    int first = afterByteOrderMark(JsonFields.afterAnyFrame(buffer, start, length));
    if (end - first > 1 && (buffer[first] & 0xFE) == 0xFE && (buffer[first + 1] & 0xFE) == 0xFE) {
      fault = "text in UTF-16. Write it in UTF-8";
    } else if (levels.length == 0) {
      findLines(first);
    } else {
      findInValue(JsonTokens.skipSpace(buffer, first, end));
    }
    parts = cutting == null ? null : cutting.toByteArray();
    refused = null;
    if (fault != null) {
      refused = new Refused(fault, Math.max(each.maxItems(), mostItemsFrom(first)));
    } else if (items > each.maxItems()) {
      refused = new Refused(tooMany, items);
    } else if ((long) items * length > MOST_REPEATED_BYTES
        && bytesOfItems() > MOST_REPEATED_BYTES) {
      refused = Refused.ofRepeats(items);
    }
    return refused == null ? items : 1;
  }

  /** Of a record that cannot be split. Each object has a brace, and each later item a comma. */
  private int mostItemsFrom(int first) {
    byte sign = (byte) (hasObjects ? '{' : ',');
    int signs = 0;
    for (int at = first; at < end; at++) {
      signs += buffer[at] == sign ? 1 : 0;
    }
    int around = (int) Stream.of(levels).filter(level -> !level.isList).count();
    return hasObjects ? signs - around : signs + 1;
  }

  private long bytesOfItems() {
    return IntStream.range(0, items).mapToLong(this::lengthOf).sum();
  }

  private int afterByteOrderMark(int at) {
    return end - at >= 3 && (SwarBytes.loadInt(buffer, at) & 0xFFFFFF) == 0xBFBBEF ? at + 3 : at;
  }

  /** JSON has no raw line end within a string. Blank lines are no items. */
  private void findLines(int first) {
    for (int at = first; at < end; ) {
      int start = JsonTokens.skipSpace(buffer, afterByteOrderMark(at), end);
      at = JsonTokens.endOfLine(buffer, start, end);
      if (at > start) {
        addItem(start, at, NONE);
      }
      at = JsonTokens.skipSpace(buffer, at, end);
    }
  }

  private void findInValue(int first) {
    if (first == end || buffer[first] != (levels[0].isList ? '[' : '{')) {
      fault = levels[0].ifOfOtherKind;
      return;
    }
    fault = validator.checkFrom(buffer, first, end);
    if (fault == null) {
      visit(0, first, NONE);
    }
  }

  /** Passes a well-formed value, and gives its end. */
  private int visit(int depth, int start, int parent) {
    if (depth == levels.length || buffer[start] != (levels[depth].isList ? '[' : '{')) {
      int after = JsonTokens.endOfValue(buffer, start, end);
      if (depth == levels.length) {
        addItem(start, after, parent);
      } else if (buffer[start] != 'n' && fault == null) {
        fault = levels[depth].ifOfOtherKind;
      }
      return after;
    }
    int itemsBefore = items;
    int node = addNode(parent, levels[depth].wanted);
    int first = JsonTokens.skipSpace(buffer, start + 1, end);
    if (fault == null && UnsentCollection.isInJson(buffer, first, end)) {
      fault = InvalidEventMessages.hiddenItems();
    }
    int last =
        levels[depth].isList ? visitItems(depth, first, node) : visitMembers(depth, first, node);
    nodesEnd = items == itemsBefore || itemsBefore > each.maxItems() ? node : nodesEnd;
    return last + 1;
  }

  private int visitItems(int depth, int first, int node) {
    int[] indexes = levels[depth].indexes;
    int at = first;
    for (int index = 0; buffer[at] != ']'; index++) {
      int after = visit(depth + 1, at, node);
      for (int wanted = 0; wanted < indexes.length; wanted++) {
        if (indexes[wanted] == index) {
          setSpan(depth, node, wanted, at, after);
        }
      }
      at = afterAnyComma(after);
    }
    return at;
  }

  /** The last member of a name is the one that counts. */
  private int visitMembers(int depth, int first, int node) {
    Level level = levels[depth];
    int itemsBefore = items;
    String faultBefore = fault;
    int at = first;
    while (buffer[at] != '}') {
      int value = JsonTokens.sign(':', buffer, JsonTokens.string(buffer, at, end), end);
      int after;
      if (level.onward.find(buffer, at, end) != FieldNameMatcher.NONE) {
        items = itemsBefore;
        fault = faultBefore;
        nodesEnd = node + 1 + 2 * level.wanted;
        after = visit(depth + 1, value, node);
      } else {
        after = JsonTokens.endOfValue(buffer, value, end);
        int wanted = level.names.find(buffer, at, end);
        if (wanted != FieldNameMatcher.NONE) {
          setSpan(depth, node, wanted, value, after);
        }
      }
      at = afterAnyComma(after);
    }
    return at;
  }

  private int afterAnyComma(int start) {
    int at = JsonTokens.skipSpace(buffer, start, end);
    return buffer[at] == ',' ? JsonTokens.skipSpace(buffer, at + 1, end) : at;
  }

  private int addNode(int parent, int wanted) {
    int node = nodesEnd;
    nodesEnd += 1 + 2 * wanted;
    nodes = FlatArrays.reserve(nodes, nodesEnd);
    Arrays.fill(nodes, node, nodesEnd, 0);
    nodes[node] = parent;
    return node;
  }

  private void setSpan(int depth, int node, int wanted, int start, int after) {
    int span = node + 1 + 2 * wanted;
    if (after - start <= LONGEST_WHOLE || buffer[start] == '"') {
      nodes[span] = start;
      nodes[span + 1] = after - start;
      return;
    }
    cutting = cutting == null ? new ByteArrayOutputStream() : cutting;
    int first = cutting.size();
    levels[depth].parts[wanted].write(buffer, start, end, cutting);
    nodes[span] = ~first;
    nodes[span + 1] = cutting.size() - first;
  }

  private void addItem(int start, int after, int node) {
    if (items < each.maxItems()) {
      places = FlatArrays.reserve(places, 3 * items + 3);
      places[3 * items] = start;
      places[3 * items + 1] = after - start;
      places[3 * items + 2] = node;
    }
    items++;
  }

  @Override
  public int lengthOf(int item) {
    if (refused != null) {
      return 0;
    }
    int length = places[3 * item + 1];
    int node = places[3 * item + 2];
    for (int depth = wrappers - 1; depth >= 0; depth--, node = nodes[node]) {
      Level level = levels[depth];
      length += level.labels[level.wanted].length + 2;
      for (int wanted = 0; wanted < level.wanted; wanted++) {
        int its = nodes[node + 2 + 2 * wanted];
        length += its == 0 ? 0 : level.labels[wanted].length + its + 1;
      }
    }
    return length;
  }

  @Override
  public void write(int item, byte[] into, int at) {
    if (refused == null) {
      int start = open(wrappers - 1, places[3 * item + 2], into, at);
      int after = copy(buffer, places[3 * item], places[3 * item + 1], into, start);
      Arrays.fill(into, after, after + wrappers, (byte) '}');
    }
  }

  /** Writes the levels down to one, as far as the colon that leads on. */
  private int open(int depth, int node, byte[] into, int start) {
    if (depth < 0) {
      return start;
    }
    Level level = levels[depth];
    int at = open(depth - 1, nodes[node], into, start);
    into[at++] = '{';
    for (int wanted = 0; wanted < level.wanted; wanted++) {
      int length = nodes[node + 2 + 2 * wanted];
      if (length > 0) {
        at = copy(level.labels[wanted], 0, level.labels[wanted].length, into, at);
        int from = nodes[node + 1 + 2 * wanted];
        at = from < 0 ? copy(parts, ~from, length, into, at) : copy(buffer, from, length, into, at);
        into[at++] = ',';
      }
    }
    return copy(level.labels[level.wanted], 0, level.labels[level.wanted].length, into, at);
  }

  private static int copy(byte[] from, int start, int length, byte[] into, int at) {
    System.arraycopy(from, start, into, at, length);
    return at + length;
  }

  @Override
  public Note noteOf(int item) {
    return refused;
  }
}
