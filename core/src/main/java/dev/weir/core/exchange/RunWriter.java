package dev.weir.core.exchange;

import static dev.weir.core.exchange.RunBlock.MOST_CELLS;
import static dev.weir.core.exchange.RunBlock.MOST_NAME_WORDS;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Writes one run after another, in the same memory.
 *
 * <pre>
 * run    = style block*
 * style  = digits* hasShapes codesLabels     digits for each position in the names
 * block  = cells nameWords longNames (shapes | words*) words? columns excesses
 * shapes = count (words* columns)?           the block's new shapes, as their words' codes
 * words  = count (bytes word*)?              what it appends to one dictionary
 * </pre>
 *
 * <p>A name goes through three steps. Its {@link Digits} are taken out as numbers, what is left
 * gets a code in the {@link ShapeDictionary}, and each word of a new shape gets a code in its
 * position's {@link WordDictionary}. The first block decides whether the first two steps pay, and
 * the <i>style</i> says so. The {@link PackedColumns} are the codes, the names' numbers, and one
 * event's worth of each cell. The {@link Excesses} have the rest.
 *
 * <p>So every cell has its whole name, a run stands alone, its bytes depend on its cells alone, and
 * neither side parses a name into fields. See {@code journal/decisions/smaller-cells.md}.
 *
 * <p>Cells may come in any order, which is kept, and a name may come twice. A merger is fastest if
 * all readers keep to one order.
 */
public final class RunWriter {

  /** If decimal templates take no more bits than this, an id is not in hex. */
  private static final int BITS_OF_FEW_TEMPLATES = 8;

  private final WordDictionary[] dictionaries =
      Stream.generate(WordDictionary::new).limit(MOST_NAME_WORDS).toArray(WordDictionary[]::new);
  private final ShapeDictionary shapes = new ShapeDictionary();
  private final WordDictionary labels = new WordDictionary();
  private final PackedColumns packed = new PackedColumns();
  private final Excesses excesses = new Excesses();

  // Of the block in hand, by position in the names. What is left of a word is it or its template.
  private final long[][] templates = new long[MOST_NAME_WORDS][MOST_CELLS];
  private final long[][] numbers = new long[MOST_NAME_WORDS][MOST_CELLS];
  private final long[][] left = new long[MOST_NAME_WORDS][];
  private final long[][] codes = new long[MOST_NAME_WORDS][MOST_CELLS];

  private final long[] shapeCodes = new long[MOST_CELLS];

  /** By column, what is packed in place of a count or a label. */
  private long[][] substitutes = {};

  // The run's style. Digits are null where words stay whole.
  private final Digits[] digits = new Digits[MOST_NAME_WORDS];
  private boolean hasShapes;
  private boolean codesLabels;

  private int cellsOfRun;

  /** The most that any block of the run has had, and 0 before the first. */
  private int nameWords;

  /** Begins a run of about so many cells. */
  public void begin(int cells) {
    cellsOfRun = cells;
    nameWords = 0;
    for (WordDictionary dictionary : dictionaries) {
      dictionary.clear();
    }
    shapes.clear();
    labels.clear();
  }

  /** Appends a block of at least one cell. The caller may write anything between two blocks. */
  public void write(RunBlock block, WireWriter out) {
    int cells = block.size();
    boolean isFirst = nameWords == 0;
    nameWords = Math.max(nameWords, block.nameWords());
    if (isFirst) {
      chooseStyle(block);
    }
    splitNames(block);
    int knownShapes = shapes.size();
    if (hasShapes) {
      shapes.encode(left, nameWords, cells, shapeCodes);
    }
    if (isFirst) {
      hasShapes &= shapes.size() <= cells / 2;
      writeStyle(out);
    }
    GroupNames longNames = block.longNames();
    out.number(cells).number(nameWords).number(longNames.size());
    for (int name = 0; name < longNames.size(); name++) {
      out.bytes(longNames.buffer(), longNames.start(name), longNames.length(name));
    }
    if (hasShapes) {
      writeShapesFrom(knownShapes, out);
      packed.add(shapeCodes);
    } else {
      addCodes(left, cells, out);
    }
    for (int index = 0; index < nameWords; index++) {
      if (digits[index] != null) {
        packed.add(numbers[index]);
      }
    }
    addColumns(block, out);
    packed.write(cells, out);
    excesses.write(block, substitutes, out);
  }

  private void chooseStyle(RunBlock block) {
    int cells = block.size();
    cellsOfRun = Math.max(cellsOfRun, cells);
    Arrays.fill(digits, null);
    hasShapes = codesLabels = false;
    for (int index = 0; index < nameWords; index++) {
      if (Digits.anyIn(block.nameWord(index), cells)) {
        digits[index] = cheapestDigits(block.nameWord(index), cells);
        hasShapes |= digits[index] != null;
      }
    }
    for (int column = 0; column < block.columns(); column++) {
      if (block.role(column).kind() == ColumnRole.Kind.LABEL) {
        int bits = PackedColumns.width(block.column(column), cells);
        codesLabels = forecastBits(block.column(column), cells, bits + Byte.SIZE) < bits;
      }
    }
  }

  /** Null if the words come so often that they are cheapest whole. */
  private Digits cheapestDigits(long[] words, int cells) {
    Digits cheapest = null;
    int leastBits = forecastBits(words, cells, Long.SIZE);
    for (Digits each : Digits.values()) {
      each.split(words, cells, templates[0], numbers[0]);
      int ofTemplates = forecastBits(templates[0], cells, Long.SIZE);
      int bits = ofTemplates + PackedColumns.width(numbers[0], cells);
      if (bits < leastBits) {
        cheapest = each;
        leastBits = bits;
      }
      if (ofTemplates <= BITS_OF_FEW_TEMPLATES) {
        break;
      }
    }
    return cheapest;
  }

  private int forecastBits(long[] column, int cells, int wordBits) {
    return dictionaries[0].forecastBits(column, cells, cellsOfRun, wordBits, codes[0]);
  }

  private void writeStyle(WireWriter out) {
    int style = (hasShapes ? 1 : 0) | (codesLabels ? 2 : 0);
    for (int index = 0; index < MOST_NAME_WORDS; index++) {
      style |= (digits[index] == null ? 0 : digits[index].code()) << (2 + 2 * index);
    }
    out.number(style);
  }

  private void splitNames(RunBlock block) {
    for (int index = 0; index < nameWords; index++) {
      left[index] = index < block.nameWords() ? block.nameWord(index) : PackedColumns.ZEROS;
      if (digits[index] != null) {
        digits[index].split(left[index], block.size(), templates[index], numbers[index]);
        left[index] = templates[index];
      }
    }
  }

  private void writeShapesFrom(int known, WireWriter out) {
    int count = shapes.size() - known;
    out.number(count);
    if (count > 0) {
      shapes.copyTo(known, templates);
      addCodes(templates, count, out);
      packed.write(count, out);
    }
  }

  private void addCodes(long[][] words, int count, WireWriter out) {
    for (int index = 0; index < nameWords; index++) {
      dictionaries[index].write(words[index], count, codes[index], out);
      packed.add(codes[index]);
    }
  }

  private void addColumns(RunBlock block, WireWriter out) {
    if (substitutes.length < block.columns()) {
      substitutes = new long[block.columns()][MOST_CELLS];
    }
    for (int column = 0; column < block.columns(); column++) {
      ColumnRole.Kind kind = block.role(column).kind();
      if (kind == ColumnRole.Kind.COUNT) {
        Excesses.firstEvents(block.column(column), block.size(), substitutes[column]);
        packed.add(substitutes[column]);
      } else if (kind == ColumnRole.Kind.LABEL && codesLabels) {
        labels.write(block.column(column), block.size(), substitutes[column], out);
        packed.add(substitutes[column]);
      } else if (kind != ColumnRole.Kind.SUM) {
        packed.add(block.column(column));
      }
    }
  }
}
