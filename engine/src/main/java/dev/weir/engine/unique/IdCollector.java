package dev.weir.engine.unique;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.Job;
import dev.weir.core.recount.CompletenessCheckedRead;
import dev.weir.core.scan.ColumnBlock;
import dev.weir.core.scan.ColumnScan;
import dev.weir.core.scan.EventBatch;
import dev.weir.core.scan.Selection;
import dev.weir.engine.ids.PartitionIds;
import dev.weir.query.decode.Decoders;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Decodes the ids of one source's events, and nothing else of them. Beside an unsound cut it adds a
 * digest of each record. An id that is absent, empty or illegal is none. One thread at a time uses
 * an instance.
 */
final class IdCollector {
  private static final int ID = 0;

  private record Digest(long offset, long ofRecord) {}

  private final ColumnScan scan;
  private final boolean isText;
  private final boolean hasStamps;
  private final List<byte[]> headers;

  /** Of the events that the scan has in hand. */
  private final Queue<Digest> digests = new ArrayDeque<>();

  private PartitionIds.Workspace space;
  private PartitionIds ids;

  /** An event's time is never before that of an earlier offset, as its window is not. */
  private long reachedMs;

  /**
   * For a job whose one field is the id.
   *
   * @param hasStamps if not, all of a window's events came at its start
   * @param headers the names of those that the whole job reads
   */
  IdCollector(Job ofIds, boolean hasStamps, List<String> headers) {
    this.headers = headers.stream().map(name -> name.getBytes(StandardCharsets.UTF_8)).toList();
    scan = new ColumnScan(new CompiledJob(ofIds), Decoders.of(ofIds), null, this::take);
    isText = ofIds.fields().get(ID).isText();
    this.hasStamps = hasStamps;
  }

  /** Drops what it has of any other range. */
  CompletenessCheckedRead.Receiver into(PartitionIds next, Duplicates found, Set<Long> unsoundMs) {
    scan.discard();
    digests.clear();
    scan.beginPartition(next.partition());
    space = new PartitionIds.Workspace();
    ids = next;
    reachedMs = 0;
    return new CompletenessCheckedRead.Receiver() {
      @Override
      public void take(long windowMs, EventBatch batch) {
        scan.beginPane(windowMs);
        if (unsoundMs.contains(windowMs) && batch.events() > 0) {
          digest(batch.open());
        }
        scan.read(batch);
      }

      @Override
      public void finish(long from, long to) {
        scan.flush();
        ids.endRun(space);
        found.cover(ids.partition(), from, to);
      }
    };
  }

  private void digest(EventBatch.Events at) {
    HashStream64 digest = Hashing.komihash5_0().hashStream();
    while (at.next()) {
      digest.reset().putBytes(at.buffer(), at.keyStart(), at.keyLength()).putInt(at.keyLength());
      digest.putBytes(at.buffer(), at.valueStart(), at.valueLength()).putInt(at.valueLength());
      for (byte[] name : headers) {
        digest.putNullable(at.header(name), (value, sink) -> sink.putByteArray(value));
      }
      digests.add(new Digest(at.offset(), digest.getAsLong()));
    }
  }

  /** Gives the last id its digest, if its window has those. */
  private void addDigest(long offset) {
    while (!digests.isEmpty() && digests.peek().offset <= offset) {
      Digest next = digests.remove();
      if (next.offset == offset) {
        ids.addDigest(next.ofRecord, space);
      }
    }
  }

  private void take(Selection everyRow) {
    ColumnBlock block = everyRow.block();
    EventColumns fields = everyRow.columns();
    reachedMs = Math.max(reachedMs, block.paneStartMs());
    for (int row = 0; row < block.rows(); row++) {
      reachedMs = hasStamps ? Math.max(reachedMs, block.stampMs(row)) : reachedMs;
      if (block.reason(row) != null || !fields.has(ID, row)) {
        continue;
      }
      if (!isText) {
        ids.add(reachedMs, block.offset(row), fields.number(ID, row), space);
      } else if (fields.textLength(ID, row) > 0) {
        ids.add(
            reachedMs,
            block.offset(row),
            fields.textBuffer(ID, row),
            fields.textStart(ID, row),
            fields.textLength(ID, row),
            space);
      } else {
        continue;
      }
      addDigest(block.offset(row));
    }
  }
}
