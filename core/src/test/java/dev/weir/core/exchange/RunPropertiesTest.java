package dev.weir.core.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** One writer and one reader serve every try, so nothing may be left over from the run before. */
class RunPropertiesTest {

  /** Events, a sum, its largest addend, the home, and the events there. */
  static final List<ColumnRole> ROLES =
      List.of(
          ColumnRole.COUNT,
          ColumnRole.sumWithLargestIn(2),
          ColumnRole.PLAIN,
          ColumnRole.LABEL,
          ColumnRole.COUNT);

  /** The ends of each range of digits, their neighbours, and the same with the high bit set. */
  private static final byte[] EDGES =
      HexFormat.of().parseHex("002f3031393a404146606166677f80afb0b9bae0e1e6e7feff");

  private static final RunWriter WRITER = new RunWriter();
  private static final RunReader READER = new RunReader();

  enum Ids {
    DECIMAL,
    WIDE_NUMBERS,
    UUIDS,
    EDGES_OF_DIGITS,
    MANY_SHAPES,
    TOO_LONG_FOR_WORDS
  }

  enum Values {
    ONE_EVENT,
    MOSTLY_ONE_EVENT,
    MANY_EVENTS,
    ANY_BITS
  }

  private record Cell(String name, List<Long> values) {}

  /** The style is chosen by the first block, which says nothing of the later cells. */
  @Property(tries = 400)
  void cellsComeBackInOrderWhateverTheFirstBlockWasLike(
      @ForAll Ids firstIds,
      @ForAll Ids laterIds,
      @ForAll Values firstValues,
      @ForAll Values laterValues,
      @ForAll @IntRange(min = 1, max = 600) int first,
      @ForAll @IntRange(max = 3000) int later,
      @ForAll @IntRange(min = 1, max = RunBlock.MOST_CELLS) int inABlock,
      @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Cell> cells = new ArrayList<>(cells(first, firstIds, firstValues, random));
    cells.addAll(cells(later, laterIds, laterValues, random));

    byte[] run = write(WRITER, cells, inABlock);

    assertThat(read(run, cells.size())).isEqualTo(cells);
    assertThat(write(new RunWriter(), cells, inABlock)).isEqualTo(run);
  }

  @Property(tries = 300)
  void aRunThatIsCutShortIsRefused(
      @ForAll Ids ids,
      @ForAll Values values,
      @ForAll @IntRange(min = 1, max = 600) int count,
      @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Cell> cells = cells(count, ids, values, random);
    byte[] run = write(WRITER, cells, RunBlock.MOST_CELLS);

    byte[] cut = Arrays.copyOf(run, random.nextInt(run.length));

    assertThatRuntimeException().isThrownBy(() -> read(cut, count));
    assertThat(read(run, count)).isEqualTo(cells);
  }

  @Property(tries = 200)
  void anyWordIsItsTemplateJoinedWithItsNumber(@ForAll Digits digits, @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] words = new long[RunBlock.MOST_CELLS];
    for (int i = 0; i < Long.BYTES * words.length; i++) {
      int cell = i / Long.BYTES;
      int next =
          switch (cell % 3) {
            case 0 -> '0' + random.nextInt(10);
            case 1 -> EDGES[random.nextInt(EDGES.length)] & 0xFF;
            default -> random.nextInt(256);
          };
      words[cell] = words[cell] << Byte.SIZE | next;
    }
    long[] templates = new long[words.length];
    long[] numbers = new long[words.length];

    digits.split(words, words.length, templates, numbers);
    digits.join(templates, words.length, numbers);

    assertThat(templates).isEqualTo(words);
  }

  private static List<Cell> cells(int count, Ids ids, Values values, SplittableRandom random) {
    return Stream.generate(
            () -> new Cell(HexFormat.of().formatHex(name(ids, random)), values(values, random)))
        .limit(count)
        .toList();
  }

  private static byte[] name(Ids ids, SplittableRandom random) {
    String id =
        switch (ids) {
          case DECIMAL, EDGES_OF_DIGITS -> "c" + (random.nextInt() >>> random.nextInt(8, 20));
          case WIDE_NUMBERS -> Long.toString(random.nextLong());
          case UUIDS -> new UUID(random.nextLong(), random.nextLong()).toString();
          case MANY_SHAPES -> random.nextInt() + Integer.toString(random.nextInt(1 << 20), 36);
          case TOO_LONG_FOR_WORDS -> "/path".repeat(random.nextInt(10, 15)) + random.nextInt();
        };
    byte[] name = GroupNames.spell(Arrays.asList(id, random.nextBoolean() ? "eu-west" : null));
    for (int i = 0; ids == Ids.EDGES_OF_DIGITS && i < 2; i++) {
      name[random.nextInt(name.length - 1)] = EDGES[random.nextInt(EDGES.length)];
    }
    return name;
  }

  private static List<Long> values(Values values, SplittableRandom random) {
    if (values == Values.ANY_BITS) {
      return ROLES.stream().map(any -> random.nextLong() >> random.nextInt(Long.SIZE)).toList();
    }
    long events =
        switch (values) {
          case MOSTLY_ONE_EVENT -> (long) Math.pow(1 - random.nextDouble(), -0.6);
          case MANY_EVENTS -> random.nextInt(100, 200);
          default -> 1;
        };
    long largest = random.nextInt(10_000);
    long sum = largest + random.nextLong((events - 1) * largest + 1);
    return List.of(events, sum, largest, 40L * random.nextInt(30), 1 + random.nextLong(events));
  }

  private static byte[] write(RunWriter writer, List<Cell> cells, int inABlock) {
    WireWriter out = new WireWriter();
    RunBlock block = new RunBlock(ROLES);
    writer.begin(cells.size());
    for (int from = 0; from < cells.size(); from += block.size()) {
      block.begin(Math.min(inABlock, cells.size() - from));
      for (int cell = 0; cell < block.size(); cell++) {
        byte[] name = HexFormat.of().parseHex(cells.get(from + cell).name());
        block.setName(cell, name, 0, name.length);
        for (int column = 0; column < block.columns(); column++) {
          block.column(column)[cell] = cells.get(from + cell).values().get(column);
        }
      }
      writer.write(block, out);
    }
    return out.toBytes();
  }

  private static List<Cell> read(byte[] run, int count) {
    List<Cell> cells = new ArrayList<>();
    WireReader in = new WireReader(run);
    RunBlock block = new RunBlock(ROLES);
    READER.begin();
    while (cells.size() < count) {
      READER.read(in, count - cells.size(), block);
      IntStream.range(0, block.size()).forEach(cell -> cells.add(cellOf(block, cell)));
    }
    assertThat(in.remaining()).isZero();
    return cells;
  }

  private static Cell cellOf(RunBlock block, int cell) {
    return new Cell(
        HexFormat.of().formatHex(block.name(cell)),
        IntStream.range(0, block.columns()).mapToObj(i -> block.column(i)[cell]).toList());
  }
}
