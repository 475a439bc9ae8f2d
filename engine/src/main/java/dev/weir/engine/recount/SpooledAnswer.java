package dev.weir.engine.recount;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.merge.ResultParts;
import dev.weir.engine.recount.RecordSpool.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One shard's recount of one plain query, written into a spool a share of its groups at a time. */
public final class SpooledAnswer {

  /** Even if every byte is escaped, such a name is a small part of a record. */
  private static final int HARMLESS_NAME_BYTES = 10_000;

  private final Job job;
  private final int shards;
  private final Result result;
  private final RecordSpool spool;
  private final List<Records> parts = new ArrayList<>();
  private Result.Answer lastPart;
  private int rows;
  private boolean late;
  private long duplicates;
  private int rowsInAPart = Integer.MAX_VALUE;

  public SpooledAnswer(Job job, int shards, Result result, RecordSpool spool) {
    this.job = job;
    this.shards = shards;
    this.result = result;
    this.spool = spool;
  }

  /** Makes it the result of a query that has dropped so many copies. */
  public SpooledAnswer ofUnique(boolean isLate, long dropped) {
    late = isLate;
    duplicates = dropped;
    return this;
  }

  /** Makes each of its records hold at most so many rows. */
  public SpooledAnswer inPartsOf(int mostRows) {
    rowsInAPart = mostRows;
    return this;
  }

  /** Takes an exact answer for some more groups. False if a row is too long to be sent. */
  public boolean add(Result.Answer part) {
    ResultBlock block = ResultParts.exactRows(job, result, part, late);
    if (hasTooLongARow(block)) {
      return false;
    }
    parts.add(spool.add(block.toArrow(rowsInAPart)));
    lastPart = part;
    rows += block.size();
    return true;
  }

  private static boolean hasTooLongARow(ResultBlock block) {
    GroupNames names = block.published().columns().names();
    List<byte[]> json = block.jsonRows();
    return IntStream.range(0, block.size())
        .filter(row -> names.length(row) > HARMLESS_NAME_BYTES)
        .anyMatch(row -> json.get(row).length > RecountResultBuilder.LONGEST_NAME_BYTES);
  }

  public int rows() {
    return rows;
  }

  /** All its rows, and then its window. */
  public Records finish() {
    byte[] window = ResultParts.exactWindow(job, shards, result, lastPart, rows, late, duplicates);
    parts.add(spool.add(List.of(window)));
    return Records.of(parts);
  }
}
