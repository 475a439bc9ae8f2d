package dev.weir.gateway.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnarTableTest {

  private static final Comparator<String[]> ORDER =
      (one, other) -> Arrays.compare(one, other, Comparator.nullsFirst(String::compareTo));
  private static final String UNITS = "\0\1ab\177\200\u07ff\u0800\ud800\udc00\uffff";

  @TempDir private Path folder;
  private final Random random = new Random(1);

  @Test
  void veryLongNamesAreSortedInSmallPagesAndStored() {
    int rows = 1001;
    IntFunction<byte[]> name =
        row -> SortableName.spell("%05d".formatted(row) + "x".repeat(80_000));
    List<Integer> pageBytes = new ArrayList<>();
    PageSpace measured =
        page -> {
          pageBytes.add(page.length);
          return PageSpace.HEAP.keep(page);
        };
    TableSorter sorter = new TableSorter(1, 1, measured);
    for (int nth = 0; nth < rows; nth++) {
      int row = nth * 400 % rows;
      sorter.add(name.apply(row), new double[] {row});
    }
    ColumnarTable sorted = sorter.finish(measured);
    assertThat(pageBytes).allMatch(bytes -> bytes < 20 << 20);

    WireWriter out = new WireWriter();
    sorted.write(out);
    ColumnarTable stored =
        WireReader.parse(out.seal(), in -> ColumnarTable.read(in, 1, 1, PageSpace.HEAP))
            .orElseThrow();
    for (ColumnarTable table : List.of(sorted, stored)) {
      assertThat(table.size()).isEqualTo(rows);
      for (int row = 0; row < rows; row++) {
        assertThat(table.firstFrom(name.apply(row))).isEqualTo(row);
        assertThat(table.get(row, 0)).isEqualTo(row);
      }
    }
  }

  @Test
  void rowsInAnyOrderComeBackSortedAndUnchangedFromDiskAndFromTheirBytes() {
    PageSpace disk = new DiskCache(folder, 1 << 30).forPagesOf(DiskCache.Lifetime.SECONDS);
    SortedMap<String[], double[]> rows = new TreeMap<>(ORDER);
    TableSorter sorter = new TableSorter(2, 7, disk);
    for (int row = 0; row < 20 * Page.ROWS; row++) {
      String[] group = {value(), value()};
      double real = random.nextGaussian();
      double[] cells = {
        0, Double.NaN, random.nextInt(-128, 128), random.nextInt(), real, real, row % 40_000
      };
      rows.put(group, cells);
      sorter.add(SortableName.spell(group), cells);
    }
    WireWriter out = new WireWriter();
    sorter.finish(disk).write(out);
    ColumnarTable table = ColumnarTable.read(new WireReader(out.toBytes()), 2, 7, disk);

    assertThat(table.size()).isEqualTo(rows.size());
    int row = 0;
    for (var expected : rows.entrySet()) {
      double[] cells = new double[7];
      table.addTo(cells, row);
      assertThat(Arrays.equals(cells, expected.getValue())).isTrue();
      assertThat(ORDER.compare(table.values(row), expected.getKey())).isZero();
      assertThat(table.firstFrom(SortableName.spell(expected.getKey()))).isEqualTo(row++);
    }
  }

  @Test
  void fewOrManyPrefixesFindJustTheRowsThatBeginWithThem() {
    for (String start : List.of("", "campaign-000000-")) {
      TableSorter sorter = new TableSorter(2, 1, PageSpace.HEAP);
      for (int row = 0; row < 9000; row++) {
        String first = row % 9 == 0 ? value() : start + random.nextInt(4000);
        sorter.add(SortableName.spell(first, value()), new double[] {row});
      }
      ColumnarTable table = sorter.finish(PageSpace.HEAP);
      for (int count : new int[] {0, 1, 20, 3000}) {
        List<String> wanted =
            random.ints(count, 0, 5000).mapToObj(n -> start + n).distinct().sorted().toList();
        Set<String> lookup = new HashSet<>(wanted);
        Map<Integer, String> expected = new TreeMap<>();
        for (int row = 7; row < table.size(); row++) {
          if (lookup.contains(table.values(row)[0])) {
            expected.put(row, table.values(row)[0]);
          }
        }

        Map<Integer, String> found = new TreeMap<>();
        new Prefixes(wanted.stream().map(value -> SortableName.spell(value)).toList())
            .findIn(table, 7, table.size(), (number, row) -> found.put(row, wanted.get(number)));

        assertThat(found).isEqualTo(expected);
      }
    }
  }

  @Test
  void tablesWithSomeOfTheSameNamesAddUpWhicheverOfTheirRowsAreTaken() {
    SortedMap<String[], double[]> expected = new TreeMap<>(ORDER);
    TableMerge merge = new TableMerge(2, 3, PageSpace.HEAP);
    List<TableMerge.Source> sources = new ArrayList<>();
    for (int size : new int[] {0, 1, 3 * Page.ROWS, 5000, 2 * Page.ROWS, 40}) {
      TableSorter sorter = new TableSorter(2, 3, PageSpace.HEAP);
      for (int row = 0; row < size; row++) {
        double[] cells = {random.nextInt(-size, size), size % 3, random.nextDouble()};
        sorter.add(SortableName.spell(value(), value()), cells);
      }
      ColumnarTable table = sorter.finish(PageSpace.HEAP);
      int[] rows =
          IntStream.range(0, table.size()).filter(row -> size % 5 > 0 || row % 7 > 1).toArray();
      for (int row : rows) {
        double[] sums = expected.computeIfAbsent(table.values(row), any -> new double[3]);
        sums[0] += table.get(row, 0);
        sums[1] += table.get(row, 1);
        sums[2] = Math.max(sums[2], table.get(row, 2));
      }
      sources.add(merge.add(table, IntStream.of(rows)));
    }

    ColumnarTable sum =
        merge.run(
            () -> {
              sources.forEach(source -> source.combine(0, 2, TableMerge.Combine.ADD));
              sources.forEach(source -> source.combine(2, 3, TableMerge.Combine.RAISE));
            });

    assertThat(sum.size()).isEqualTo(expected.size());
    for (int row = 0; row < sum.size(); row++) {
      double[] cells = new double[3];
      sum.addTo(cells, row);
      assertThat(sum.firstFrom(sum.name(row))).isEqualTo(row);
      assertThat(Arrays.equals(cells, expected.get(sum.values(row)))).isTrue();
    }
  }

  private String value() {
    StringBuilder value = new StringBuilder(random.nextBoolean() ? "a long common beginning" : "");
    random.ints(random.nextInt(4), 0, UNITS.length()).forEach(i -> value.append(UNITS.charAt(i)));
    return random.nextInt(20) == 0 ? null : value.toString();
  }

  @Test
  void theEnginesNamesAreSpelledAsTheirValuesAre() {
    GroupNames names = new GroupNames();
    for (List<String> values : List.of(Arrays.asList("c\0", null, ""), List.of("é"))) {
      byte[] name = GroupNames.spell(values);
      names.add(name, 0, name.length);
    }

    assertThat(SortableName.respell(names, 0)).isEqualTo(SortableName.spell("c\0", null, ""));
    assertThat(SortableName.respell(names, 1)).isNull();
  }

  @Test
  void pagesLeaveNoFileBehindAndTheirRoomIsFreedOnceTheyAreUnused() {
    DiskCache disk = new DiskCache(folder, 20 << 20);
    PageSpace space = disk.forPagesOf(DiskCache.Lifetime.SECONDS);
    List<ByteBuffer> pages = new ArrayList<>();
    IntStream.range(0, 48).forEach(page -> pages.add(space.keep(new byte[1 << 20])));
    assertThat(disk.fileBytes()).isEqualTo(48 << 20);
    assertThat(pages).allMatch(ByteBuffer::isDirect);
    assertThat(folder).isEmptyDirectory();

    pages.clear();
    disk.reclaim(0);

    await().until(() -> disk.fileBytes() == 16 << 20);
  }

  @Test
  void aDiskThatCannotBeWrittenLosesNoPageAndOffersNoRoom() {
    DiskCache disk = new DiskCache(folder.resolve("absent"), 1 << 30);

    ByteBuffer page = disk.forPagesOf(DiskCache.Lifetime.A_DAY).keep(new byte[] {7});

    assertThat(page.get(0)).isEqualTo((byte) 7);
    assertThat(disk.roomBytes()).isZero();
  }
}
