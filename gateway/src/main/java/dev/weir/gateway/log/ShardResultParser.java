package dev.weir.gateway.log;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.result.ResultRecordReader;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.row.ShardRows;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.SortableName;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.CommitLabel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns one producer's records in one shard's partition into results. It validates them, so that
 * the store and the API need not. Owned by one thread.
 */
public final class ShardResultParser {

  private static final Logger LOG = LoggerFactory.getLogger(ShardResultParser.class);

  /** About what a record takes besides its value and its block. */
  private static final int RECORD_BYTES = 512;

  /** Where a query's group fields and measures are among the job's. */
  private static final class Shape {
    final long slideMs;
    final boolean ordered;
    final List<Field> groupFields;
    final int[] fields;
    final int[] measures;

    Shape(Job job, Query query, List<String> fieldNames, List<String> measureNames) {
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

  /** Chooses windows, by the key of their query's version. */
  interface Wanted {
    boolean test(String query, long positionMs, long endMs);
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
  private final DiskCache disk;
  private final Map<String, Shape> queries = new HashMap<>();
  private final Map<String, Begun> rowsByQuery = new HashMap<>();
  private final List<Uncommitted> uncommitted = new ArrayList<>();
  private Optional<CommitLabel> lastLabel = Optional.empty();
  private final WorkInOrder work = new WorkInOrder();
  private boolean isHelped;
  private long sortingBytes;
  private long lastTornOffset = -1;
  private long mostBytes = Long.MAX_VALUE;
  private Runnable onTooLarge = () -> {};
  private Wanted wanted = (query, positionMs, endMs) -> true;

  private final ResultRecordReader reader;
  private final Records records = new Records();

  /** For the results topic or, since it has the same records, the recounts topic. */
  public ShardResultParser(Job job, boolean recounts, int shard) {
    this(job, 1, recounts, shard);
  }

  /** The same for any version of a job. */
  public ShardResultParser(Job job, int jobVersion, boolean recounts, int shard) {
    this(
        job,
        jobVersion,
        recounts ? ResultTopic.RECOUNTS : ResultTopic.RESULTS,
        shard,
        DiskCache.NONE);
  }

  /** The same for any topic. */
  public ShardResultParser(
      Job stated, int jobVersion, ResultTopic topic, int shard, DiskCache disk) {
    this.jobVersion = jobVersion;
    job = stated.asRun();
    this.topic = topic;
    this.shard = shard;
    this.disk = disk;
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
    reader = new ResultRecordReader(groupNames, names);
  }

  /** Passes over a result whose rows would take more heap than this. */
  public ShardResultParser limitedTo(long bytes) {
    mostBytes = bytes;
    return this;
  }

  /** Lets it hold so much of the heap, in which to sort a result's rows. */
  ShardResultParser sortingIn(long bytes) {
    sortingBytes = bytes;
    return this;
  }

  /** Lets other threads read its large records. Whatever asks about those waits for them. */
  ShardResultParser helped(boolean isAllowed) {
    isHelped = isAllowed;
    return this;
  }

  /** Sets what to do whenever it passes over a result for its size. */
  ShardResultParser onTooLarge(Runnable action) {
    onTooLarge = action;
    return this;
  }

  /** Saves sorting the rows of other windows' blocks, and so leaves their results out. */
  ShardResultParser wanting(Wanted windows) {
    wanted = windows;
    return this;
  }

  /**
   * Reads one record. Kinds, queries and fields that this job does not know are passed over.
   *
   * @throws IOException if it is junk, which leaves the parser as it was
   */
  public void read(byte[] buffer, int start, int length, long offset) throws IOException {
    records.offset = offset;
    reader.read(buffer, start, length, records);
  }

  /** The same, but it takes rows from their block where they have one. */
  public void read(ConsumerRecord<byte[], byte[]> record) throws IOException {
    Optional<ByteBuffer> block = BlockHeader.blockIn(record.headers());
    if (block.isPresent()) {
      addBlock(
          ResultBlock.parse(block.get()).orElseThrow(() -> new IOException("Not a block")),
          record.offset());
    } else if (!BlockHeader.isCovered(record.headers())) {
      byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
      read(value, 0, value.length, record.offset());
    }
  }

  /**
   * The same for a record that may yet be aborted. If it begins another transaction, the last one
   * has lost its marker, and is dropped. Before Kafka 4, nothing but its label shows that.
   */
  void readUndecided(ConsumerRecord<byte[], byte[]> record) throws IOException {
    Optional<CommitLabel> label = CommitLabel.of(record).or(() -> lastLabel);
    if (lastLabel.isPresent() && !label.equals(lastLabel)) {
      uncommitted.clear();
      rowsByQuery.clear();
    }
    lastLabel = label;
    read(record);
  }

  /** The same, but perhaps on another thread, which then also tells of junk. */
  void readSoon(ConsumerRecord<byte[], byte[]> record, Runnable onJunk) {
    int blockBytes = BlockHeader.blockIn(record.headers()).map(ByteBuffer::remaining).orElse(0);
    work.add(
        isHelped
            ? RECORD_BYTES + (record.value() == null ? 0 : record.value().length) + blockBytes
            : 0,
        () -> {
          try {
            readUndecided(record);
          } catch (IOException junk) {
            // The exception is left out because it quotes the record, which may be confidential.
            onJunk.run();
          }
        });
  }

  private void addBlock(ResultBlock block, long offset) throws IOException {
    String query = block.heading().query();
    if (!queries.containsKey(query) || !wants(query, block.heading().endMs())) {
      return;
    }
    if (!block.fits(job, job.query(query))) {
      throw new IOException("Not a block of this query");
    }
    Begun begun = begun(query, offset);
    addRows(queries.get(query), block.betweenCuts(), begun.rows);
    if (block.asCut().isPresent()) {
      addRows(queries.get(query), block.published(), begun.widened);
    }
  }

  private boolean wants(String query, long endMs) {
    return wanted.test(
        TotalsRules.key(query, jobVersion), endMs - queries.get(query).slideMs, endMs);
  }

  private void addRows(Shape shape, ResultBlock.Rows from, ShardRows.Builder to) {
    GroupNames names = from.columns().names();
    boolean isText = shape.groupFields.stream().allMatch(Field::isText);
    if (to.bytes() <= mostBytes) {
      to.addAll(
          from,
          row -> {
            byte[] name = isText ? SortableName.respell(names, row) : null;
            return name != null ? name : spell(shape, names.values(row));
          });
    }
  }

  private static byte[] spell(Shape shape, List<String> held) {
    String[] values = new String[shape.fields.length];
    Arrays.setAll(values, i -> shape.groupFields.get(i).literal(held.get(i)));
    return SortableName.spell(values);
  }

  private final class Records implements ResultRecordReader.Handler {

    private long offset;

    @Override
    public void row(String query) {
      if (queries.containsKey(query)) {
        addRow(queries.get(query), begun(query, offset).rows);
      }
    }

    @Override
    public void widenedRow(String query) {
      if (queries.containsKey(query)) {
        addRow(queries.get(query), begun(query, offset).widened);
      }
    }

    @Override
    public void window(ShardWindowRecord window) throws IOException {
      if (queries.containsKey(window.query())) {
        endWindow(window, offset);
      }
    }
  }

  /** Whether other threads are still reading its records. */
  boolean isBusy() {
    return !work.isDone();
  }

  /** Gives the results read since the last call, which the log committed at a time. */
  public List<ShardResult> commit(long committedMs) {
    work.await();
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
    work.await();
    return uncommitted.stream()
        .filter(own -> own.summary.query().equals(other.query()))
        .anyMatch(own -> own.location.lastOffset() < other.offset());
  }

  /** Whether every record read so far has been given out in a result. */
  boolean isIdle() {
    work.await();
    return uncommitted.isEmpty() && rowsByQuery.isEmpty();
  }

  /** The offset of the last result left out because reading began among its rows, or -1. */
  long lastTornOffset() {
    work.await();
    return lastTornOffset;
  }

  private Begun begun(String query, long offset) {
    return rowsByQuery.computeIfAbsent(
        query, name -> new Begun(offset, noRows(name), noRows(name)));
  }

  private ShardRows.Builder noRows(String query) {
    Shape shape = queries.get(query);
    return new ShardRows.Builder(
        shape.fields.length, shape.measures.length, shape.ordered, disk, sortingBytes);
  }

  private void addRow(Shape shape, ShardRows.Builder rows) {
    String[] values = new String[shape.fields.length];
    for (int position = 0; position < values.length; position++) {
      String value = reader.groupValue(shape.fields[position]);
      values[position] = value == null ? null : shape.groupFields.get(position).canonical(value);
    }
    if (rows.bytes() <= mostBytes) {
      for (int index = 0; index < shape.measures.length; index++) {
        int measure = shape.measures[index];
        var bound =
            new ServedBound(reader.estimate(measure), reader.low(measure), reader.high(measure));
        rows.setMeasure(index, bound, reader.standardError(measure), reader.replicates(measure));
      }
      rows.add(SortableName.spell(values), reader.basis(), reader.isUncertain(), reader.reasons());
    }
  }

  private void endWindow(ShardWindowRecord published, long offset) throws IOException {
    ShardWindowRecord summary = Objects.requireNonNullElse(published.asCut(), published);
    if (!published.fits(job, shard) || !summary.fits(job, shard)) {
      throw new IOException("Not a window of this job and shard");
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
    } else if (begun.rows.bytes() > mostBytes && wants(summary.query(), summary.endMs())) {
      onTooLarge.run();
      LOG.warn(
          "Totals cannot use the {} rows of {} at {}. Raise --disk-mb.",
          summary.rows(),
          summary.query(),
          Instant.ofEpochMilli(summary.startMs()));
    } else {
      lastTornOffset = offset;
    }
  }
}
