package dev.weir.tools.verify.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.job.Job;
import dev.weir.engine.result.ShardWindowRecord;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import dev.weir.tools.verify.ExactResults;
import dev.weir.tools.verify.InProcessGatewayTotals;
import dev.weir.tools.verify.truth.AckOutcomeCounts;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.ParsedEvent;
import dev.weir.tools.verify.truth.WindowRange;
import dev.weir.tools.verify.truth.WindowTruth;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * A small run of the pacing job in two shards, with honest and exact results that a test can edit.
 * Campaign {@code i} has four impressions and a click, at {@code 100 + i} micros each.
 */
final class Run {

  static final int CAMPAIGNS = 100;
  static final int WINDOWS = 6;
  static final Job JOB = JobFile.parse(JobFile.defaultText());

  /** One transaction, with times that count from the end of its window. */
  static final class Commit {
    final long windowEndMs;
    final List<ObjectNode> records;
    long appendedMs = 300;
    long committedMs = 310;

    Commit(long windowEndMs, List<ObjectNode> records) {
      this.windowEndMs = windowEndMs;
      this.records = records;
    }

    ObjectNode row() {
      return records.get(0);
    }

    ObjectNode closing() {
      return records.get(records.size() - 1);
    }
  }

  /** Two for each window, in order. */
  final List<Commit> commits = new ArrayList<>();

  final List<Commit> recounts = new ArrayList<>();
  OptionalLong recountsFromMs = OptionalLong.empty();

  final NavigableMap<Long, WindowTruth> truth = new TreeMap<>();
  boolean judgesTotals;
  private long windowsSinceMs;
  long intactFromMs;
  AckOutcomeCounts acks = AckOutcomeCounts.NONE;

  /** What the command makes of the right CSV; null if it is not run. */
  Function<String, RecountCommandAudit.Printed> bill;

  private final WindowRange span = new WindowRange(0, WINDOWS * JOB.windowLengthMs());

  Run() {
    this(CAMPAIGNS, campaign -> "c" + campaign);
  }

  Run(int campaigns, IntFunction<String> name) {
    ExactResults results = new ExactResults(JOB, 2);
    for (long start : span.windows(JOB.windowLengthMs())) {
      WindowTruth window = new WindowTruth();
      for (int i = 0; i < 5 * campaigns; i++) {
        String type = i % 5 == 0 ? "click" : "impression";
        window.add(JOB, new ParsedEvent(List.of(name.apply(i / 5), "r", type, 100L + i / 5), true));
      }
      truth.put(start, window);
      for (int shard = 0; shard < 2; shard++) {
        commits.add(new Commit(start + JOB.windowLengthMs(), results.shard(start, shard, window)));
      }
    }
  }

  /** Shard 0 of the first window. */
  Commit first() {
    return commits.get(0);
  }

  Run markLate(Commit commit) {
    byte[] mark =
        JsonRecords.read(JsonRecords.write(commit.closing()), ShardWindowRecord.class)
            .lateMark()
            .toBytes();
    commits.add(new Commit(commit.windowEndMs, List.of(JsonRecords.read(mark, ObjectNode.class))));
    return this;
  }

  Stream<ObjectNode> rows() {
    return commits.stream().flatMap(c -> c.records.stream()).filter(r -> r.has("measures"));
  }

  AuditReport auditWithOtherWindowsUntil(long timeMs) {
    windowsSinceMs = timeMs;
    return audit();
  }

  AuditReport audit() {
    return audit(Audit.Scope.EVERYTHING);
  }

  AuditReport audit(Audit.Scope scope) {
    Audit audit = new Audit(JOB, OptionalInt.of(2), scope);
    deliver(commits, audit::add);
    deliver(recounts, audit::addRecount);
    if (judgesTotals) {
      audit.judgeTotals(gateway()::sources);
    }
    InputCensus census = new InputCensus(Set.of(0), span, intactFromMs, truth, acks);
    AuditReport report = audit.report(census, span, recountsFromMs);
    return bill == null
        ? report
        : new RecountCommandAudit(JOB, census, (query, over) -> bill.apply(rightBill(over)))
            .addTo(report, query -> windowsSinceMs);
  }

  private static String rightBill(WindowRange over) {
    long windows = over.windows(JOB.windowLengthMs()).length;
    String range = Instant.ofEpochMilli(over.fromMs()) + "," + Instant.ofEpochMilli(over.toMs());
    StringBuilder csv = new StringBuilder("header\n");
    for (int i = 0; i < CAMPAIGNS; i++) {
      csv.append(
          "%s,\"c%d\",\"r\",%d,%d,%d,0.25\n"
              .formatted(range, i, 5 * windows * (100 + i), 4 * windows, windows));
    }
    return csv.toString();
  }

  private InProcessGatewayTotals gateway() {
    InProcessGatewayTotals gateway = new InProcessGatewayTotals(JOB, 2);
    long offset = 0;
    for (Commit commit : Stream.concat(commits.stream(), recounts.stream()).toList()) {
      for (ObjectNode record : commit.records) {
        int shard = record.path("shard").asInt();
        byte[] value = JsonRecords.write(record);
        gateway.add(recounts.contains(commit), shard, offset++, value);
      }
    }
    return gateway;
  }

  private static void deliver(List<Commit> commits, Consumer<ResultWithCommitTime> sink) {
    StrictResultParser parser = new StrictResultParser(JOB);
    for (Commit commit : commits) {
      for (ObjectNode record : commit.records) {
        sink.accept(
            new ResultWithCommitTime(
                parser.parse(JsonRecords.write(record)),
                commits.indexOf(commit),
                commit.windowEndMs + commit.appendedMs,
                commit.windowEndMs + commit.committedMs));
      }
    }
  }
}
