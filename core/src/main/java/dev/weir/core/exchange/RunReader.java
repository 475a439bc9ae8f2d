package dev.weir.core.exchange;

import static dev.weir.core.exchange.RunBlock.MOST_CELLS;
import static dev.weir.core.exchange.RunBlock.MOST_NAME_WORDS;

import dev.weir.core.wire.WireReader;
import java.util.Objects;
import java.util.stream.Stream;

/** Reads what a {@link RunWriter} wrote, one run after another, in the same memory. */
public final class RunReader {

  private final WordDictionary[] dictionaries =
      Stream.generate(WordDictionary::new).limit(MOST_NAME_WORDS).toArray(WordDictionary[]::new);
  private final ShapeDictionary shapes = new ShapeDictionary();
  private final WordDictionary labels = new WordDictionary();
  private final PackedColumns packed = new PackedColumns();
  private final Excesses excesses = new Excesses();

  private final long[][] numbers = new long[MOST_NAME_WORDS][MOST_CELLS];
  private final long[] shapeCodes = new long[MOST_CELLS];

  // The run's style. Digits are null where words stay whole.
  private final Digits[] digits = new Digits[MOST_NAME_WORDS];
  private boolean hasShapes;
  private boolean codesLabels;

  /** Those of the last block, and 0 before the first. */
  private int nameWords;

  public void begin() {
    nameWords = 0;
    for (WordDictionary dictionary : dictionaries) {
      dictionary.clear();
    }
    shapes.clear();
    labels.clear();
    packed.clear();
  }

  /**
   * Fills a block with the run's next, whose columns have the same roles.
   *
   * @throws RuntimeException if the bytes are not such a block, of at most so many cells
   */
  public void read(WireReader in, int mostCells, RunBlock block) {
    if (nameWords == 0) {
      readStyle(in);
    }
    int cells = between(1, in.integer(), Math.min(mostCells, MOST_CELLS));
    nameWords = between(Math.max(1, nameWords), in.integer(), MOST_NAME_WORDS);
    block.begin(cells, nameWords);
    for (int left = in.count(); left > 0; left--) {
      byte[] name = in.bytes();
      block.longNames().add(name, 0, name.length);
    }
    if (hasShapes) {
      readShapes(in, block);
      packed.add(shapeCodes);
    } else {
      addCodes(in, cells, block);
    }
    for (int index = 0; index < nameWords; index++) {
      if (digits[index] != null) {
        packed.add(numbers[index]);
      }
    }
    long[] codedLabels = addColumns(in, block);
    packed.read(cells, in);
    if (codedLabels != null) {
      labels.lookUp(codedLabels, cells);
    }
    joinNames(block);
    excesses.read(in, block);
  }

  private static int between(int least, int value, int most) {
    return least + Objects.checkIndex(value - least, most - least + 1);
  }

  private void readStyle(WireReader in) {
    int style = Objects.checkIndex(in.integer(), 4 << (2 * MOST_NAME_WORDS));
    hasShapes = (style & 1) != 0;
    codesLabels = (style & 2) != 0;
    for (int index = 0; index < MOST_NAME_WORDS; index++) {
      digits[index] = Digits.withCode((style >> (2 + 2 * index)) & 3);
    }
  }

  private void readShapes(WireReader in, RunBlock block) {
    int count = between(0, in.integer(), block.size());
    if (count > 0) {
      addCodes(in, count, block);
      packed.read(count, in);
      lookUpWords(count, block);
    }
    shapes.append(block.allNameWords(), nameWords, count);
  }

  private void addCodes(WireReader in, int count, RunBlock block) {
    for (int index = 0; index < nameWords; index++) {
      dictionaries[index].read(count, in);
      packed.add(block.nameWord(index));
    }
  }

  private void lookUpWords(int count, RunBlock block) {
    for (int index = 0; index < nameWords; index++) {
      dictionaries[index].lookUp(block.nameWord(index), count);
    }
  }

  /** Gives the column that will hold the codes of labels, or null. */
  private long[] addColumns(WireReader in, RunBlock block) {
    long[] codedLabels = null;
    for (int column = 0; column < block.columns(); column++) {
      ColumnRole.Kind kind = block.role(column).kind();
      if (kind == ColumnRole.Kind.LABEL && codesLabels) {
        labels.read(block.size(), in);
        codedLabels = block.column(column);
      }
      if (kind != ColumnRole.Kind.SUM) {
        packed.add(block.column(column));
      }
    }
    return codedLabels;
  }

  private void joinNames(RunBlock block) {
    if (hasShapes) {
      shapes.lookUp(shapeCodes, block.size(), block.allNameWords());
    } else {
      lookUpWords(block.size(), block);
    }
    for (int index = 0; index < nameWords; index++) {
      if (digits[index] != null) {
        digits[index].join(block.nameWord(index), block.size(), numbers[index]);
      }
    }
  }
}
