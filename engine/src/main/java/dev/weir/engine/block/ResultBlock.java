package dev.weir.engine.block;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.SketchBytes;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.merge.ResultRows;
import dev.weir.engine.arrow.ArrowTable;
import dev.weir.engine.result.ResultRecord;
import dev.weir.kafka.BlockHeader;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Rows of one query in one shard's window, as columns, with all that their JSON says.
 *
 * @param published beside an unsound cut, their bounds allow for the doubt
 * @param asCut then the same groups, in the same order, with what lies between the cuts
 */
public record ResultBlock(Heading heading, Rows published, Optional<Rows> asCut) {
  /** So that a record with a block is under the 1 MiB that stock brokers and producers take. */
  static final int MOST_BYTES = 880_000;

  /** So that a column of reals and its nulls are within LZ4's reach of their copies. */
  private static final int MOST_ROWS = 8000;

  /** An index, and a place in a dictionary. */
  private static final int BYTES_PER_TEXT = 6;

  private static final int MOST_BYTES_PER_NUMBER = 16;

  /** Five reals, and the bits for their nulls. */
  private static final int BYTES_PER_MEASURE = 5 * Double.BYTES + 1;

  private static final int BYTES_OF_FLAGS = 5;

  /** What all the rows have in common. Of a field, only the name, type and scale are kept. */
  public record Heading(
      String query,
      long startMs,
      long endMs,
      boolean cutByTimestamps,
      int shard,
      double confidence,
      boolean late,
      List<Field> groupFields,
      List<String> measures)
      implements ResultRecord {}

  /**
   * Each row's group, bounds and flags.
   *
   * @param uncertain those that may or may not pass HAVING, or be in the top N
   */
  public record Rows(ResultRows columns, BitSet uncertain) {
    /** Each row's reasons as results spell them, at the index {@link ResultRows#flagCode}. */
    public List<List<String>> reasonsByFlagCode() {
      return columns.distinctFlags().stream()
          .map(flags -> flags.reasons().stream().map(RowJson::word).toList())
          .toList();
    }

    private boolean hasOrderedBounds() {
      for (int measure = 0; measure < columns.measures(); measure++) {
        for (int row = 0; row < columns.size(); row++) {
          double estimate = columns.estimate(row, measure);
          double low = columns.low(row, measure);
          double error = columns.standardError(row, measure);
          boolean isNull = Double.isNaN(estimate) && Double.isNaN(low);
          if (!(isNull || Double.isFinite(low))
              || low > columns.high(row, measure)
              || Double.isInfinite(estimate)
              || error < 0
              || Double.isInfinite(error)) {
            return false;
          }
        }
      }
      return true;
    }
  }

  public int size() {
    return published.columns.size();
  }

  /** The rows that totals add up. */
  public Rows betweenCuts() {
    return asCut.orElse(published);
  }

  /** Whether it has a query's columns, and bounds that a merger could have written. */
  public boolean fits(Job job, Query query) {
    return heading.measures.equals(query.columns().stream().map(ResultColumn::name).toList())
        && outline(job, heading.groupFields).equals(outline(job, job.groupFields(query.stated())))
        && published.hasOrderedBounds()
        && asCut.stream().allMatch(Rows::hasOrderedBounds);
  }

  /** A build of format 4 could name a union's column after another that has the same values. */
  private static List<?> outline(Job job, List<Field> fields) {
    boolean named = !job.has(JobTrait.UNUSED_IN_TOTAL);
    return fields.stream()
        .map(field -> List.of(named ? field.name() : "", field.type(), field.scale()))
        .toList();
  }

  /** A stream's query, if any of its rows is not exact between its cuts. Empty for junk. */
  public static Optional<String> queryWithEstimates(ByteBuffer stream) {
    try {
      return Optional.of(ArrowTable.parse(stream))
          .filter(BlockDecoder::hasEstimates)
          .map(table -> table.metadata().get("query"));
    } catch (RuntimeException junk) {
      return Optional.empty();
    }
  }

  /** Where each stream's rows begin, and then where the last one's end. */
  int[] streamStarts(int mostBytes) {
    return streamStarts(mostBytes, MOST_ROWS);
  }

  private int[] streamStarts(int mostBytes, int mostRows) {
    GroupNames names = published.columns.names();
    int bytesPerRow =
        heading.groupFields.stream()
                .mapToInt(field -> field.isText() ? BYTES_PER_TEXT : MOST_BYTES_PER_NUMBER)
                .sum()
            + (BYTES_PER_MEASURE * heading.measures.size() + BYTES_OF_FLAGS)
                * (asCut.isPresent() ? 2 : 1);
    boolean hasSketches =
        IntStream.range(0, heading.measures.size()).anyMatch(betweenCuts().columns::hasSketches);
    IntStream.Builder starts = IntStream.builder().add(0);
    for (int from = 0, to = 0; from < size(); from = to) {
      int limit = Math.min(size(), from + mostRows);
      for (long bytes = 0; to < limit; to++) {
        bytes += bytesPerRow + names.length(to) + (hasSketches ? sketchBytes(to) : 0);
        if (bytes > mostBytes && to > from) {
          break;
        }
      }
      starts.add(to);
    }
    return starts.build().toArray();
  }

  /** As Arrow streams. There is none if it has no rows. */
  public List<byte[]> toArrow() {
    return toArrow(MOST_ROWS);
  }

  /** The same, with at most so many rows in a stream. */
  public List<byte[]> toArrow(int mostRows) {
    var encoder = new BlockEncoder(this);
    int[] starts = streamStarts(MOST_BYTES, Math.min(MOST_ROWS, mostRows));
    return IntStream.range(1, starts.length)
        .mapToObj(next -> encoder.encode(starts[next - 1], starts[next]).toBytes())
        .toList();
  }

  private int sketchBytes(int row) {
    ResultRows columns = betweenCuts().columns;
    int bytes = 0;
    for (int measure = 0; measure < columns.measures(); measure++) {
      SketchBytes sketch = columns.sketch(row, measure);
      bytes += sketch == null ? 0 : Integer.BYTES + sketch.bytes().length;
    }
    return asCut.isPresent() ? 2 * bytes : bytes;
  }

  /** Empty for junk. The buffer is left as it was, and is not needed afterwards. */
  public static Optional<ResultBlock> parse(ByteBuffer stream) {
    try {
      return Optional.of(BlockDecoder.decode(ArrowTable.parse(stream)));
    } catch (RuntimeException junk) { // Flat buffers check nothing, so it may be of any kind.
      return Optional.empty();
    }
  }

  /** The block that a record carries, if it carries one. */
  public static Optional<ResultBlock> in(ConsumerRecord<byte[], byte[]> record) {
    return BlockHeader.blockIn(record.headers()).flatMap(ResultBlock::parse);
  }

  /** Each row's JSON, which is written when it is asked for. For one thread. */
  public List<byte[]> jsonRows() {
    var writer = new RowJson(this, new byte[0]);
    return new AbstractList<>() {
      @Override
      public byte[] get(int row) {
        return writer.plain(Objects.checkIndex(row, size()));
      }

      @Override
      public int size() {
        return ResultBlock.this.size();
      }
    };
  }
}
