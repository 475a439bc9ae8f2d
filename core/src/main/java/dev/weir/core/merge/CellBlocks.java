package dev.weir.core.merge;

import dev.weir.core.sample.Partial;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the block estimates of some groups' cells, which lie in their partials. A spilled partial
 * can only be read whole, so it is read once, and those estimates are copied out of it.
 */
final class CellBlocks {
  private final Partial[] partials;

  // By the place of a spilled partial: where its wanted cells' estimates start, in order; the
  // copies; and where each of those starts.
  private final int[][] starts;
  private final byte[][] copies;
  private final int[][] startsOfCopies;

  CellBlocks(List<Partial> ofWindow, List<GroupSums> groups) {
    partials = ofWindow.toArray(Partial[]::new);
    starts = new int[partials.length][];
    copies = new byte[partials.length][];
    startsOfCopies = new int[partials.length][];
    if (ofWindow.stream().anyMatch(Partial::isSpilled)) {
      copySpilled(groups);
    }
  }

  private void copySpilled(List<GroupSums> groups) {
    IntStream.Builder[] wanted = new IntStream.Builder[partials.length];
    Arrays.setAll(wanted, place -> IntStream.builder());
    for (GroupSums group : groups) {
      for (StratumSums stratum : group.strata()) {
        for (int cell = 0; cell < stratum.cellsWithBlocks(); cell++) {
          if (partials[stratum.placeOf(cell)].isSpilled()) {
            wanted[stratum.placeOf(cell)].add(stratum.startOf(cell));
          }
        }
      }
    }
    for (int place = 0; place < partials.length; place++) {
      int[] its = wanted[place].build().sorted().toArray();
      try {
        if (its.length > 0) {
          copy(place, its);
        }
      } catch (RuntimeException gone) {
        throw UnreadablePartialException.blaming(partials[place], gone);
      }
    }
  }

  private void copy(int place, int[] wanted) {
    byte[] sums = partials[place].sumsAsBytes();
    WireWriter out = new WireWriter();
    startsOfCopies[place] = new int[wanted.length];
    for (int i = 0; i < wanted.length; i++) {
      startsOfCopies[place][i] = out.size();
      out.bytes(at(new WireReader(sums), wanted[i]).bytes());
    }
    starts[place] = wanted;
    copies[place] = out.toBytes();
  }

  /** A reader at the estimates of a stratum's nth cell with blocks, with their length first. */
  WireReader open(StratumSums stratum, int cell) {
    int place = stratum.placeOf(cell);
    if (copies[place] == null) {
      return at(partials[place].sums(), stratum.startOf(cell));
    }
    int index = Arrays.binarySearch(starts[place], stratum.startOf(cell));
    return at(new WireReader(copies[place]), startsOfCopies[place][index]);
  }

  private static WireReader at(WireReader in, int position) {
    in.skip(position);
    return in;
  }
}
