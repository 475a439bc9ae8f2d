package dev.weir.gateway.log;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.merge.Result.Basis;
import dev.weir.gateway.store.GroupKeyValues;
import dev.weir.gateway.store.ResultLocation;
import dev.weir.gateway.store.ResultTopic;
import dev.weir.gateway.store.ServedBound;
import dev.weir.gateway.store.ShardResult;
import dev.weir.gateway.store.ShardRows;
import dev.weir.gateway.store.ShardWindowRecord;
import dev.weir.kafka.JsonRecords;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns one producer's records in one shard's partition into results. It validates them, so that
 * the store and the API need not. Owned by one thread.
 */
public final class ShardResultParser {

  private static final Logger LOG = LoggerFactory.getLogger(ShardResultParser.class);

  private static final byte[] KIND = JsonRecordScanner.name("kind");
  private static final byte[] QUERY = JsonRecordScanner.name("query");
  private static final byte[] GROUP = JsonRecordScanner.name("group");
  private static final byte[] MEASURES = JsonRecordScanner.name("measures");
  private static final byte[] REASONS = JsonRecordScanner.name("reasons");
  private static final byte[] BASIS = JsonRecordScanner.name("basis");
  private static final byte[] UNCERTAIN = JsonRecordScanner.name("uncertain");
  private static final byte[] AS_CUT = JsonRecordScanner.name("as_cut");
  private static final byte[] ESTIMATE = JsonRecordScanner.name("estimate");
  private static final byte[] LOW = JsonRecordScanner.name("low");
  private static final byte[] HIGH = JsonRecordScanner.name("high");
  private static final byte[] STD_ERROR = JsonRecordScanner.name("std_error");

  /** What a row says of a measure that it leaves out. */
  private static final ServedBound UNKNOWN =
      new ServedBound(Double.NaN, 0, Double.POSITIVE_INFINITY);

  /** Where a query's group fields and measures are among the job's. */
  private static final class Shape {
    final String query;
    final long slideMs;
    final boolean ordered;
    final List<Field> groupFields;
    final int[] fields;
    final int[] measures;

    Shape(Job job, Query query, List<String> fieldNames, List<String> measureNames) {
      this.query = query.name();
      slideMs = ResultSchedule.of(job, query).slideMs();
      ordered = query.composition().flatMap(ComposedQuery::top).isPresent();
      groupFields = job.groupFields(query.stated());
      fields = groupFields.stream().map(Field::name).mapToInt(fieldNames::indexOf).toArray();
      measures =
          query.columns().stream()
              .map(ResultColumn::name)
              .mapToInt(measureNames::indexOf)
              .toArray();
    }
  }

  private record Uncommitted(
      ShardWindowRecord summary,
      ShardRows rows,
      ResultLocation location,
      Optional<ShardResult.Widened> widened) {}

  /** The rows so far of one query's result. */
  private record Begun(long firstOffset, ShardRows.Builder rows, ShardRows.Builder widened) {}

  private final Job job;
  private final int jobVersion;
  private final ResultTopic topic;
  private final int shard;
  private final GroupInterner groups;
  private final Map<String, Shape> queries = new HashMap<>();
  private final Map<String, Begun> rowsByQuery = new HashMap<>();
  private final List<Uncommitted> uncommitted = new ArrayList<>();
  private long lastTornOffset = -1;
  private long mostBytes = Long.MAX_VALUE;

  // The record being read. Its fields may come in any order, so values are held by the job's names
  // for them.
  private final JsonRecordScanner in = new JsonRecordScanner();
  private final byte[][] fieldNames;
  private final byte[][] measureNames;
  private final String[] fields;
  private final ServedBound[] measures;
  private final double[] standardErrors;
  private final List<String> reasons = new ArrayList<>();

  /** For the results topic or, since it has the same records, the recounts topic. */
  public ShardResultParser(Job job, boolean recounts, int shard, GroupInterner groups) {
    this(job, 1, recounts, shard, groups);
  }

  /** The same for any version of a job. */
  public ShardResultParser(
      Job job, int jobVersion, boolean recounts, int shard, GroupInterner groups) {
    this(job, jobVersion, recounts ? ResultTopic.RECOUNTS : ResultTopic.RESULTS, shard, groups);
  }

  /** The same for any topic. */
  public ShardResultParser(
      Job job, int jobVersion, ResultTopic topic, int shard, GroupInterner groups) {
    this.jobVersion = jobVersion;
    this.job = job;
    this.topic = topic;
    this.shard = shard;
    this.groups = groups;
    List<String> names =
        job.queries().stream()
            .flatMap(q -> q.columns().stream())
            .map(ResultColumn::name)
            .distinct()
            .toList();
    List<String> groupNames =
        job.queries().stream()
            .flatMap(q -> job.groupFields(q.stated()).stream())
            .map(Field::name)
            .distinct()
            .toList();
    job.queries().forEach(q -> queries.put(q.name(), new Shape(job, q, groupNames, names)));
    fieldNames = groupNames.stream().map(JsonRecordScanner::name).toArray(byte[][]::new);
    measureNames = names.stream().map(JsonRecordScanner::name).toArray(byte[][]::new);
    fields = new String[fieldNames.length];
    measures = new ServedBound[measureNames.length];
    standardErrors = new double[measureNames.length];
  }

  /** Passes over a result whose rows would take more heap than this. */
  public ShardResultParser limitedTo(long bytes) {
    mostBytes = bytes;
    return this;
  }

  /**
   * Reads one record. Kinds, queries and fields that this job does not know are passed over.
   *
   * @throws IOException if it is junk, which leaves the parser as it was
   */
  public void read(byte[] buffer, int start, int length, long offset) throws IOException {
    try {
      parse(buffer, start, length, offset);
    } catch (UncheckedIOException | NumberFormatException e) {
      throw JsonRecordScanner.malformed();
    }
  }

  private void parse(byte[] buffer, int start, int length, long offset) throws IOException {
    String kind = null;
    Shape query = null;
    Basis basis = null;
    boolean uncertain = false;
    Arrays.fill(fields, null);
    Arrays.fill(measures, UNKNOWN);
    Arrays.fill(standardErrors, Double.NaN);
    reasons.clear();
    in.open(buffer, start, length);
    while (in.nextField()) {
      if (in.nameIs(KIND)) {
        kind = in.text();
      } else if (in.nameIs(QUERY)) {
        query = queries.get(in.text());
      } else if (in.nameIs(GROUP)) {
        readGroup();
      } else if (in.nameIs(MEASURES)) {
        readMeasures();
      } else if (in.nameIs(BASIS)) {
        basis = basisNamed(in.text());
      } else if (in.nameIs(UNCERTAIN)) {
        uncertain = "true".equals(in.text());
      } else if (in.nameIs(REASONS)) {
        readReasons();
      } else if (in.nameIs(AS_CUT) && query != null && "row".equals(kind)) {
        // It is the last member, and a whole row, which this loop goes on to read.
        addRow(query, basis, uncertain, begun(query.query, offset).widened);
        uncertain = false;
        reasons.clear();
      } else {
        in.skipValue();
      }
    }
    if (query != null && "row".equals(kind)) {
      addRow(query, basis, uncertain, begun(query.query, offset).rows);
    } else if (query != null && "window".equals(kind)) {
      endWindow(
          JsonRecords.read(
              Arrays.copyOfRange(buffer, start, start + length), ShardWindowRecord.class),
          offset);
    }
  }

  /** Gives the results read since the last call, which the log committed at a time. */
  public List<ShardResult> commit(long committedMs) {
    List<ShardResult> results =
        uncommitted.stream()
            .map(
                result ->
                    new ShardResult(
                        result.summary,
                        result.rows,
                        result.location,
                        committedMs,
                        jobVersion,
                        false,
                        result.widened))
            .toList();
    uncommitted.clear();
    return results;
  }

  /** Whether it has an uncommitted result of the same query as another, at an earlier offset. */
  boolean precedes(ShardResult other) {
    return uncommitted.stream()
        .filter(own -> own.summary.query().equals(other.summary().query()))
        .anyMatch(own -> own.location.lastOffset() < other.offset());
  }

  /** Whether every record read so far has been given out in a result. */
  boolean isIdle() {
    return uncommitted.isEmpty() && rowsByQuery.isEmpty();
  }

  /** The offset of the last result left out because reading began among its rows, or -1. */
  long lastTornOffset() {
    return lastTornOffset;
  }

  private static Basis basisNamed(String name) {
    return switch (String.valueOf(name)) {
      case "exact" -> Basis.EXACT;
      case "sampled" -> Basis.SAMPLED;
      case "extrapolated" -> Basis.EXTRAPOLATED;
      default -> null;
    };
  }

  private Begun begun(String query, long offset) {
    return rowsByQuery.computeIfAbsent(
        query, name -> new Begun(offset, noRows(name), noRows(name)));
  }

  private ShardRows.Builder noRows(String query) {
    return new ShardRows.Builder(queries.get(query).ordered);
  }

  private void addRow(Shape shape, Basis basis, boolean uncertain, ShardRows.Builder rows) {
    String[] values = new String[shape.fields.length];
    for (int position = 0; position < values.length; position++) {
      String value = fields[shape.fields[position]];
      values[position] = value == null ? null : shape.groupFields.get(position).canonical(value);
    }
    List<ServedBound> bounds = new ArrayList<>(shape.measures.length);
    double[] errors = new double[shape.measures.length];
    for (int measure : shape.measures) {
      errors[bounds.size()] = standardErrors[measure];
      bounds.add(measures[measure]);
    }
    if (rows.bytes() <= mostBytes) {
      rows.add(
          groups.intern(new GroupKeyValues(values)), bounds, errors, basis, uncertain, reasons);
    }
  }

  private void endWindow(ShardWindowRecord published, long offset) throws IOException {
    ShardWindowRecord summary = Objects.requireNonNullElse(published.asCut(), published);
    if (!published.fits(job, shard) || !summary.fits(job, shard)) {
      throw JsonRecordScanner.malformed();
    }
    Begun begun = begun(summary.query(), offset);
    rowsByQuery.remove(summary.query());
    ShardRows rows = begun.rows.build();
    if (rows.size() == summary.rows()) {
      long positionMs = summary.endMs() - queries.get(summary.query()).slideMs;
      uncommitted.add(
          new Uncommitted(
              summary,
              rows,
              new ResultLocation(topic, shard, positionMs, begun.firstOffset, offset),
              Optional.ofNullable(published.asCut())
                  .map(any -> new ShardResult.Widened(published, begun.widened.build()))));
    } else if (begun.rows.bytes() > mostBytes) {
      LOG.warn(
          "Totals cannot use the {} rows of {} at {}. Raise --history-mb.",
          summary.rows(),
          summary.query(),
          Instant.ofEpochMilli(summary.startMs()));
    } else {
      lastTornOffset = offset;
    }
  }

  private void readGroup() throws IOException {
    while (in.nextField()) {
      int field = in.nameAmong(fieldNames);
      if (field < 0) {
        in.skipValue();
      } else {
        fields[field] = in.text();
      }
    }
  }

  private void readMeasures() throws IOException {
    while (in.nextField()) {
      int measure = in.nameAmong(measureNames);
      if (measure < 0) {
        in.skipValue();
      } else {
        measures[measure] = readBound(measure);
      }
    }
  }

  private ServedBound readBound(int measure) throws IOException {
    double estimate = Double.NaN;
    double low = Double.NaN;
    double high = Double.POSITIVE_INFINITY;
    while (in.nextField()) {
      if (in.nameIs(ESTIMATE)) {
        estimate = in.number(estimate);
      } else if (in.nameIs(LOW)) {
        low = in.number(low);
      } else if (in.nameIs(HIGH)) {
        high = in.number(high);
      } else if (in.nameIs(STD_ERROR)) {
        double error = in.number(Double.NaN);
        standardErrors[measure] = error >= 0 && Double.isFinite(error) ? error : Double.NaN;
      } else {
        in.skipValue();
      }
    }
    ServedBound bound = new ServedBound(estimate, low, high);
    boolean ordered = Double.isFinite(low) && low <= high && !Double.isInfinite(estimate);
    if (!ordered && !bound.isNull()) {
      throw JsonRecordScanner.malformed();
    }
    return bound;
  }

  private void readReasons() throws IOException {
    while (in.nextElement()) {
      reasons.add(String.valueOf(in.text()));
    }
  }
}
