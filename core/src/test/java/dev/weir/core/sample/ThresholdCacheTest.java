package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Stratum;
import dev.weir.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.BeforeTry;

class ThresholdCacheTest {

  private static final int EVENTS = 20_000;
  private static final int EVENTS_FOR_EACH_NEW_NAME = 400;

  private ThresholdCache gates;
  private List<StratumCell> behindGates;
  private List<StratumCell> alone;

  @BeforeTry
  void startEmpty() {
    gates = new ThresholdCache(Toy.COMPILED.channels());
    behindGates = new ArrayList<>();
    alone = new ArrayList<>();
  }

  @Property(tries = 30)
  void cellsEndAsTheyWouldHadTheyTakenEveryEventThemselves(@ForAll long seed) {
    Random random = new Random(seed);
    int takenAtGates = 0;
    for (int event = 0; event < EVENTS; event++) {
      if (event % EVENTS_FOR_EACH_NEW_NAME == 0) { // So the table grows while gates are open.
        addName(random);
      }
      int name = random.nextInt(alone.size());
      double[] sizes = {1, random.nextInt(4) == 0 ? 0 : random.nextInt(1000)};
      double rank = 1 - random.nextDouble();
      int partition = random.nextInt(3);

      take(alone.get(name), sizes, rank, partition);
      if (gates.sheds(name, sizes, rank)) {
        gates.pass(name, sizes, partition);
        takenAtGates++;
      } else {
        gates.collect(behindGates.get(name));
        take(behindGates.get(name), sizes, rank, partition);
        gates.open(behindGates.get(name), 0);
      }
    }
    gates.closeAll();

    assertThat(takenAtGates).isGreaterThan(EVENTS / 2);
    assertThat(written(behindGates)).isEqualTo(written(alone));
  }

  private void addName(Random random) {
    float capacity = 0.5f + 3 * random.nextFloat();
    float meanSize = random.nextBoolean() ? 375 : Float.POSITIVE_INFINITY;
    boolean keyed = random.nextBoolean();
    int name = alone.size();
    for (List<StratumCell> cells : List.of(behindGates, alone)) {
      StratumCell cell = new StratumCell(Toy.COMPILED, new Stratum(bytes(name)), 0, keyed);
      cell.reservoirs[0].resize(capacity / 4, 1);
      cell.reservoirs[1].resize(capacity, meanSize);
      cell.number = name;
      cell.home = name % 3;
      cells.add(cell);
    }
    gates.reserve(name + 1);
  }

  private static void take(StratumCell cell, double[] sizes, double rank, int partition) {
    cell.eventsAtHome += cell.home == partition ? 1 : 0;
    if (cell.sheds(sizes, rank)) {
      cell.shed(sizes, sizes, cell.keyed);
    } else {
      cell.fill(sizes);
      cell.estimators[1].addDecoded(sizes[1], sizes[1], cell.keep(sizes));
    }
  }

  private static byte[] bytes(int name) {
    return ByteBuffer.allocate(Integer.BYTES + Decoder.PADDING).putInt(name).array();
  }

  private static byte[] written(List<StratumCell> cells) {
    WireWriter out = new WireWriter();
    for (StratumCell cell : cells) {
      cell.write(out);
      cell.reservoirs[0].write(out);
      cell.reservoirs[1].write(out);
    }
    return out.toBytes();
  }
}
