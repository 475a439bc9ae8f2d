package dev.weir.core.sample;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.exchange.RunBlock;
import dev.weir.core.exchange.RunWriter;
import dev.weir.core.group.GroupTable;
import dev.weir.core.group.NameBlock;
import dev.weir.core.group.RowsInOrder;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ShardChooser;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Divides a finished partial's strata among the shards, as {@link Partial#sums} describes. */
final class ShareWriter {

  private static final int SHORT_NAME_BYTES = NameBlock.WORDS * Long.BYTES;

  private final CompiledJob compiled;
  private final int shards;
  private final ShardChooser chooser;
  private final StratumCells cells;
  private final CertainSums certain;
  private final GroupTable table;
  private final SkippedBlockSums blocks;
  private final SketchRecorder[] sketches;
  private final RunWriter run = new RunWriter();
  private final RunBlock block;
  private final int[] numbers = new int[RunBlock.MOST_CELLS];

  // Some rows' names, and for each where it begins, which then becomes its shard.
  private final byte[] names = new byte[(RowsInOrder.MOST_ROWS + 1) * SHORT_NAME_BYTES];
  private final int[] shardOf = new int[RowsInOrder.MOST_ROWS];

  // By shard, its rows in the order of their fingerprints.
  private int[][] rowsByShard;
  private int[] rowCounts;

  private int rowOfOverflow;
  private long eventsTooFewToSample;

  ShareWriter(
      BatchScanner.Setup setup,
      StratumCells cells,
      CertainSums certain,
      SkippedBlockSums blocks,
      SketchRecorder[] sketches) {
    compiled = setup.compiled();
    shards = setup.shards();
    this.cells = cells;
    this.certain = certain;
    this.blocks = blocks;
    this.sketches = sketches;
    table = certain.table;
    block = certain.layout.newBlock();
    chooser = new ShardChooser(compiled, shards);
  }

  /** Each shard's strata. All shards get the overflow. The table is of no more use afterwards. */
  List<Partial.Share> shares(InvalidEventTally invalid, boolean withBlocks) {
    moveOverflowToItsCell();
    List<List<StratumCell>> cellsByShard = cellsByShard();
    if (withBlocks) {
      blocks.finish(certain.numbers() + 1);
    }
    rowsByShard = new int[shards][table.size() / shards * 9 / 8];
    rowCounts = new int[shards];
    eventsTooFewToSample = 0;
    table.forEachInOrder(this::deal);
    List<WireWriter> outs = Stream.generate(WireWriter::new).limit(shards).toList();
    for (int shard = 0; shard < shards; shard++) {
      WireWriter out = outs.get(shard).number(shards).number(cellsByShard.get(shard).size());
      writeCells(cellsByShard.get(shard), withBlocks, out);
      writeRun(rowsByShard[shard], rowCounts[shard], withBlocks, out);
      for (SketchRecorder ofQuery : sketches) {
        ofQuery.write(shard, out);
      }
    }
    for (BreakdownSums breakdown : certain.breakdowns) {
      breakdown.write(outs);
    }
    List<Partial.Share> shares = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      int count = cellsByShard.get(shard).size() + rowCounts[shard];
      shares.add(new Partial.Share(invalid.ofShard(shard), count, outs.get(shard)));
    }
    rowsByShard = null;
    return shares;
  }

  /** Of the last partial, how many events would have come before their strata could have cells. */
  long eventsTooFewToSample() {
    return eventsTooFewToSample;
  }

  private void moveOverflowToItsCell() {
    rowOfOverflow = certain.rowOfOverflow();
    if (rowOfOverflow != GroupTable.NO_ROW) {
      if (!cells.overflow.inPartial) {
        cells.enter(cells.overflow, 0);
      }
      block.begin(1);
      certain.copyCells(new int[] {rowOfOverflow}, 0, block);
      long[] itsCells = new long[block.columns()];
      Arrays.setAll(itsCells, column -> block.column(column)[0]);
      certain.layout.addTo(itsCells, cells.overflow.estimators, cells.overflow.extremes);
    }
  }

  private List<List<StratumCell>> cellsByShard() {
    List<List<StratumCell>> byShard = new ArrayList<>();
    while (byShard.size() < shards) {
      byShard.add(new ArrayList<>());
    }
    for (StratumCell cell : compiled.hasPlainSums() ? cells.entered() : cells.enteredByName()) {
      if (cell.entry == CertainSums.OVERFLOW) {
        byShard.forEach(ofShard -> ofShard.add(cell));
      } else {
        byShard.get(cell.shard).add(cell);
      }
    }
    return byShard;
  }

  private void deal(int[] rows, int count) {
    findShards(rows, count);
    for (int i = 0; i < count; i++) {
      if (rows[i] == rowOfOverflow) {
        continue;
      }
      int shard = shardOf[i];
      if (rowCounts[shard] == rowsByShard[shard].length) {
        rowsByShard[shard] = FlatArrays.reserve(rowsByShard[shard], rowCounts[shard] + 1);
      }
      rowsByShard[shard][rowCounts[shard]++] = rows[i];
      long events = certain.eventsOf(rows[i]);
      eventsTooFewToSample += Math.min(events, StratumTable.EVENTS_WORTH_A_CELL);
      if (cells.follows(events)) {
        cells.follow(rows[i], shard);
      }
    }
  }

  private void findShards(int[] rows, int count) {
    boolean areAllShort = table.longBytes() == 0 && rowOfOverflow == GroupTable.NO_ROW;
    for (int i = 0; i < count; i++) {
      if (areAllShort) {
        shardOf[i] = i * SHORT_NAME_BYTES;
        table.copyName(rows[i], names, shardOf[i]);
      } else {
        shardOf[i] = rows[i] == rowOfOverflow ? 0 : chooser.shardOf(nameOf(rows[i]), 0);
      }
    }
    if (areAllShort) {
      chooser.shardsOf(names, shardOf, 0, count);
    }
  }

  /** It begins the array, which holds until the next name. */
  private byte[] nameOf(int row) {
    if (table.nameLength(row) > names.length) {
      return table.name(row);
    }
    table.copyName(row, names, 0);
    return names;
  }

  private void writeCells(List<StratumCell> ofShard, boolean withBlocks, WireWriter out) {
    for (StratumCell cell : ofShard) {
      cell.write(out);
      if (withBlocks) {
        blocks.write(cell.entry, out);
      }
    }
  }

  private void writeRun(int[] rows, int count, boolean withBlocks, WireWriter out) {
    run.begin(count);
    for (int from = 0; from < count; from += RunBlock.MOST_CELLS) {
      int to = Math.min(count, from + RunBlock.MOST_CELLS);
      copyNames(rows, from, to);
      certain.copyCells(rows, from, block);
      run.write(block, out);
      if (withBlocks) {
        for (int i = from; i < to; i++) {
          // One that was in no range takes a number that has no sums.
          numbers[i - from] = table.tag(rows[i]) == 0 ? certain.numbers() : table.tag(rows[i]);
        }
        blocks.write(numbers, to - from, out);
      }
      table.erase(rows, from, to);
    }
  }

  private void copyNames(int[] rows, int from, int to) {
    int words = 1;
    for (int index = 0; index < NameBlock.WORDS; index++) {
      words = table.copyNameWords(rows, from, to, index, block.nameWord(index)) ? index + 1 : words;
    }
    block.begin(to - from, words);
    for (int i = from; table.longBytes() > 0 && i < to; i++) {
      if (table.hasLongName(rows[i])) {
        block.setName(i - from, nameOf(rows[i]), 0, table.nameLength(rows[i]));
      }
    }
  }
}
