package dev.weir.query.binary;

import dev.weir.core.job.Each;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.ItemSplitter;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.format.LargeEvents;
import dev.weir.query.message.InvalidEventMessages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts Avro or Protobuf into items. It reads a record once, into {@link ListedValues}, and gives
 * each item its members as a note and no bytes. One thread owns an instance.
 */
public final class BinaryItemSplitter implements ItemSplitter {
  private static final int IN_HAND = -1;

  private final Each each;
  private final RecordReader reader;
  private final int members;
  private final String tooMany;

  /** For each list, from the outermost, why a record is invalid that has something else there. */
  private final String[] ifNoList;

  /** By member, which item it takes of each of the lists that its path enters. */
  private final int[][] picks;

  /** The values of the record, and of the item in hand of each list. */
  private final Object[][] inHand;

  private final List<Found> items = new ArrayList<>();
  private Refused refused;

  // Of the record in hand: its items, whether or not they are kept, and the first fault in its
  // lists.
  private int count;
  private String fault;
  private long textBytes;

  public BinaryItemSplitter(Encoding encoding, List<Field> fields) {
    each = encoding.each().orElseThrow();
    reader = RecordReaderFactory.of(encoding, pathsToRead(each, fields));
    members = fields.size();
    tooMany = InvalidEventMessages.tooManyItems(each);
    ifNoList =
        listsOf(each).stream()
            .map(path -> InvalidEventMessages.notOfKind(path, true))
            .toArray(String[]::new);
    picks = fields.stream().map(field -> picksOf(fullPath(each, field))).toArray(int[][]::new);
    inHand = new Object[ifNoList.length + 1][];
  }

  /**
   * The members as a reader finds them, and then one for each list and one for the item. A path
   * that takes a list's item by its index is read in every item, and picked from afterwards.
   */
  public static List<Field> pathsToRead(Each each, List<Field> fields) {
    List<Field> all = new ArrayList<>();
    for (Field field : fields) {
      List<String> path = new ArrayList<>(fullPath(each, field));
      for (int step = 0; step < stepsShared(each, fullPath(each, field)); step++) {
        path.set(step, each.path().get(step));
      }
      all.add(field.at(path));
    }
    listsOf(each).forEach(path -> all.add(Field.text("each").at(path)));
    all.add(Field.text("each").at(each.path()));
    return all;
  }

  private static List<String> fullPath(Each each, Field field) {
    List<String> path = new ArrayList<>(each.hasOnlyItems() ? each.path() : List.of());
    path.addAll(field.path());
    return path;
  }

  private static int stepsShared(Each each, List<String> path) {
    int step = 0;
    while (step < Math.min(path.size(), each.path().size())
        && (each.path().get(step).equals(Each.ITEM)
            ? FieldPaths.namesItem(path.get(step))
            : each.path().get(step).equals(path.get(step)))) {
      step++;
    }
    return step;
  }

  private static List<List<String>> listsOf(Each each) {
    return IntStream.range(0, each.path().size())
        .filter(step -> each.path().get(step).equals(Each.ITEM))
        .mapToObj(step -> each.path().subList(0, step))
        .toList();
  }

  private int[] picksOf(List<String> path) {
    return IntStream.range(0, stepsShared(each, path))
        .filter(step -> each.path().get(step).equals(Each.ITEM))
        .map(step -> path.get(step).equals(Each.ITEM) ? IN_HAND : Integer.parseInt(path.get(step)))
        .toArray();
  }

  @Override
  public int split(byte[] buffer, int start, int length) {
    items.clear();
    Object[] values = ListedValues.newValues(members + ifNoList.length + 1);
    String problem =
        LargeEvents.isLarge(length)
            ? LargeEvents.inTurn(() -> reader.read(buffer, start, length, values))
            : reader.read(buffer, start, length, values);
    count = 0;
    textBytes = 0;
    fault = null;
    visit(0, values);
    Arrays.fill(inHand, null);
    refused = refusal(problem == null ? fault : problem);
    return refused == null ? count : 1;
  }

  /** Null if there is none. */
  private Refused refusal(String problem) {
    // A schema that has lost the list must not pass for one whose lists are all empty.
    if (problem == null && count == 0 && !reader.declares(each.path())) {
      problem = "its schema has no " + FieldPaths.spell(each.path());
    }
    if (problem != null) {
      return new Refused(problem, Math.max(count, each.maxItems()));
    } else if (count > each.maxItems()) {
      return new Refused(tooMany, count);
    }
    return textBytes > MOST_REPEATED_BYTES ? Refused.ofRepeats(count) : null;
  }

  private void visit(int depth, Object[] values) {
    inHand[depth] = values;
    if (depth == ifNoList.length) {
      if (++count <= each.maxItems()) {
        keepItem();
      }
      return;
    }
    ListedValues list = ListedValues.in(values);
    if (list == null && values[members + depth] != null && fault == null) {
      fault = ifNoList[depth];
    } else if (fault == null && FieldPathNode.HIDDEN.equals(values[members + ifNoList.length])) {
      fault = InvalidEventMessages.hiddenItems();
    }
    for (int i = 0; list != null && i < list.items.size(); i++) {
      visit(depth + 1, list.items.get(i));
    }
  }

  private void keepItem() {
    Object[] found = new Object[members];
    for (int member = 0; member < members; member++) {
      found[member] = valueOf(member);
      textBytes += found[member] instanceof String text ? text.length() : 0;
    }
    items.add(new Found(found));
  }

  private Object valueOf(int member) {
    Object[] holder = inHand[0];
    for (int depth = 0; depth < picks[member].length; depth++) {
      int pick = picks[member][depth];
      ListedValues list = ListedValues.in(holder);
      if (pick != IN_HAND && (list == null || pick >= list.items.size())) {
        return null;
      }
      holder = pick == IN_HAND ? inHand[depth + 1] : list.items.get(pick);
    }
    return holder[member];
  }

  @Override
  public int lengthOf(int item) {
    return 0;
  }

  @Override
  public void write(int item, byte[] into, int at) {}

  @Override
  public Note noteOf(int item) {
    return refused == null ? items.get(item) : refused;
  }
}
