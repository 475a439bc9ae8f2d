package dev.weir.core.signed;

import dev.weir.core.aggregate.SketchBounds;
import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PositiveOrNegativePart;
import dev.weir.core.job.Query;
import dev.weir.core.job.RationalFactor;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An answer to a query as the job states it, in which each signed sum is put together again from
 * its {@linkplain PositiveOrNegativePart parts}. A difference's bound holds whenever both parts'
 * bounds do.
 *
 * @param leastUnlisted by signed sum, the least that the groups without a row can add up to
 */
public record SignedSumAnswer(Result.Answer answer, Map<String, Double> leastUnlisted) {

  /** Puts together the signed sums of a merger's answer. An answer without any is unchanged. */
  public static SignedSumAnswer of(Job job, Result.Answer split) {
    Query query = stated(job, split.query());
    if (query.measures().stream().noneMatch(job::isSigned)) {
      return new SignedSumAnswer(split, Map.of());
    }
    ResultRows rows =
        ResultRows.mapped(query.measures().size(), split.rows(), row -> joined(job, query, row));
    Map<String, Result.Unlisted> most = new LinkedHashMap<>();
    Map<String, Double> least = new HashMap<>();
    for (Measure sum : query.measures().stream().filter(Measure::isAdditive).toList()) {
      if (job.isSigned(sum)) {
        Result.Unlisted above = split.unlisted().get(PositiveOrNegativePart.nameOf(sum, false));
        Result.Unlisted below = split.unlisted().get(PositiveOrNegativePart.nameOf(sum, true));
        double high = scaled(above.together(), 1, sum.factor());
        // A total allows for it on both sides.
        double likely = scaled(Math.max(above.likely(), below.likely()), 1, sum.factor());
        most.put(sum.name(), new Result.Unlisted(high, high, Math.min(high, likely)));
        least.put(sum.name(), scaled(-below.together(), 1, sum.factor()));
      } else {
        most.put(sum.name(), split.unlisted().get(sum.name()));
      }
    }
    if (split.unlisted().containsKey(Result.Unlisted.EVENTS)) {
      most.put(Result.Unlisted.EVENTS, split.unlisted().get(Result.Unlisted.EVENTS));
    }
    boolean offTarget =
        rows.distinctFlags().stream().anyMatch(r -> r.reasons().contains(Result.Reason.ACCURACY));
    return new SignedSumAnswer(
        new Result.Answer(query, rows, most, flagged(split.reasons(), offTarget)), least);
  }

  /** The job's own query, given that or its split form. */
  public static Query stated(Job job, Query query) {
    return job.queries().stream()
        .filter(q -> q.name().equals(query.name()))
        .findFirst()
        .orElse(query);
  }

  /** The same for one row, given the {@linkplain #stated stated} query. */
  public static Result.Row joined(Job job, Query query, Result.Row row) {
    Iterator<Bound> parts = row.measures().iterator();
    List<Bound> bounds = new ArrayList<>();
    boolean offTarget = false;
    for (Measure measure : query.measures()) {
      Bound bound = job.isSigned(measure) ? joined(measure, parts) : parts.next();
      bounds.add(bound);
      offTarget |= !bound.meetsTarget(measure, query.target());
    }
    boolean rounded = row.basis().isSettled() && !bounds.stream().allMatch(SketchBounds::isSettled);
    return new Result.Row(
        row.group(),
        bounds,
        rounded ? Result.Basis.SAMPLED : row.basis(),
        flagged(row.reasons(), offTarget));
  }

  private static Bound joined(Measure measure, Iterator<Bound> parts) {
    Bound positive = parts.next();
    Bound negative = parts.next();
    if (measure.denominator().isEmpty()) {
      return difference(positive, negative, 1, measure.factor());
    }
    Bound below = parts.next();
    Bound positiveRatio = parts.next();
    Bound negativeRatio = parts.next();
    // Subtracting whole numbers before dividing leaves an exact value rounded only once.
    return positive.isExact() && negative.isExact() && below.isExact() && below.low() > 0
        ? difference(positive, negative, below.low(), measure.factor())
        : difference(positiveRatio, negativeRatio, 1, measure.factor());
  }

  private static Bound difference(
      Bound positive, Bound negative, double divisor, RationalFactor scale) {
    if (Double.isNaN(positive.low()) && Double.isNaN(negative.low())) {
      return Bound.UNDEFINED;
    }
    // If only one part is surely null, the sum may still have values of the other sign.
    if (Double.isNaN(positive.low())) {
      return difference(Bound.exact(0), negative, divisor, scale);
    } else if (Double.isNaN(negative.low())) {
      return difference(positive, Bound.exact(0), divisor, scale);
    }
    double estimate = scaled(positive.estimate() - negative.estimate(), divisor, scale);
    double low = scaled(positive.low() - negative.high(), divisor, scale);
    double high = scaled(positive.high() - negative.low(), divisor, scale);
    boolean exact = positive.isExact() && negative.isExact() && Math.abs(low) < 0x1p53;
    return exact || low < high
        ? new Bound(estimate, low, high)
        : new Bound(estimate, Math.nextDown(low), Math.nextUp(high));
  }

  private static double scaled(double value, double divisor, RationalFactor scale) {
    double size = scale.apply(Math.abs(value), divisor);
    return value < 0 ? Math.max(Bound.NO_LOW, -size) : size;
  }

  private static Set<Result.Reason> flagged(Set<Result.Reason> reasons, boolean offTarget) {
    if (!offTarget || reasons.contains(Result.Reason.ACCURACY)) {
      return reasons;
    }
    Set<Result.Reason> more = EnumSet.of(Result.Reason.ACCURACY);
    more.addAll(reasons);
    return more;
  }
}
