package dev.weir.cli.export;

import dev.weir.cli.export.ResultFlattener.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Finds the rows that an earlier correction of a window had and the latest lacks, as under HAVING
 * or a top-N. Nothing else would replace them in a table. It reads one partition of corrections
 * again, so that a restart loses nothing, and remembers only where each correction lies.
 */
final class SupersededRows {

  /** The partition's committed records, of which some may have been deleted. */
  interface Corrections {
    void read(long from, long until, Consumer<ConsumerRecord<byte[], byte[]>> each);
  }

  private record Range(long from, long until) {}

  private final Corrections log;
  private final Function<ConsumerRecord<byte[], byte[]>, List<Row>> asSuperseded;

  /** By the key of their window row. */
  private final Map<String, List<Range>> corrections = new HashMap<>();

  private long readUntil;
  private long firstRow = -1;

  SupersededRows(
      Corrections log, Function<ConsumerRecord<byte[], byte[]>, List<Row>> asSuperseded) {
    this.log = log;
    this.asSuperseded = asSuperseded;
  }

  /** The rows that withdraw them, for the correction whose window row came from an offset. */
  List<Row> by(Row windowRow, long offset) {
    log.read(readUntil, offset + 1, this::index);
    readUntil = offset + 1;
    List<Range> all = corrections.getOrDefault(windowRow.key(), List.of());
    if (all.size() < 2) {
      return List.of();
    }
    Map<String, Row> dropped = new LinkedHashMap<>();
    for (Range range : all) {
      boolean isLatest = range.until() == offset;
      log.read(
          range.from(),
          range.until(),
          record ->
              asSuperseded.apply(record).stream()
                  .filter(row -> row.isOfWindow(windowRow))
                  .forEach(row -> dropped.compute(row.key(), (key, old) -> isLatest ? null : row)));
    }
    return List.copyOf(dropped.values());
  }

  private void index(ConsumerRecord<byte[], byte[]> record) {
    List<Row> rows = asSuperseded.apply(record);
    if (rows.isEmpty()) {
      return;
    }
    firstRow = firstRow < 0 ? record.offset() : firstRow;
    if (rows.get(0).endsWindow()) {
      corrections
          .computeIfAbsent(rows.get(0).key(), any -> new ArrayList<>())
          .add(new Range(firstRow, record.offset()));
      firstRow = -1;
    }
  }
}
