package dev.weir.cli.author;

import dev.weir.core.compose.Composer;
import dev.weir.core.job.Aggregate;
import dev.weir.core.job.Budget;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.PostAggregateExpression;
import dev.weir.core.job.Query;
import dev.weir.core.job.ShardFields;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Unique;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.signed.SignedSumAnswer;
import dev.weir.query.decode.Decoders;
import dev.weir.query.table.FollowedTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Says in words what a job will do under load, from the compiled job that its nodes would use. */
public final class JobExplanation {

  private final Job job;
  private final CompiledJob compiled;
  private final List<String> lines = new ArrayList<>();

  private JobExplanation(Job job) {
    this.job = job;
    compiled = new CompiledJob(job);
  }

  public static String of(Job job) {
    JobExplanation explanation = new JobExplanation(job);
    explanation.describeJob();
    explanation.compiled.outputs().forEach(explanation::describeQuery);
    job.budgets().forEach(explanation::describeBudget);
    return String.join("\n", explanation.lines);
  }

  private void describeJob() {
    lines.add(
        (job.composes()
                ? "The job reads %s in panes of %s, and adds those into each query's windows."
                : "The job reads %s in windows of %s.")
            .formatted(
                (job.sources().areSeveral() ? "topics " : "topic ")
                    + String.join(" and ", job.topics()),
                duration(job.windowLengthMs())));
    for (int source = 0; source < job.sources().count(); source++) {
      String topic = job.topics().get(source);
      job.encodings()
          .get(source)
          .each()
          .ifPresent(
              each ->
                  lines.add(
                      "A record of %s holds up to %d events. It is decoded, skipped or lost whole."
                          .formatted(topic, each.maxItems())));
    }
    for (FollowedTable table : FollowedTable.of(job)) {
      lines.add(
          "Table %s follows topic %s. A change is seen within two %s."
              .formatted(table.name(), table.topic(), job.composes() ? "panes" : "windows"));
    }
    lines.add(
        compiled.sketchedSources() == 0
            ? "Every measure is exact while nodes have the CPU to decode every event."
            : "Every measure but a sketch is exact while nodes have the CPU to decode every event.");
    String source =
        job.keyGivesStratum() && hasKeys(Sources.ALL)
            ? "the record's key"
            : job.keySeparator().isPresent() ? "the record's key and value" : "the event's value";
    if (IntStream.range(0, job.sources().count()).allMatch(job::hasItems)) {
      lines.add(
          "With less, ranges of records are skipped at random and every measure is extrapolated.");
    } else {
      describeSampling(source);
    }
    if (job.sources().areSeveral()) {
      lines.add(
          "The heaviest source gives way first, so a measure that only lighter ones feed stays exact.");
    }
    lines.add(
        job.bounds() == Job.Bounds.WORST_CASE
            ? "Bounds then assume nothing of what was skipped."
            : "Bounds then assume that what was skipped resembles what was read.");
  }

  private void describeSampling(String source) {
    lines.add(
        job.strata().isEmpty()
            ? "With less, events are sampled as one stratum."
            : "With less, events are sampled within strata of %s, read from %s."
                .formatted(names(job.strata()), source));
    if (compiled.sketchedSources() != 0) {
      lines.add(
          "A sketch needs every event that is read of its topic, so those are never sampled in that way.");
    } else if (!Decoders.hasCheapPeek(job)) {
      lines.add(
          "This job must decode an event to learn its stratum or size, so sampling saves little.");
    }
    lines.add(
        "With less still, ranges of offsets are skipped at random and every measure is extrapolated.");
  }

  private void describeBudget(Budget budget) {
    String zone =
        budget.zone().map(column -> "the zone in " + budget.column(column).name()).orElse("UTC");
    lines.add("");
    lines.add(
        "Budget %s holds %s of query %s, for each %s of table %s, to its %s %s."
            .formatted(
                budget.name(),
                budget.measure(),
                budget.query(),
                String.join(" and ", budget.byNames()),
                budget.table().name(),
                budget.column(budget.limit()).name(),
                switch (budget.period()) {
                  case DAY -> "in each day of " + zone;
                  case MONTH -> "in each month of " + zone;
                  case LIFETIME ->
                      "since its " + budget.column(budget.since().orElseThrow()).name();
                }));
    if (!budget.notifyAt().isEmpty()) {
      lines.add(
          budget.notifyAt().stream()
              .map(share -> percent(share) + "%")
              .collect(
                  Collectors.joining(
                      ", ", "  Gateways write alerts to " + job.namespace() + ".alerts at ", ".")));
    }
    List<String> groupBy =
        job.groupFields(job.query(budget.query()).stated()).stream().map(Field::name).toList();
    if (Collections.indexOfSubList(groupBy, budget.byNames()) != 0) {
      lines.add(
          "  With many groups, it is far quicker if the query groups by %s first."
              .formatted(String.join(", ", budget.byNames())));
    }
  }

  private void describeQuery(CompiledJob.Output output) {
    Query query = SignedSumAnswer.stated(job, output.query());
    ComposedQuery composition =
        query
            .composition()
            .orElseGet(() -> ComposedQuery.of(query, WindowSpec.tumble(job.windowLengthMs())));
    Query stated = composition.stated();
    lines.add("");
    if (query.isDeferred()) {
      describeDeferred(query);
      return;
    }
    lines.add(
        "Query %s, %s: within %s%% at %s%% confidence, %s after each window."
            .formatted(
                query.name(),
                stated.groupBy().isEmpty() ? "as one group" : "by " + names(stated.groupBy()),
                percent(query.target()),
                percent(stated.confidence()),
                duration(composition.closeMs(0) + job.deadlineMs())));
    if (ShardFields.of(job.onShards(job.shardsOr(2))).split(query)) {
      lines.add(
          "  With more than one shard, each has a part of its groups, and a composer adds those up.");
    }
    if (query.composition().isPresent()) {
      CompositionExplanation.of(job, composition).forEach(line -> lines.add("  " + line));
      if (!stated.groupBy().isEmpty()) {
        describeRoom(query.name(), composition.windows());
      }
    }
    if (output.breakdown()) {
      List<Integer> outside = new ArrayList<>(query.groupBy());
      outside.removeAll(job.strata());
      lines.add(
          ("  It groups by %s, outside the stratum, so its bounds are wider. Beyond %d such groups"
                  + " in a stratum it is sampled at any load.")
              .formatted(names(outside), job.labelsPerStratum()));
    }
    for (ComposedQuery.Column column : composition.columns()) {
      if (column.value() instanceof PostAggregateExpression.MeasureValue measure) {
        describe("  " + column.name(), stated.measures().get(measure.index()), output);
      } else {
        lines.add(
            "  %s: %s".formatted(column.name(), CompositionExplanation.ofComputed(column.value())));
        column
            .value()
            .measures()
            .distinct()
            .forEach(part -> describe("    part", stated.measures().get(part), output));
      }
    }
  }

  private void describeDeferred(Query query) {
    lines.add(
        "Query %s, %s: never sampled. It waits for spare CPU, and is late after %s."
            .formatted(
                query.name(),
                query.groupBy().isEmpty() ? "as one group" : "by " + names(query.groupBy()),
                duration(query.deadlineMs())));
    if (query.unique().isEmpty()) {
      lines.add("  One node reads all input once more, for all the queries of low priority.");
    } else {
      describeUnique(query.unique().get());
    }
    lines.add("  " + LaneAdvice.limitsOf(job, query));
  }

  private void describeUnique(Unique unique) {
    lines.add(
        "  It drops an event if one with the same %s came at most %s before. One without counts."
            .formatted(unique.field(), duration(unique.withinMs())));
    lines.add(
        "  One node reads all input twice more for it, and keeps that time's ids in its heap or on disk.");
  }

  /** Adds a measure's lines, the first of which begins with an indented label. */
  private void describe(String label, Measure measure, CompiledJob.Output output) {
    String indent = label.replaceFirst("\\S.*", "  ");
    if (job.isSigned(measure)) {
      lines.add(
          ("%s: %s may be negative, so its two signs are sampled and bounded apart. A min of 0,"
                  + " if true, avoids that and costs less.")
              .formatted(label, job.fields().get(measure.numerator().field()).name()));
    } else if (measure.numerator().isSketch()) {
      lines.add(label + ": " + describeSketch(measure.numerator(), output.query().target()));
    } else if (!measure.isOfSums()) {
      lines.add(label + ": " + describeExtreme(measure.numerator()));
    } else if (measure.denominator().isEmpty()) {
      lines.add(label + ": " + describe(measure.numerator(), output));
    } else {
      lines.add(label + ": a ratio, bounded from the bounds of its two parts.");
      lines.add(indent + "above: " + describe(measure.numerator(), output));
      lines.add(indent + "below: " + describe(measure.denominator().get(), output));
    }
  }

  private String describeSketch(Aggregate sketch, double target) {
    String field = job.fields().get(sketch.field()).name();
    boolean isDistinct = sketch.kind() == Aggregate.Kind.DISTINCT;
    double best = isDistinct ? 0.026 : 0.01;
    return "%s, within %s%% if every event is read. %s%s"
        .formatted(
            isDistinct
                ? "a count of distinct " + field + " from a sketch"
                : "percentile " + percent(sketch.fraction()) + " of " + field + " from a histogram",
            percent(best),
            isDistinct
                ? "If ranges are skipped, its bound runs from those seen to the most that is plausible."
                : "If ranges are skipped it widens, and is open where the sample ends.",
            target < best
                ? " The target is narrower than that, so rows will be flagged at any load."
                : "");
  }

  private String describeExtreme(Aggregate extreme) {
    Field field = job.fields().get(extreme.field());
    boolean isMax =
        switch (extreme.kind()) {
          case MAX -> true;
          case MIN -> false;
          case SUM, PERCENTILE, DISTINCT -> throw new IllegalArgumentException("It is no extreme");
        };
    long limit = isMax ? field.max() : field.min();
    return "the %s %s among the events that are decoded. If any are not, its bound is %s."
        .formatted(
            isMax ? "greatest" : "least",
            field.name(),
            limit == (isMax ? Long.MAX_VALUE : Long.MIN_VALUE)
                ? "open on one side"
                : "from there to " + field.literal(Long.toString(limit)));
  }

  /** Whether the keys of a set of sources give their events' strata. */
  private boolean hasKeys(long sources) {
    return IntStream.range(0, job.sources().list().size())
        .allMatch(
            s ->
                !Sources.has(sources, s)
                    || job.sources().list().get(s).keyGivesAll(job.keyFields()));
  }

  private String describe(Aggregate aggregate, CompiledJob.Output output) {
    CompiledJob.Source source = output.sources().get(output.sourceOf().get(aggregate));
    List<String> feeding =
        IntStream.range(0, job.sources().list().size())
            .filter(s -> Sources.has(source.fedBy(), s))
            .mapToObj(s -> job.sources().list().get(s).name())
            .toList();
    return describe(aggregate, source)
        + (feeding.isEmpty() ? "" : " It rests on " + String.join(" and ", feeding) + ".");
  }

  private String describe(Aggregate aggregate, CompiledJob.Source source) {
    if (aggregate.field() == Aggregate.COUNT) {
      return job.keyGivesStratum()
              && !job.hasItems()
              && hasKeys(source.fedBy())
              && compiled.terms().get(source.term()).knownFromKey()
          ? "a count, taken from the keys, so exact until ranges are skipped."
          : "a count, estimated from the events that are decoded.";
    }
    Field field = job.fields().get(aggregate.field());
    return "a sum of %s, %s. %s"
        .formatted(
            field.name(),
            job.peek() && !job.hasItems()
                ? "sampled in proportion to its size"
                : "sampled with equal probability",
            field.hasMax()
                ? "A lost event adds at most " + field.literal("" + field.max()) + "."
                : "It has no max, so lost input leaves no useful upper bound.");
  }

  private String names(List<Integer> fields) {
    return names(job, fields);
  }

  /** All slots of event time have one name, which is given once. */
  static String names(Job job, List<Integer> fields) {
    return fields.stream()
        .map(f -> job.fields().get(f).name())
        .distinct()
        .collect(Collectors.joining(", "));
  }

  /** A length of time, in the largest unit of which it is a whole number, or else in seconds. */
  static String duration(long ms) {
    for (TimeUnit unit : List.of(TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.MINUTES)) {
      if (ms != 0 && ms % unit.toMillis(1) == 0) {
        return ms / unit.toMillis(1)
            + (unit == TimeUnit.DAYS ? " d" : unit == TimeUnit.HOURS ? " h" : " min");
      }
    }
    return BigDecimal.valueOf(ms, 3).stripTrailingZeros().toPlainString() + " s";
  }

  private static String percent(double share) {
    return BigDecimal.valueOf(share).movePointRight(2).stripTrailingZeros().toPlainString();
  }

  private void describeRoom(String query, WindowSpec windows) {
    Composer small = new Composer(compiled, 1, 0);
    Composer large = small.withRoom(Composer.MOST_ROOM_BYTES);
    lines.add(
        "  About %d groups can have events in any %s, or %d in a heap of 16 GiB. With more, windows are flagged and never exact."
            .formatted(
                small.roomInGroupsOfWindow(query),
                duration(windows.sizeMs()),
                large.roomInGroupsOfWindow(query)));
    if (small.roomInGroups(query) < small.roomInGroupsOfWindow(query)
        || large.roomInGroups(query) < large.roomInGroupsOfWindow(query)) {
      lines.add(
          "  In any %s the limits are %d and %d."
              .formatted(
                  duration(windows.sliceMs()),
                  small.roomInGroups(query),
                  large.roomInGroups(query)));
    }
  }
}
