package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.Out;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;

class SieveTest {

  private static final int EVENTS = 20_000;
  private static final int EVENTS_FOR_EACH_NEW_NAME = 400;

  private Sieve sieve;
  private List<Cell> behindGates;
  private List<Cell> alone;

  @BeforeTry
  void startEmpty() {
    sieve = new Sieve(Toy.LAYOUT.channels());
    behindGates = new ArrayList<>();
    alone = new ArrayList<>();
  }

  @Property(tries = 30)
  void cellsEndAsTheyWouldHadTheyTakenEveryEventThemselves(@ForAll long seed) {
    Random random = new Random(seed);
    double effort = 1;
    int takenAtGates = 0;
    for (int event = 0; event < EVENTS; event++) {
      if (event % EVENTS_FOR_EACH_NEW_NAME == 0) { // So the table grows while gates are open.
        addName(random);
      }
      effort = random.nextInt(2000) == 0 ? 0.1 + random.nextDouble() : effort;
      sieve.effort(effort);
      int name = random.nextInt(alone.size());
      double[] sizes = {1, random.nextInt(4) == 0 ? 0 : random.nextInt(1000)};
      double rank = 1 - random.nextDouble();

      take(alone.get(name), sizes, rank, effort);
      if (sieve.seek(bytes(name), 0, Integer.BYTES) && sieve.sheds(sizes, rank)) {
        takenAtGates++;
      } else {
        sieve.collect(behindGates.get(name));
        take(behindGates.get(name), sizes, rank, effort);
        sieve.open(behindGates.get(name));
      }
    }
    sieve.closeAll();

    assertThat(takenAtGates).isGreaterThan(EVENTS / 2);
    assertThat(written(behindGates)).isEqualTo(written(alone));
  }

  private void addName(Random random) {
    float capacity = 0.5f + 3 * random.nextFloat();
    float meanSize = random.nextBoolean() ? 375 : Float.POSITIVE_INFINITY;
    boolean keyed = random.nextBoolean();
    int name = alone.size();
    for (List<Cell> cells : List.of(behindGates, alone)) {
      Cell cell = new Cell(Toy.LAYOUT, new Stratum(bytes(name)), 0, keyed);
      cell.reservoirs[0].resize(capacity / 4, 1, 1);
      cell.reservoirs[1].resize(capacity, meanSize, 2);
      cells.add(cell);
    }
    sieve.put(bytes(name), 0, Integer.BYTES, behindGates.get(name));
  }

  private static void take(Cell cell, double[] sizes, double rank, double effort) {
    if (cell.sheds(sizes, rank, effort)) {
      cell.shed(sizes, cell.keyed, effort);
    } else {
      cell.fill(sizes);
      cell.tallies[1].addDecoded(sizes[1], sizes[1], cell.keep(sizes, effort));
    }
  }

  private static byte[] bytes(int name) {
    return ByteBuffer.allocate(Integer.BYTES + Decoder.PADDING).putInt(name).array();
  }

  private static byte[] written(List<Cell> cells) {
    Out out = new Out();
    for (Cell cell : cells) {
      cell.write(out, false);
      cell.reservoirs[0].write(out);
      cell.reservoirs[1].write(out);
    }
    return out.toBytes();
  }
}
