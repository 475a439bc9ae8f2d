package dev.weir.engine.recount;

import dev.weir.engine.block.ResultBlock;
import dev.weir.engine.result.ResultRecordReader;
import dev.weir.kafka.BlockHeader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Which of the results that are being read from one partition have rows that are not exact. Those
 * of low priority have another writer, so their records may lie among a live result's. One thread
 * owns an instance.
 */
final class EstimatedRows {
  private final ResultRecordReader rows = new ResultRecordReader(List.of(), List.of());
  private final Set<String> queries = new HashSet<>();

  /** It passes over all but rows and blocks. */
  void take(ConsumerRecord<byte[], byte[]> record) {
    BlockHeader.blockIn(record.headers())
        .map(ResultBlock::queryWithEstimates)
        .orElseGet(() -> rows.queryOfEstimatedRow(record.value()))
        .ifPresent(queries::add);
  }

  /** Ends a query's result, and says whether that had any. */
  boolean endResultOf(String query) {
    return queries.remove(query);
  }
}
