package dev.weir.core.wire;

import static dev.weir.core.Toy.window;

import dev.weir.core.Toy;
import dev.weir.core.control.Plan;
import dev.weir.core.control.Plans;
import dev.weir.core.failover.Heartbeat;
import dev.weir.core.job.Job;
import dev.weir.core.job.Stratum;
import dev.weir.core.merge.Decision;
import dev.weir.core.merge.Doubts;
import dev.weir.core.merge.Extent;
import dev.weir.core.merge.LargestEvents;
import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.PastRates;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.recount.Obstacle;
import dev.weir.core.recount.RecountBacklog;
import dev.weir.core.recount.Report;
import dev.weir.core.recount.Request;
import dev.weir.core.rescue.Progress;
import dev.weir.core.rescue.RescuePlan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.core.sample.Trail;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** One kind of record on a job's own topics, with an example as this build writes it. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RecordKind(String name, byte[] sample, Function<byte[], Optional<?>> parser) {

  static List<RecordKind> all() {
    Scanner scanner = new Scanner(Toy.scanning(Toy.LAYOUT));
    scanner.begin(window(0), 1, new Plans(Toy.LAYOUT, 1));
    scanner.read(0, Toy.block(0, 9, window(0)), true);
    scanner.readInRange(0, Toy.block(12, 15, window(0)), false);
    scanner.endRange(0, 9, 3, 8);
    Span span = new Span(0, 0, 20, true, true, false);
    Scanner.Output read = scanner.finish(new Partial.Header(1, 1, window(0), List.of(span)));
    var rate = new PastRates.Rate(new Stratum(new byte[2]), 0, List.of(1f, 2f), List.of(1f, 3f));
    Decision decision =
        new Decision(
            window(0),
            0,
            Decision.METHOD,
            "topic",
            List.of(new Decision.Used(0, false, Extent.UNKNOWN, false)),
            List.of(1L),
            10,
            Doubts.none(Toy.LAYOUT),
            new PastRates(List.of(9L), true, List.of(rate)),
            List.of(false));
    Checkpoint at = Checkpoint.startOf(window(0));
    RescuePlan rescue = new RescuePlan(window(1), Map.of(0, new RescuePlan.Task("node", at)));
    Job job = Toy.LAYOUT.job();
    RecountBacklog backlog = new RecountBacklog(job, 1, window(0), "id");
    backlog.saw(window(1), 0, RecountBacklog.Need.OPEN, 5);
    Request request = new Request(1, window(1), Map.of(0, Extent.UNKNOWN));
    Report report = new Report(1, 0, 2, Optional.of(Obstacle.INPUT_LOST));
    var largest = new LargestEvents(List.of(new LargestEvents.OfGroup(1, 2, 30, 400, 50)));
    return List.of(
        new RecordKind(
            "backlog", backlog.toBytes(), bytes -> RecountBacklog.parse(job, 1, "id", bytes)),
        new RecordKind("requests", Request.toBytes(List.of(request)), Request::parse),
        new RecordKind("largest events", largest.toBytes(), LargestEvents::parse),
        new RecordKind("report", report.toBytes(), Report::parse),
        new RecordKind("partial", read.partials().get(0).toBytes(), Partial::parse),
        new RecordKind("trail", read.trail().toBytes(), Trail::parse),
        new RecordKind("decision", decision.toBytes(), Decision::parse),
        new RecordKind("ledger", Ledger.startingAt(window(0)).toBytes(), Ledger::parse),
        new RecordKind("plan", Plan.of(new long[] {9}, true, 2, List.of()).toBytes(), Plan::parse),
        new RecordKind(
            "heartbeat", new Heartbeat("node", true, window(1)).toBytes(), Heartbeat::parse),
        new RecordKind(
            "progress", new Progress("node", 1, Map.of(0, at)).toBytes(), Progress::parse),
        new RecordKind("rescue plan", rescue.toBytes(), RescuePlan::parse));
  }
}
