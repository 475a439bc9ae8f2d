package dev.weir.core.merge;

import dev.weir.core.aggregate.FlatArrays;
import dev.weir.core.aggregate.GroupDictionary;
import dev.weir.core.aggregate.NameColumnReader;
import dev.weir.core.aggregate.NameNumberCache;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.sample.PlainSums;
import dev.weir.core.wire.WireReader;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/** Reads the columns of one partial after another, and finds the stratum of each cell. */
final class PlainCellReader {
  private static final int NAMES_IN_A_BLOCK = 64;

  /** With fewer cells for each stratum, remembering their numbers costs more than it saves. */
  private static final int CELLS_WORTH_A_CACHE = 3;

  private interface Numbering {
    void addAll(byte[] buffer, int[] starts, int[] lengths, int count, int[] numbers);
  }

  /** The sums of the last partial's cells. */
  final PlainSums cells;

  private final NameColumnReader columns;
  private final NameNumberCache cache;
  private int[] strata = {};
  private int[] unknown = {};
  private long cellsRead;

  PlainCellReader(CompiledJob compiled) {
    cells = new PlainSums(compiled);
    columns = new NameColumnReader(compiled.job().strata().size());
    cache = new NameNumberCache(compiled.job().strata().size());
  }

  /** Tells it that strata have been numbered afresh. */
  void forgetNumbers() {
    cache.clear();
    cellsRead = 0;
  }

  /** Gives each cell's number in a dictionary, to which it adds the names that are new. */
  int[] read(int count, WireReader in, GroupDictionary names) {
    readColumns(count, in);
    if (cellsRead > (long) CELLS_WORTH_A_CACHE * names.size()) {
      int listed = cache.find(columns, count, strata, unknown);
      number(listed, names::addAll);
      cache.learn(unknown, listed, strata);
    } else {
      number(listAll(count), names::addAll);
    }
    cellsRead += count;
    return strata;
  }

  /** The same where any number of names may share a stratum, and so none is remembered. */
  int[] readFolded(int count, WireReader in, ToIntFunction<byte[]> stratumOf) {
    readColumns(count, in);
    number(
        listAll(count),
        (block, starts, lengths, more, numbers) -> {
          for (int i = 0; i < more; i++) {
            byte[] name = Arrays.copyOfRange(block, starts[i], starts[i] + lengths[i]);
            numbers[i] = stratumOf.applyAsInt(name);
          }
        });
    return strata;
  }

  private void readColumns(int count, WireReader in) {
    strata = FlatArrays.reserve(strata, count);
    unknown = FlatArrays.reserve(unknown, count);
    columns.read(count, in);
    cells.read(count, in);
  }

  private int listAll(int count) {
    for (int i = 0; i < count; i++) {
      unknown[i] = i;
    }
    return count;
  }

  private void number(int listed, Numbering numbering) {
    int[] starts = new int[NAMES_IN_A_BLOCK];
    int[] lengths = new int[NAMES_IN_A_BLOCK];
    int[] numbers = new int[NAMES_IN_A_BLOCK];
    for (int done = 0; done < listed; done += NAMES_IN_A_BLOCK) {
      int more = Math.min(NAMES_IN_A_BLOCK, listed - done);
      byte[] block = columns.spell(unknown, done, more, starts, lengths);
      numbering.addAll(block, starts, lengths, more, numbers);
      for (int i = 0; i < more; i++) {
        strata[unknown[done + i]] = numbers[i];
      }
    }
  }
}
