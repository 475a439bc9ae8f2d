package dev.weir.core.merge;

import dev.weir.core.estimate.Arms;
import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.Confidence;
import dev.weir.core.estimate.RowTally;
import dev.weir.core.estimate.Tally;
import dev.weir.core.estimate.Unopened;
import dev.weir.core.job.Layout;
import dev.weir.core.sample.RowReservoir;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A breakdown query's groups, divided into parts by the labels of their strata's rows. */
final class Breakdown {

  /**
   * What the rows of a group leave unknown about one source.
   *
   * @param reach the most that one shed event could stand for
   * @param rowless the most that the events without a row can add up to
   * @param all the rows of all its parts; added up only if blocks were skipped
   */
  private record Shed(double reach, double rowless, RowTally all) {}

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

    Group group() {
      return group;
    }

    /** When no block was skipped. */
    Bound bound(int source, Confidence confidence) {
      return possible(tallies[source].arms(confidence, shed[source].reach()), source);
    }

    Bound bound(int source, Confidence confidence, SkippedBounds skipped) {
      Arms whole = skipped.arms(group, source, confidence);
      double reach = Math.max(shed[source].reach(), skipped.reach(group, source));
      return possible(
          tallies[source].asShareOf(shed[source].all(), whole, confidence, reach), source);
    }

    private Bound possible(Arms arms, int source) {
      double seen = tallies[source].value();
      return arms.within(seen, seen + shed[source].rowless());
    }

    /** Its share of its group, as the rows have it. */
    double share(int source) {
      double all =
          shed[source].all().estimate() > 0 ? shed[source].all().estimate() : whole(source);
      return all == 0 ? 0 : tallies[source].estimate() / all;
    }

    /** Whether a part with a given share of the group can expect a bound within a target. */
    boolean canExpect(double target, double share, int source, Confidence confidence) {
      double total = share * whole(source);
      double arm = tallies[source].plannedArm(confidence, shed[source].reach(), total);
      return Math.min(arm, shed[source].rowless()) <= target * total;
    }

    private double whole(int source) {
      return group.estimate(source);
    }
  }

  /** Small enough that {@link #largestUnlisted} can be read as certain. */
  private static final double CHANCE_OF_ESCAPE = 1e-9;

  private final Layout layout;
  private final Layout.Output output;
  private final Unopened unopened;
  private final List<Part> parts = new ArrayList<>();
  private final double[] unassigned;
  private final double[] largestUnlisted;
  private final int groupCount;
  private double eventsDecoded;
  private double eventsKept;

  Breakdown(Layout layout, Layout.Output output, List<Group> groups, Unopened unopened) {
    this.layout = layout;
    this.output = output;
    this.unopened = unopened;
    unassigned = new double[output.sources().size()];
    largestUnlisted = new double[unassigned.length];
    groupCount = groups.size();
    groups.forEach(this::divide);
  }

  List<Part> parts() {
    return parts;
  }

  /** The most that scanned events which are in no part can add up to. */
  double unassigned(int source) {
    return unassigned[source];
  }

  /** The most that any one part without a row can have among the scanned events. */
  double largestUnlisted(int source) {
    return largestUnlisted[source];
  }

  double keptShare() {
    return eventsDecoded == 0 ? 1 : eventsKept / eventsDecoded;
  }

  private void divide(Group group) {
    Map<List<String>, Part> byLabels = new LinkedHashMap<>();
    Shed[] shed = new Shed[output.sources().size()];
    for (int s = 0; s < shed.length; s++) {
      shed[s] =
          assignRows(group, s, byLabels, labels -> new Part(keyOf(group, labels), group, shed));
    }
    parts.addAll(byLabels.values());
  }

  private Shed assignRows(
      Group group, int s, Map<List<String>, Part> byLabels, Function<List<String>, Part> newPart) {
    Layout.Source source = output.sources().get(s);
    Tally whole = group.tally(s);
    double cap = layout.cap(source.channel());
    // A shed event's own size is not its whole reach here, since nothing stands in for it.
    double scale = unopened.events() > 0 ? group.scale(s) : 1 / unopened.leastKeep();
    double reach = 2 * whole.largestReach() * scale;
    RowTally all = new RowTally();
    RowTally unnamed = new RowTally();
    Function<List<String>, RowTally> tallyOf =
        labels -> labels.isEmpty() ? unnamed : byLabels.computeIfAbsent(labels, newPart).tallies[s];
    for (StratumSums stratum : group.strata()) {
      if (group.addsTo(stratum, s)) {
        RowReservoir reservoir = stratum.rows(source.division());
        reach = Math.max(reach, reservoir.threshold());
        reservoir.addTo(tallyOf);
        if (unopened.events() > 0) {
          reservoir.addTo(labels -> all);
        }
      }
    }
    double kept = unnamed.value();
    for (Part part : byLabels.values()) {
      kept += part.tallies[s].value();
    }
    double rowless = Math.max(0, whole.most() - kept);
    unassigned[s] += unnamed.value() + rowless;
    double worstReach = Math.max(reach, 2 * whole.largestReach() / unopened.leastKeep());
    double escaped =
        unnamed.value() > 0 ? rowless : Math.min(rowless, mostToEscape(rowless, worstReach));
    largestUnlisted[s] = Math.max(largestUnlisted[s], unnamed.value() + escaped);
    if (s == 0) {
      eventsDecoded += whole.decodedValue();
      eventsKept += kept;
    }
    return new Shed(reach, rowless + unopened.events() * cap, all);
  }

  /**
   * A part worth T leaves no row with probability at most e^(−T/reach), and a group has at most
   * rowless/reach parts that are worth more than the reach.
   */
  private double mostToEscape(double rowless, double reach) {
    return reach == 0
        ? rowless
        : reach * StrictMath.log(groupCount * Math.max(1, rowless / reach) / CHANCE_OF_ESCAPE);
  }

  private List<String> keyOf(Group group, List<String> labels) {
    List<String> key = new ArrayList<>(group.key());
    List<Integer> fields = layout.divisions().get(output.sources().get(0).division()).fields();
    for (int i = 0; i < fields.size(); i++) {
      key.set(output.query().groupBy().indexOf(fields.get(i)), labels.get(i));
    }
    return key;
  }
}
