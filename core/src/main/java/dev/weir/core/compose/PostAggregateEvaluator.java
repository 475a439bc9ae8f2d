package dev.weir.core.compose;

import dev.weir.core.estimate.Bound;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.core.job.PostAggregateCondition;
import dev.weir.core.job.PostAggregateExpression;
import java.math.BigDecimal;
import java.util.List;

/**
 * Evaluates expressions and conditions for one group in one window.
 *
 * @param groupBy the fields of which {@code group} has the values
 * @param group null for a row that stands for any group that was never seen
 * @param measures the values of the query's stated measures
 * @param totals the bounds that those were worked out from, if they are sums over panes
 */
record PostAggregateEvaluator(
    Job job,
    List<Integer> groupBy,
    List<String> group,
    List<ExactOrIntervalNumber> measures,
    List<Bound> totals) {

  PostAggregateEvaluator(
      Job job, List<Integer> groupBy, List<String> group, List<ExactOrIntervalNumber> measures) {
    this(job, groupBy, group, measures, List.of());
  }

  /** What the bounds say of a condition, and what the estimates do. */
  record Verdict(boolean surely, boolean possibly, boolean probably) {

    static Verdict of(boolean known) {
      return new Verdict(known, known, known);
    }

    Verdict and(Verdict other) {
      return new Verdict(
          surely && other.surely, possibly && other.possibly, probably && other.probably);
    }

    Verdict not() {
      return new Verdict(!possibly, !surely, !probably);
    }

    Verdict or(Verdict other) {
      return not().and(other.not()).not();
    }
  }

  /** The value of an expression, in which {@link PostAggregateExpression.Rank} is {@code rank}. */
  ExactOrIntervalNumber value(PostAggregateExpression expression, ExactOrIntervalNumber rank) {
    if (expression instanceof PostAggregateExpression.MeasureValue measure) {
      return measures.get(measure.index());
    } else if (expression instanceof PostAggregateExpression.Constant constant) {
      return ExactOrIntervalNumber.of(constant.value());
    } else if (expression instanceof PostAggregateExpression.GroupValue field) {
      return groupValue(field.field());
    } else if (expression instanceof PostAggregateExpression.Arithmetic arithmetic) {
      ExactOrIntervalNumber left = value(arithmetic.left(), rank);
      ExactOrIntervalNumber right = value(arithmetic.right(), rank);
      return switch (arithmetic.operator()) {
        case ADD -> left.plus(right);
        case SUBTRACT -> left.plus(right.negated());
        case MULTIPLY -> left.times(right);
        case DIVIDE -> left.times(right.reciprocal());
      };
    } else if (expression instanceof PostAggregateExpression.Round round) {
      return value(round.operand(), rank).round(round.digits(), round.mode());
    } else if (expression instanceof PostAggregateExpression.SquareRoot root) {
      return value(root.operand(), rank).squareRoot();
    } else if (expression instanceof PostAggregateExpression.Case choice) {
      return choose(choice, rank);
    }
    return expression instanceof PostAggregateExpression.Rank ? rank : ExactOrIntervalNumber.NULL;
  }

  /** A group's value as a pane holds it; null if it is null. */
  String held(int field) {
    return group.get(groupBy.indexOf(field));
  }

  private ExactOrIntervalNumber groupValue(int field) {
    if (group == null) {
      return ExactOrIntervalNumber.UNKNOWN;
    }
    String units = held(field);
    return units == null
        ? ExactOrIntervalNumber.NULL
        : ExactOrIntervalNumber.of(
            BigDecimal.valueOf(Long.parseLong(units), job.fields().get(field).scale()));
  }

  /**
   * Evaluates a {@code CASE}. If its test rests on bounds the value is never exact, since a bound
   * can be wrong.
   */
  private ExactOrIntervalNumber choose(
      PostAggregateExpression.Case choice, ExactOrIntervalNumber rank) {
    Verdict verdict = test(choice.when(), rank);
    ExactOrIntervalNumber chosen =
        value(verdict.probably() ? choice.then() : choice.otherwise(), rank);
    boolean isDecided = verdict.surely() || !verdict.possibly();
    boolean isRankExact = rank.isExact();
    if (isDecided
        && isRankExact
        && choice.when().measures().allMatch(m -> measures.get(m).isExact())) {
      return chosen;
    }
    return isDecided && !chosen.isNull()
        ? chosen.or(chosen)
        : chosen.or(value(verdict.probably() ? choice.otherwise() : choice.then(), rank));
  }

  Verdict test(PostAggregateCondition condition, ExactOrIntervalNumber rank) {
    if (condition instanceof PostAggregateCondition.All all) {
      return all.parts().stream().map(p -> test(p, rank)).reduce(Verdict.of(true), Verdict::and);
    } else if (condition instanceof PostAggregateCondition.Any any) {
      return any.parts().stream().map(p -> test(p, rank)).reduce(Verdict.of(false), Verdict::or);
    } else if (condition instanceof PostAggregateCondition.Comparison comparison) {
      return compare(
          value(comparison.left(), rank), comparison.relation(), value(comparison.right(), rank));
    } else if (condition instanceof PostAggregateCondition.Present present) {
      ExactOrIntervalNumber value = value(present.operand(), rank);
      Verdict isPresent =
          new Verdict(
              !value.mayBeNull(),
              !value.isNull(),
              !value.mayBeNull() || !Double.isNaN(value.estimate()));
      return present.negated() ? isPresent.not() : isPresent;
    }
    return group == null
        ? new Verdict(false, true, false)
        : Verdict.of(((PostAggregateCondition.OnGroup) condition).condition().test(groupAsEvent()));
  }

  private static Verdict compare(
      ExactOrIntervalNumber left,
      PostAggregateCondition.Relation relation,
      ExactOrIntervalNumber right) {
    if (left.isNull() || right.isNull()) {
      return Verdict.of(false);
    }
    Verdict less = isLess(left, right);
    Verdict greater = isLess(right, left);
    Verdict ifPresent =
        switch (relation) {
          case LESS -> less;
          case LESS_OR_EQUAL -> greater.not();
          case EQUAL -> less.or(greater).not();
          case NOT_EQUAL -> less.or(greater);
        };
    boolean mayBeNull = left.mayBeNull() || right.mayBeNull();
    boolean seemsNull = Double.isNaN(left.estimate()) || Double.isNaN(right.estimate());
    return ifPresent.and(new Verdict(!mayBeNull, true, !mayBeNull || !seemsNull));
  }

  private static Verdict isLess(ExactOrIntervalNumber left, ExactOrIntervalNumber right) {
    if (left.isExact() && right.isExact()) {
      return Verdict.of(left.exact().compareTo(right.exact()) < 0);
    }
    boolean surely = left.high() < right.low();
    boolean possibly = left.low() < right.high();
    return new Verdict(
        surely, possibly, surely || (possibly && left.estimate() < right.estimate()));
  }

  private Event groupAsEvent() {
    Event event = new Event(job.fields().size());
    event.setGroup(job.fields(), groupBy, group);
    return event;
  }
}
