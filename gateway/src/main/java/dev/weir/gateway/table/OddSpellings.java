package dev.weir.gateway.table;

import dev.weir.query.table.UnicodeSpellings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the values that a table has at some positions in neither of Unicode's normal forms, such as
 * a name with one accent composed and one not. Those cannot be listed from a name, and so cannot be
 * searched for. Most tables have none. Immutable.
 */
public final class OddSpellings {

  private final ColumnarTable table;
  private final int[] positions;

  /** In order. Each has the hash of the composed spelling in its high half, and a row below. */
  private final long[] entries;

  OddSpellings(ColumnarTable table, int[] positions) {
    this.table = table;
    this.positions = positions.clone();
    LongStream.Builder found = LongStream.builder();
    String[] last = null;
    for (int first = 0; first < table.size(); first += table.rowsLeftInPage(first)) {
      Page page = table.pageOf(first);
      for (int place = page.nextNotAscii(0);
          place < page.rows();
          place = page.nextNotAscii(place + 1)) {
        String[] values = valuesOf(first + place);
        if (!Arrays.equals(values, last) && UnicodeSpellings.isOdd(values)) {
          found.add(hashOf(values) | (first + place));
        }
        last = values;
      }
    }
    entries = found.build().sorted().toArray();
  }

  private String[] valuesOf(int row) {
    String[] all = table.values(row);
    return IntStream.of(positions).mapToObj(at -> all[at]).toArray(String[]::new);
  }

  private static long hashOf(String[] values) {
    return (long) Arrays.hashCode(UnicodeSpellings.composed(values)) << Integer.SIZE;
  }

  boolean isAt(int[] others) {
    return Arrays.equals(positions, others);
  }

  public boolean isEmpty() {
    return entries.length == 0;
  }

  /** Every odd spelling of some values, perhaps more than once, and now and then some others. */
  public List<String[]> like(String[] values) {
    long hash = hashOf(values);
    int place = Arrays.binarySearch(entries, hash);
    List<String[]> found = new ArrayList<>();
    for (int at = place < 0 ? -1 - place : place;
        at < entries.length && (entries[at] ^ hash) >>> Integer.SIZE == 0;
        at++) {
      found.add(valuesOf((int) entries[at]));
    }
    return found;
  }
}
