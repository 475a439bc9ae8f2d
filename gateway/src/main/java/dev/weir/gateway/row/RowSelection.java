package dev.weir.gateway.row;

import dev.weir.gateway.table.ColumnarTable;
import dev.weir.gateway.table.Prefixes;
import dev.weir.gateway.table.SortableName;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The rows that pass a filter, and whose names lie in a range. Immutable. */
public final class RowSelection {

  public static final RowSelection ALL = new RowSelection(GroupFilter.ALL);

  private static final int[] NO_ROWS = {};

  private final GroupFilter filter;

  /** How the names may begin, in order. Null if the first group field is not restricted. */
  private final Prefixes prefixes;

  // Null where the range has no end.
  private final byte[] fromName;
  private final byte[] toName;

  public RowSelection(GroupFilter filter) {
    this(filter, null, null);
  }

  public RowSelection(GroupFilter filter, byte[] fromName, byte[] toName) {
    this.filter = filter;
    this.fromName = fromName;
    this.toName = toName;
    prefixes =
        filter
            .allowedAt(0)
            .map(all -> new Prefixes(all.stream().map(value -> SortableName.spell(value)).toList()))
            .orElse(null);
  }

  /** Whether its rows are found by a search, as those of a filter on the first group field are. */
  public boolean isSearch() {
    return prefixes != null;
  }

  /** In order. */
  public IntStream rowsOf(ColumnarTable table) {
    IntStream rows =
        isSearch() ? IntStream.of(search(table)) : IntStream.range(from(table), to(table));
    return filter.restrictedPositions() == (isSearch() ? 1 : 0)
        ? rows
        : rows.filter(row -> filter.test(new GroupKeyValues(table.values(row))));
  }

  /** The same, all at once. */
  public int[] select(ColumnarTable table) {
    return isSearch() && filter.restrictedPositions() == 1
        ? search(table)
        : rowsOf(table).toArray();
  }

  private int from(ColumnarTable table) {
    return fromName == null ? 0 : table.firstFrom(fromName);
  }

  private int to(ColumnarTable table) {
    return toName == null ? table.size() : table.firstFrom(toName);
  }

  private int[] search(ColumnarTable table) {
    Found found = new Found();
    prefixes.findIn(table, from(table), to(table), found);
    return found.count == found.rows.length ? found.rows : Arrays.copyOf(found.rows, found.count);
  }

  private static final class Found implements Prefixes.Receiver {
    private int[] rows = NO_ROWS;
    private int count;

    @Override
    public void take(int number, int row) {
      rows = count < rows.length ? rows : Arrays.copyOf(rows, 2 * count + 1);
      rows[count++] = row;
    }
  }
}
