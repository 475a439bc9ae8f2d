package dev.weir.core.sample;

import dev.weir.core.estimate.OpenedBlock;
import java.util.ArrayList;
import java.util.List;

/** The blocks of one partial that might have been skipped and were not, and the cells in each. */
final class OpenedBlocks {

  private final List<OpenedBlock> ended = new ArrayList<>();
  private final List<Cell> inBlock = new ArrayList<>();
  private long bytes;

  void reset() {
    ended.clear();
    inBlock.clear();
    bytes = 0;
  }

  /** Call before a cell takes an event of the block that is being read. */
  void enter(Cell cell) {
    if (!cell.inBlock) {
      cell.beginBlock();
      inBlock.add(cell);
    }
  }

  /** Call once every cell is up to date. */
  void end(OpenedBlock block) {
    for (int i = 0; i < inBlock.size(); i++) {
      bytes += inBlock.get(i).endBlock(ended.size());
    }
    inBlock.clear();
    ended.add(block);
  }

  List<OpenedBlock> all() {
    return List.copyOf(ended);
  }

  /** What the cells have written of their blocks. */
  long bytes() {
    return bytes;
  }
}
