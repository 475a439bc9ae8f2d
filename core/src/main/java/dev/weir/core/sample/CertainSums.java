package dev.weir.core.sample;

import static dev.weir.core.job.EventColumns.MOST_ROWS;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.exchange.RunBlock;
import dev.weir.core.group.Fingerprinter;
import dev.weir.core.group.GroupTable;
import dev.weir.core.group.NameBlock;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.Job;
import dev.weir.core.job.ShardChooser;
import dev.weir.core.job.Stratum;
import dev.weir.core.scan.ColumnBlock;
import dev.weir.core.scan.NameSpeller;
import dev.weir.core.scan.Selection;
import dev.weir.core.scan.StratumStage;
import dev.weir.core.scan.ValidityStage;
import dev.weir.core.scan.WhereStage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Adds up the events of a partial that were certain to be decoded, a block of columns at a time.
 * Each stratum is one row of a {@link GroupTable}, with the {@link CertainCells} up to its home.
 * That last cell also holds the events at home, so the pacing job's row is one cache line.
 *
 * <p>What it holds does not depend on where blocks begin, so replay need not know that.
 */
final class CertainSums {

  /** A stratum takes one unit of room, and long names one more for so many bytes. */
  static final int NAME_BYTES_PER_ROOM = 64;

  /** Below this bit a home's cell counts events. Above it is the partition, plus one. */
  private static final int HOME_SHIFT = 40;

  /** The overflow's number in ranges, which its row shares with its cell. */
  static final int OVERFLOW = 0;

  final GroupTable table;
  final CertainCells layout;
  final BreakdownSums[] breakdowns;

  private final CompiledJob compiled;
  private final NameSpeller speller;
  private final ShardChooser shards;
  private final NameBlock names = new NameBlock();
  private final NameBlock oneName = new NameBlock();
  private final Consumer<Selection> stages;

  /** Each takes the rows of a block that have strata, and adds some of them to one cell. */
  private final List<Consumer<Selection>> adders = new ArrayList<>();

  private final Event event;

  /** By index in the selection. */
  private final int[] found = new int[MOST_ROWS];

  // By row of the block.
  private final int[] tableRows = new int[MOST_ROWS];
  private final int[] nameIndexes = new int[MOST_ROWS];
  private final int[] shardOfRow = new int[MOST_ROWS];
  private final long[][] valuesByTerm;

  /** By {@linkplain #numberOf number} and term, how often a sum has wrapped around. */
  private long[] carries = {};

  private int room;
  private int numbers;
  private boolean hasOverflow;
  private long events;
  private long eventsWithKeys;
  private long tombstones;

  /** Where to note the events, if they might have been skipped; otherwise null. */
  EventsAwaitingWeights range;

  CertainSums(BatchScanner.Setup setup, SketchRecorder[] sketches) {
    compiled = setup.compiled();
    Job job = compiled.job();
    layout = new CertainCells(compiled);
    NameBlock theirNames = compiled.hasPlainSums() ? null : new NameBlock();
    breakdowns =
        compiled.outputs().stream()
            .filter(CompiledJob.Output::breakdown)
            .map(output -> new BreakdownSums(setup, output, theirNames, shardOfRow))
            .toArray(BreakdownSums[]::new);
    table = new GroupTable(cellsOfRow(compiled), Fingerprinter.seeded(setup.seed()), ~setup.seed());
    speller = NameSpeller.ofStrata(job, compiled.longestStratumBytes());
    shards = new ShardChooser(compiled, setup.shards());
    event = new Event(job.fields().size());
    valuesByTerm = new long[layout.terms()][MOST_ROWS];
    stages = new StratumStage().into(this::add);
    for (int term = 0; term < layout.terms(); term++) {
      adders.add(adderOfTerm(term));
    }
    for (int index = 0; index < compiled.extremes().size(); index++) {
      adders.add(adderOfExtreme(index));
    }
    for (SketchRecorder its : sketches) {
      adders.add(new ValidityStage(its.rule).into(rows -> addToSketches(its, rows)));
    }
  }

  /** A job with breakdowns has one more after the home, for the stratum's shard. */
  static int cellsOfRow(CompiledJob compiled) {
    return new CertainCells(compiled).home() + (compiled.hasPlainSums() ? 1 : 2);
  }

  private Consumer<Selection> adderOfTerm(int number) {
    CompiledJob.Term term = compiled.terms().get(number);
    Consumer<Selection> last =
        term.channel() == 0
            ? rows -> count(number, rows)
            : rows -> sum(number, compiled.fieldOf(term.channel()), rows);
    last = new WhereStage(compiled.job(), term.residual()).into(last);
    last = WhereStage.ofInvalidRows(compiled.job(), term.ofKey()).into(last);
    return new ValidityStage(term.rule()).into(last);
  }

  private Consumer<Selection> adderOfExtreme(int index) {
    CompiledJob.Extreme extreme = compiled.extremes().get(index);
    WhereStage where = new WhereStage(compiled.job(), extreme.aggregate().filter());
    return new ValidityStage(extreme.rule())
        .into(where.into(rows -> addToExtreme(index, extreme.aggregate(), rows)));
  }

  /** Forgets everything, and says how many strata the next partial may hold. */
  void begin(int newRoom) {
    room = newRoom;
    table.clear();
    Arrays.stream(breakdowns).forEach(BreakdownSums::clear);
    carries = carries.length == 0 ? carries : new long[0];
    numbers = OVERFLOW + 1;
    hasOverflow = false;
    events = eventsWithKeys = tombstones = 0;
  }

  /** Takes all the rows of a block. */
  void take(Selection everyRow) {
    events += everyRow.size();
    eventsWithKeys += everyRow.block().rowsWithKeys();
    tombstones += everyRow.block().records() - everyRow.size();
    stages.accept(everyRow);
  }

  private void add(Selection rows) {
    boolean isAnyTooLong = speller.spell(rows, names);
    int mostNeeded = rows.size() + 1 + names.longBytes() / NAME_BYTES_PER_ROOM;
    if (isAnyTooLong || mostNeeded > room - roomUsed()) {
      findRowsWhileTheyFit();
    } else {
      table.rowsOf(names, found);
    }
    for (int i = 0; i < rows.size(); i++) {
      tableRows[rows.row(i)] = found[i];
      nameIndexes[rows.row(i)] = i;
    }
    for (int term = 0; range != null && term < valuesByTerm.length; term++) {
      Arrays.fill(valuesByTerm[term], 0, rows.block().rows(), 0);
    }
    for (int i = 0; i < adders.size(); i++) {
      adders.get(i).accept(rows);
    }
    if (range != null) {
      noteInRange(rows);
    }
    if (breakdowns.length > 0) {
      addToBreakdowns(rows);
    }
  }

  /** A breakdown's rows go to the shards of their strata, which one more cell remembers. */
  private void addToBreakdowns(Selection rows) {
    int cell = layout.home() + 1;
    for (int i = 0; i < rows.size(); i++) {
      int at = tableRows[rows.row(i)];
      if (table.cell(at, cell) == 0 && !isOverflow(i)) {
        table.setCell(at, cell, 1L + shards.shardOf(names.buffer(), names.start(i)));
      }
      shardOfRow[rows.row(i)] = BreakdownSums.NO_SHARD + (int) table.cell(at, cell);
    }
    for (BreakdownSums breakdown : breakdowns) {
      breakdown.take(rows, range);
    }
  }

  /** Strata are admitted in the order of their events. The rest go to the overflow. */
  private void findRowsWhileTheyFit() {
    table.reserve(Math.min(names.size(), Math.max(0, room - roomUsed())) + 1);
    for (int i = 0; i < names.size(); i++) {
      int longBytes = table.longBytes() + (names.isLong(i) ? names.length(i) : 0);
      if (isOverflow(i)) {
        hasOverflow = true;
      } else if (strata() + longBytes / NAME_BYTES_PER_ROOM >= room
          && table.find(names, i) == GroupTable.NO_ROW) {
        names.set(i, Stratum.OVERFLOW.name(), 0, Stratum.OVERFLOW.name().length);
        names.pack(i);
        hasOverflow = true;
      }
      found[i] = table.enter(names, i);
    }
  }

  /** No stratum's value is null, so no other name begins as the overflow's does. */
  private boolean isOverflow(int index) {
    return names.length(index) == 1
        && names.buffer()[names.start(index)] == Stratum.OVERFLOW.name()[0];
  }

  private void count(int term, Selection rows) {
    if (term == 0) {
      countWithHomes(rows);
    } else {
      for (int i = 0; i < rows.size(); i++) {
        int at = tableRows[rows.row(i)];
        table.setCell(at, term, table.cell(at, term) + 1);
      }
    }
    for (int i = 0; range != null && i < rows.size(); i++) {
      valuesByTerm[term][rows.row(i)] = 1;
    }
  }

  /** A stratum's home is the partition of its first event. No branch could be predicted here. */
  private void countWithHomes(Selection rows) {
    ColumnBlock block = rows.block();
    int cell = layout.home();
    for (int i = 0; i < rows.size(); i++) {
      int at = tableRows[rows.row(i)];
      long here = (block.partition(rows.row(i)) + 1L) << HOME_SHIFT;
      long home = table.cell(at, cell);
      table.setCell(at, 0, table.cell(at, 0) + 1);
      home |= here & ((home - 1) >> 63);
      table.setCell(at, cell, home + ((((home ^ here) >>> HOME_SHIFT) - 1) >>> 63));
    }
  }

  /** A term's values are never negative. */
  private void sum(int term, int field, Selection rows) {
    EventColumns columns = rows.columns();
    long[] values = valuesByTerm[term];
    int largest = layout.largest(term);
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.row(i);
      int at = tableRows[row];
      long value = columns.number(field, row);
      values[row] = value;
      long before = table.cell(at, term);
      long after = before + value;
      table.setCell(at, term, after);
      if (((before ^ after) & (value ^ after)) < 0) {
        carry(term, row);
      }
      long less = table.cell(at, largest) - value;
      table.setCell(at, largest, table.cell(at, largest) - (less & (less >> 63)));
    }
  }

  private void carry(int term, int row) {
    int at = numberOf(row) * layout.terms() + term;
    carries = FlatArrays.reserve(carries, at + 1);
    carries[at]++;
  }

  private void addToExtreme(int index, Aggregate aggregate, Selection rows) {
    for (int i = 0; i < rows.size(); i++) {
      int row = rows.row(i);
      if (rows.columns().has(aggregate.field(), row)) {
        int at = tableRows[row];
        long value = aggregate.oriented(rows.columns().number(aggregate.field(), row));
        if (table.cell(at, layout.hasExtreme(index)) == 0
            || value > table.cell(at, layout.extreme(index))) {
          table.setCell(at, layout.extreme(index), value);
          table.setCell(at, layout.hasExtreme(index), 1);
        }
      }
    }
  }

  private void addToSketches(SketchRecorder sketches, Selection rows) {
    for (int i = 0; i < rows.size(); i++) {
      int index = nameIndexes[rows.row(i)];
      if (!isOverflow(index)) {
        rows.columns().copyTo(rows.row(i), event);
        sketches.offer(shards.shardOf(names.buffer(), names.start(index)), event, range);
      }
    }
    event.clear(); // Its texts may be huge.
  }

  private void noteInRange(Selection rows) {
    for (int i = 0; i < rows.size(); i++) {
      found[i] = table.tag(found[i]); // In a loop of its own, so that the cache misses overlap.
    }
    for (int i = 0; i < rows.size(); i++) {
      if (found[i] == 0) {
        found[i] = numberOf(rows.row(i));
      }
    }
    range.addAll(rows, found, valuesByTerm);
  }

  /**
   * A number for the stratum of one of the block's rows, which unlike its place in the table holds
   * until the partial ends. Only strata that need one get one.
   */
  private int numberOf(int row) {
    if (isOverflow(nameIndexes[row])) {
      return OVERFLOW;
    }
    if (table.tag(tableRows[row]) == 0) {
      table.setTag(tableRows[row], newNumber());
    }
    return table.tag(tableRows[row]);
  }

  /** One that nothing else in the partial has. Cells are numbered by it too. */
  int newNumber() {
    return numbers++;
  }

  /** One more than the last. */
  int numbers() {
    return numbers;
  }

  /** The row of a stratum, or {@link GroupTable#NO_ROW}. */
  int rowOf(Stratum stratum) {
    oneName.begin(1);
    oneName.set(0, stratum.name(), 0, stratum.name().length);
    oneName.pack();
    return table.find(oneName, 0);
  }

  long eventsOf(int row) {
    return table.cell(row, 0);
  }

  /** The sizes that a peek would have found for a row's events in a channel. */
  double sizeOf(int row, int channel) {
    return compiled.job().peek()
        ? (double) table.cell(row, channel) + 0x1p64 * (double) carriesOf(row, channel)
        : (double) eventsOf(row) * compiled.capOfEvent(channel);
  }

  private long carriesOf(int row, int term) {
    int at = table.tag(row) * layout.terms() + term;
    boolean isNumbered = table.tag(row) != 0 || isOverflowRow(row);
    return isNumbered && at < carries.length ? carries[at] : 0;
  }

  private boolean isOverflowRow(int row) {
    return hasOverflow && Arrays.equals(table.name(row), Stratum.OVERFLOW.name());
  }

  int rowOfOverflow() {
    return hasOverflow ? rowOf(Stratum.OVERFLOW) : GroupTable.NO_ROW;
  }

  /** Sets the cells of a block to those of some rows. */
  void copyCells(int[] rows, int from, RunBlock into) {
    int count = into.size();
    for (int cell = 0; cell <= layout.home(); cell++) {
      long[] column = into.column(cell);
      for (int i = 0; i < count; i++) {
        column[i] = table.cell(rows[from + i], cell);
      }
    }
    long[] homes = into.column(layout.home());
    long[] atHome = into.column(layout.eventsAtHome());
    for (int i = 0; i < count; i++) {
      atHome[i] = homes[i] & ((1L << HOME_SHIFT) - 1);
      homes[i] = Math.max(0, (homes[i] >>> HOME_SHIFT) - 1);
    }
    for (int term = 0; term < layout.terms(); term++) {
      long[] column = into.column(layout.carries(term));
      Arrays.fill(column, 0, count, 0);
      for (int i = 0; carries.length > 0 && i < count; i++) {
        column[i] = carriesOf(rows[from + i], term);
      }
    }
  }

  /** How many strata it has, not counting the overflow. */
  int strata() {
    return table.size() - (hasOverflow ? 1 : 0);
  }

  int roomUsed() {
    return strata() + table.longBytes() / NAME_BYTES_PER_ROOM;
  }

  long longNameBytes() {
    return table.longBytes();
  }

  /** The share of its events that had keys. */
  double keyedShare() {
    return (double) eventsWithKeys / (double) Math.max(1, events);
  }

  long tombstones() {
    return tombstones;
  }
}
