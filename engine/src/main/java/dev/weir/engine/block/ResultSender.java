package dev.weir.engine.block;

import dev.weir.kafka.BlockHeader;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.produce.ReadyBatchWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.header.Header;

/**
 * Publishes results to one partition, in one transaction. Blocks and JSON rows exist only here:
 * each goes from a result's columns straight into a compressed batch.
 *
 * <p>A broker takes a producer's batches one at a time, and each costs a round trip to every
 * replica. So a batch holds a <i>run</i> of several blocks, each followed by its JSON rows. Runs
 * are written side by side, while the broker takes the earlier ones. One thread owns an instance.
 */
public final class ResultSender {
  /** About 3 MB of exact rows, and 15 ms of work. See journal/decisions/rows-to-batches.md. */
  private static final int BLOCKS_IN_A_RUN = 32;

  private static final int BLOCKS_IN_A_RUN_WITH_JSON = 12;

  // What an exact row of a few measures comes to, with some room.
  private static final int USUAL_BYTES_IN_A_BLOCK = 28;
  private static final int USUAL_BYTES_WITH_JSON = 72;

  /** Kafka's default limit on a batch, less some room. */
  private static final int LARGEST_RECORD_BYTES = 1_000_000;

  /** Each holds its run's batches, so their number bounds the memory. */
  private static final int MOST_RUNS_AT_ONCE =
      Math.min(8, Runtime.getRuntime().availableProcessors());

  private record Run(ReadyBatchWriter out, Future<RecordMetadata> first) {}

  private final ResultLayout layout;
  private final Executor helpers;
  private final int largestRecordBytes;
  private ReadyBatchWriter out;
  private Future<RecordMetadata> first;
  private Future<RecordMetadata> last;

  public ResultSender(ReadyBatchWriter out, ResultLayout layout) {
    this(out, layout, ForkJoinPool.commonPool());
  }

  /** The sender writes each run that no helper has begun, so it never waits for a busy pool. */
  public ResultSender(ReadyBatchWriter out, ResultLayout layout, Executor helpers) {
    this.out = out;
    largestRecordBytes = Math.min(LARGEST_RECORD_BYTES, out.largestBatchBytes() / 25 * 24);
    this.layout = layout;
    this.helpers = helpers;
  }

  /** Writes results on this thread and to nowhere, and gives the bytes of their batches. */
  public static long discard(List<ResultPart> parts, ResultLayout layout) {
    long[] bytes = {0};
    var nowhere =
        new ReadyBatchWriter(
            layout.codec(),
            TopicNames.LARGEST_RECORD_BYTES,
            List.of(),
            batch -> bytes[0] += batch.bytes());
    var sender = new ResultSender(nowhere, layout, run -> {});
    parts.forEach(part -> sender.send(part, List.of()));
    sender.finish();
    return bytes[0];
  }

  /** Sends both the rows and their {@code window} record with the same headers. */
  public void send(ResultPart part, Iterable<Header> headers) {
    part.rows().ifPresent(rows -> send(rows, headers));
    var unused = send(part.window(), headers);
  }

  /** Sends a JSON record as it is. */
  public Future<RecordMetadata> send(byte[] record, Iterable<Header> headers) {
    Future<RecordMetadata> fate = out.send(record, headers);
    first = first == null ? fate : first;
    last = fate;
    out.handOver();
    return fate;
  }

  /** Sends rows as the layout says. What is sent next shares the last of their batches. */
  public void send(ResultBlock rows, Iterable<Header> headers) {
    send(rows, headers, () -> true);
  }

  /**
   * The same, but it asks between two runs whether the rest is still of any use.
   *
   * @return false if it left any out, so that the transaction must be aborted
   */
  public boolean send(ResultBlock rows, Iterable<Header> headers, BooleanSupplier goesOn) {
    int[] starts =
        rows.streamStarts(
            (int) ((long) ResultBlock.MOST_BYTES * largestRecordBytes / LARGEST_RECORD_BYTES));
    int blocks = starts.length - 1;
    int most = layout.hasJsonRows() ? BLOCKS_IN_A_RUN_WITH_JSON : BLOCKS_IN_A_RUN;
    int runs = (blocks + most - 1) / most;
    Queue<FutureTask<Run>> begun = new ArrayDeque<>();
    for (int run = 0; run < runs || !begun.isEmpty(); ) {
      for (; run < runs && begun.size() < MOST_RUNS_AT_ONCE; run++) {
        int[] own = Arrays.copyOfRange(starts, blocks * run / runs, blocks * (run + 1) / runs + 1);
        ReadyBatchWriter batches = run == 0 ? out : out.another();
        var task = new FutureTask<>(() -> write(rows, own, headers, batches));
        if (!begun.isEmpty()) {
          helpers.execute(task);
        }
        begun.add(task);
      }
      Run written = finish(begun.remove());
      first = first == null ? written.first() : first;
      out = written.out();
      out.handOver();
      if ((run < runs || !begun.isEmpty()) && !goesOn.getAsBoolean()) {
        begun.forEach(task -> task.cancel(false));
        return false;
      }
    }
    return true;
  }

  private static Run finish(FutureTask<Run> task) {
    task.run();
    try {
      return task.get();
    } catch (ExecutionException bug) {
      throw new IllegalStateException("Rows could not be written", bug.getCause());
    } catch (InterruptedException stopping) {
      throw new InterruptException(stopping);
    }
  }

  /** Writes the blocks that begin at some rows. The last number is where they end. */
  private Run write(
      ResultBlock rows, int[] starts, Iterable<Header> headers, ReadyBatchWriter batches) {
    int end = starts[starts.length - 1];
    int usualBytes = layout.hasJsonRows() ? USUAL_BYTES_WITH_JSON : USUAL_BYTES_IN_A_BLOCK;
    batches.expect((long) (end - starts[0]) * usualBytes);
    var encoder = new BlockEncoder(rows);
    var json =
        layout.hasJsonRows()
            ? new RowJson(rows, batches.encode(BlockHeader.covered(headers)))
            : null;
    Future<RecordMetadata> firstOfRun = null;
    for (int block = 1; block < starts.length; block++) {
      int from = starts[block - 1];
      int to = starts[block];
      ReadyBatchWriter.Content stream = encoder.encode(from, to).toStream();
      Future<RecordMetadata> fate =
          json == null
              ? batches.send(blockRecord(rows, to - from), headers, stream)
              : writeJson(rows, json, from, to, stream, headers, batches);
      firstOfRun = firstOfRun == null ? fate : firstOfRun;
    }
    if (end < rows.size()) {
      batches.endBatch();
    }
    return new Run(batches, firstOfRun);
  }

  private static byte[] blockRecord(ResultBlock rows, int count) {
    var json = RowJson.start(new JsonRecordBuilder(), "block", rows.heading());
    return json.member("rows").number(count).raw("}").take();
  }

  private Future<RecordMetadata> writeJson(
      ResultBlock rows,
      RowJson json,
      int from,
      int to,
      ReadyBatchWriter.Content stream,
      Iterable<Header> headers,
      ReadyBatchWriter batches) {
    byte[] firstRow = json.plain(from);
    if (firstRow.length + stream.bytes() <= largestRecordBytes) {
      var fate = batches.send(firstRow, BlockHeader.covering(to - from, headers), stream);
      json.write(from + 1, to, batches);
      return fate;
    }
    // A record may have no room for a very long name twice. Readers then parse the JSON.
    var fate = batches.send(firstRow, headers);
    new RowJson(rows, batches.encode(headers)).write(from + 1, to, batches);
    return fate;
  }

  /** The fate of the first record, if it has sent any. */
  public Optional<Future<RecordMetadata>> first() {
    return Optional.ofNullable(first);
  }

  /** The fate of the last JSON record, which ends a result. It fails if any before it did. */
  public Optional<Future<RecordMetadata>> last() {
    return Optional.ofNullable(last);
  }

  /** Hands the last batch to the producer. */
  public void finish() {
    out.finish();
  }
}
