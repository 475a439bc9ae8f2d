package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.Confidence;
import dev.weir.core.estimate.RowTally;
import dev.weir.core.estimate.Unopened;
import dev.weir.core.job.Layout;
import dev.weir.core.merge.WindowSums.Group;
import dev.weir.core.sample.RowReservoir;
import dev.weir.core.sample.Stage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A breakdown query's groups, divided into parts by the labels of their strata's rows. */
final class Breakdown {

  /**
   * What the rows of a group leave unknown about one source.
   *
   * @param reach the most that one shed event or block could stand for
   * @param rowless the most that the events without a row can add up to
   */
  private record Shed(double reach, double rowless) {}

  /** The events of a group that share all labels. */
  static final class Part {
    private final List<String> key;
    private final Group group;
    private final Shed[] shed;
    private final RowTally[] tallies;

    private Part(List<String> key, Group group, Shed[] shed) {
      this.key = key;
      this.group = group;
      this.shed = shed;
      tallies = new RowTally[shed.length];
      Arrays.setAll(tallies, source -> new RowTally());
    }

    List<String> key() {
      return key;
    }

    Bound bound(int source, Confidence confidence) {
      return tallies[source].bound(confidence, shed[source].reach(), shed[source].rowless());
    }

    /** Its share of its group, as the rows have it. */
    double share(int source) {
      return whole(source) == 0 ? 0 : tallies[source].estimate() / whole(source);
    }

    /** Whether a part with a given share of the group can expect a bound within a target. */
    boolean canExpect(double target, double share, int source, Confidence confidence) {
      double total = share * whole(source);
      double arm = tallies[source].plannedArm(confidence, shed[source].reach(), total);
      return Math.min(arm, shed[source].rowless()) <= target * total;
    }

    private double whole(int source) {
      return group.tallies().get(source).scannedEstimate();
    }
  }

  private final Layout layout;
  private final Layout.Output output;
  private final Unopened unopened;
  private final List<Part> parts = new ArrayList<>();
  private final double[] unassigned;

  Breakdown(Layout layout, Layout.Output output, List<Group> groups, Unopened unopened) {
    this.layout = layout;
    this.output = output;
    this.unopened = unopened;
    unassigned = new double[output.sources().size()];
    groups.forEach(this::divide);
  }

  List<Part> parts() {
    return parts;
  }

  /** The most that scanned events which are in no part can add up to. */
  double unassigned(int source) {
    return unassigned[source];
  }

  private void divide(Group group) {
    Map<List<String>, Part> byKey = new LinkedHashMap<>();
    Shed[] shed = new Shed[output.sources().size()];
    for (int s = 0; s < shed.length; s++) {
      Layout.Source source = output.sources().get(s);
      double cap = layout.cap(source.channel());
      double rowless = group.tallies().get(s).most();
      // A shed event's own size is not its whole reach here, since nothing stands in for it.
      double reach = 2 * group.tallies().get(s).largestReach() / unopened.leastKeep();
      reach = Math.max(reach, unopened.reach() * cap);
      for (StratumSums stratum : group.strata().get(s)) {
        RowReservoir reservoir = stratum.rows(source.channel());
        reach = Math.max(reach, reservoir.threshold());
        for (RowReservoir.Row row : reservoir.rows()) {
          rowless -= (double) row.value();
          if ((row.passes() >>> source.rowTest() & 1) == 1) {
            List<String> key = keyOf(group, row);
            double value = (double) row.value();
            if (key.contains(RowReservoir.UNNAMED)) {
              unassigned[s] += value;
            } else {
              Part part = byKey.computeIfAbsent(key, k -> new Part(k, group, shed));
              double keep = Stage.keep(value, row.weight(), reservoir.threshold());
              part.tallies[s].add(value, keep, row.block(), row.blockKeep());
            }
          }
        }
      }
      unassigned[s] += rowless;
      shed[s] = new Shed(reach, rowless + unopened.events() * cap);
    }
    parts.addAll(byKey.values());
  }

  private List<String> keyOf(Group group, RowReservoir.Row row) {
    List<String> key = new ArrayList<>(group.key());
    for (int i = 0; i < key.size(); i++) {
      int label = layout.rowFields().indexOf(output.query().groupBy().get(i));
      if (label >= 0) {
        key.set(i, row.labels().get(label));
      }
    }
    return key;
  }
}
