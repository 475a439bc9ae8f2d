package dev.weir.engine.recount;

import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.engine.merge.ResultJson;
import dev.weir.engine.recount.RecordSpool.Records;
import java.util.ArrayList;
import java.util.List;

/** One shard's recount of one plain query, written into a spool a share of its groups at a time. */
final class SpooledAnswer {

  private final Job job;
  private final int shards;
  private final Result result;
  private final RecordSpool spool;
  private final List<Records> parts = new ArrayList<>();
  private Result.Answer lastPart;
  private int rows;

  SpooledAnswer(Job job, int shards, Result result, RecordSpool spool) {
    this.job = job;
    this.shards = shards;
    this.result = result;
    this.spool = spool;
  }

  /** Takes an exact answer for some more groups. False if a row is too long to be sent. */
  boolean add(Result.Answer part) {
    List<byte[]> records = ResultJson.recountRows(job, result, part);
    if (records.stream().anyMatch(row -> row.length > RecountResultBuilder.LONGEST_NAME_BYTES)) {
      return false;
    }
    parts.add(spool.add(records));
    lastPart = part;
    rows += records.size();
    return true;
  }

  /** All its rows, and then its window. */
  Records finish() {
    parts.add(spool.add(List.of(ResultJson.recountWindow(job, shards, result, lastPart, rows))));
    return Records.of(parts);
  }
}
