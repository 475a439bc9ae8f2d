package dev.weir.core.job;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The most that one record can be worth to a query. An answer that draws on several versions of a
 * job must allow for the loosest limits among them.
 *
 * @param mostItems the most events in one record of the query's own sources
 * @param itemsPerCount the most events that one in a result's count of unused events stands for
 * @param mostByField the largest absolute value of each field, in units, and at least one
 */
public record RecordLimits(int mostItems, int itemsPerCount, List<Double> mostByField) {
  public static RecordLimits of(Job job, Query query) {
    FieldMeanings own = FieldMeanings.in(job, query);
    return new RecordLimits(
        mostItems(own),
        itemsPerCount(own),
        job.fields().stream().map(RecordLimits::mostOf).toList());
  }

  /**
   * Those that held under another version, in the fields of a query's own. A field that the other
   * lacks keeps its limit.
   */
  public static RecordLimits under(Job other, Job job, Query query) {
    FieldMeanings own = FieldMeanings.in(job, query);
    var theirs =
        new FieldMeanings(
            other, own.sources().stream().filter(s -> s < other.sources().count()).toList());
    Map<String, Double> byMeaning = new HashMap<>();
    for (int field = 0; field < other.fields().size(); field++) {
      byMeaning.merge(theirs.of(field), mostOf(other.fields().get(field)), Math::max);
    }
    return new RecordLimits(
        mostItems(theirs),
        itemsPerCount(theirs),
        IntStream.range(0, job.fields().size())
            .mapToObj(at -> byMeaning.getOrDefault(own.of(at), mostOf(job.fields().get(at))))
            .toList());
  }

  private static int mostItems(FieldMeanings read) {
    return read.sources().stream()
        .flatMap(source -> read.job().encodings().get(source).each().stream())
        .mapToInt(Each::maxItems)
        .max()
        .orElse(1);
  }

  private static int itemsPerCount(FieldMeanings read) {
    return read.job().has(JobTrait.UNWEIGHED_RECORDS) ? mostItems(read) : 1;
  }

  private static double mostOf(Field field) {
    return Math.max(1, Math.max((double) field.max(), -(double) field.min()));
  }

  /** The looser of each. Both must be in the fields of one version. */
  public RecordLimits or(RecordLimits other) {
    return new RecordLimits(
        Math.max(mostItems, other.mostItems),
        Math.max(itemsPerCount, other.itemsPerCount),
        IntStream.range(0, mostByField.size())
            .mapToObj(field -> Math.max(mostByField.get(field), other.mostByField.get(field)))
            .toList());
  }

  /** The most that one event can add to a sum or take from it. */
  private double mostPerEvent(Aggregate sum) {
    return sum.field() == Aggregate.COUNT ? 1 : mostByField.get(sum.field());
  }

  /** The same for a record, with all its items. */
  public double mostPerRecord(Aggregate sum) {
    return mostItems * mostPerEvent(sum);
  }

  /** How many events at least give an aggregate so many whole units. NaN stands for null. */
  public long fewestEvents(Aggregate aggregate, double units) {
    return aggregate.isSum() ? (long) (Math.abs(units) / mostPerEvent(aggregate)) : 0;
  }
}
