package dev.weir.core.merge;

import dev.weir.core.estimate.Bound;
import dev.weir.core.estimate.Confidence;
import dev.weir.core.estimate.Unopened;
import dev.weir.core.job.Layout;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.merge.Result.Reason;
import dev.weir.core.merge.WindowSums.Group;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns a window's sums into one query's rows, bounds and flags. */
public final class Answering {

  /** A row's bound on one of the query's sources, from sampling alone. */
  private interface Sampled {
    Bound bound(int source, Confidence confidence);
  }

  private final Layout layout;
  private final Layout.Output output;
  private final Query query;
  private final WindowSums sums;
  private final Unopened unopened;
  private final Confidence alone;
  private final Confidence paired;
  private final Set<Reason> ofWindow;
  private final List<Result.Row> rows = new ArrayList<>();

  private Answering(Layout layout, Layout.Output output, WindowSums sums, Set<Reason> ofWindow) {
    this.layout = layout;
    this.output = output;
    this.sums = sums;
    this.ofWindow = ofWindow;
    query = output.query();
    unopened = sums.unopened();
    alone = Confidence.stated(query.confidence());
    paired = Confidence.statedForPair(query.confidence());
  }

  public static Result result(
      Layout layout, long windowMs, int shard, WindowSums sums, Doubts doubts) {
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    if (sums.missing().orElse(1) > 0) {
      reasons.add(Reason.MISSING_INPUT);
    }
    boolean sampled = sums.counts().decoded() < sums.counts().events();
    if (sums.counts().invalid() > 0 || (sampled && doubts.recentInvalid())) {
      reasons.add(Reason.INVALID_INPUT);
    }
    List<Result.Answer> answers = new ArrayList<>();
    for (Layout.Output output : layout.outputs()) {
      BitSet tooSmall = doubts.plannedTooSmall().get(answers.size());
      answers.add(new Answering(layout, output, sums, reasons).answer(tooSmall));
    }
    return new Result(
        windowMs,
        shard,
        sums.events(),
        sums.counts().decoded(),
        sums.unopened().events(),
        sums.missing(),
        sums.invalidHere(),
        answers);
  }

  private Result.Answer answer(BitSet plannedTooSmall) {
    if (output.breakdown()) {
      for (Breakdown.Part part : sums.breakdown(output).parts()) {
        addRow(part.key(), part::bound, plannedTooSmall.get(rows.size()));
      }
    } else {
      for (Group group : sums.groups(output)) {
        Sampled sampled = (s, sure) -> group.tallies().get(s).bound(sure, unopened, cap(s));
        addRow(group.key(), sampled, plannedTooSmall.get(rows.size()));
      }
    }
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    reasons.addAll(ofWindow);
    rows.forEach(row -> reasons.addAll(row.reasons()));
    if (!output.breakdown() && unseen(0) > 0) {
      reasons.add(Reason.ACCURACY);
    }
    Map<String, Result.Unlisted> unlisted = new LinkedHashMap<>();
    for (Measure measure : query.measures()) {
      if (measure.denominator().isEmpty()) {
        int source = output.sourceOf().get(measure.numerator());
        unlisted.put(measure.name(), unlisted(source, measure.scale()));
      }
    }
    return new Result.Answer(query, rows, unlisted, reasons);
  }

  private Result.Unlisted unlisted(int source, double scale) {
    double together = unseen(source);
    double each = together;
    if (output.breakdown()) {
      together += sums.breakdown(output).unassigned(source);
      each += sums.breakdown(output).largestUnlisted(source);
    }
    return new Result.Unlisted(scale * together, scale * each);
  }

  /** A worst case, not an estimate, so it holds for all unlisted groups at once. */
  private double unseen(int source) {
    return unopened.events() * cap(source) + worstCase(source);
  }

  private void addRow(List<String> key, Sampled sampled, boolean plannedTooSmall) {
    List<Bound> bounds = new ArrayList<>(query.measures().size());
    boolean onTarget = !plannedTooSmall;
    for (Measure measure : query.measures()) {
      Bound bound = bound(measure, sampled).times(measure.scale());
      onTarget &= bound.isWithin(query.target());
      bounds.add(bound);
    }
    Set<Reason> reasons = onTarget ? EnumSet.noneOf(Reason.class) : EnumSet.of(Reason.ACCURACY);
    reasons.addAll(ofWindow);
    rows.add(new Result.Row(key, bounds, reasons));
  }

  private Bound bound(Measure measure, Sampled sampled) {
    int top = output.sourceOf().get(measure.numerator());
    if (measure.denominator().isEmpty()) {
      return bound(top, sampled, alone);
    }
    int bottom = output.sourceOf().get(measure.denominator().get());
    boolean oneIsCertain =
        sampled.bound(top, alone).isExact() || sampled.bound(bottom, alone).isExact();
    Confidence each = oneIsCertain ? alone : paired;
    return bound(top, sampled, each).over(bound(bottom, sampled, each));
  }

  private Bound bound(int source, Sampled sampled, Confidence confidence) {
    return sampled.bound(source, confidence).allowingForRounding().plusAtMost(worstCase(source));
  }

  private double cap(int source) {
    return layout.cap(output.sources().get(source).channel());
  }

  private double worstCase(int source) {
    return sums.worstCase(output.sources().get(source).channel());
  }
}
