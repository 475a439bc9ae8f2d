package dev.weir.core.wire;

import static dev.weir.core.Toy.window;

import dev.weir.core.Toy;
import dev.weir.core.compose.ComposerLedger;
import dev.weir.core.compose.CountingJob;
import dev.weir.core.compose.PaneMessage;
import dev.weir.core.compose.PaneResult;
import dev.weir.core.compose.RoomHistory;
import dev.weir.core.control.LatestSamplePlans;
import dev.weir.core.control.PlanSummary;
import dev.weir.core.control.SamplePlan;
import dev.weir.core.estimate.Bound;
import dev.weir.core.failover.Heartbeat;
import dev.weir.core.failover.LedgerClaimRecord;
import dev.weir.core.help.HelpOrders;
import dev.weir.core.help.ReaderStatus;
import dev.weir.core.job.Job;
import dev.weir.core.job.Stratum;
import dev.weir.core.job.WindowSpec;
import dev.weir.core.merge.LargestEventsReport;
import dev.weir.core.merge.MergeDecision;
import dev.weir.core.merge.PartitionWindowOffsets;
import dev.weir.core.merge.PastStratumRates;
import dev.weir.core.merge.PriorWindowEvidence;
import dev.weir.core.merge.PublicationLedger;
import dev.weir.core.merge.Result;
import dev.weir.core.read.Checkpoint;
import dev.weir.core.recount.PartitionRecountOutcome;
import dev.weir.core.recount.RecountBacklog;
import dev.weir.core.recount.RecountRequest;
import dev.weir.core.recount.UnrecountableReason;
import dev.weir.core.sample.BatchScanner;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.sample.SamplingRecord;
import dev.weir.core.slice.Gap;
import dev.weir.core.slice.HelpTask;
import dev.weir.core.slice.ShardGaps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** One kind of record on a job's own topics, with an example as this build writes it. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RecordKind(String name, byte[] sample, Function<byte[], Optional<?>> parser) {

  static List<RecordKind> all() {
    BatchScanner scanner = new BatchScanner(Toy.scanning(Toy.COMPILED));
    scanner.begin(window(0), 1, new LatestSamplePlans(Toy.COMPILED, 1));
    scanner.read(0, Toy.block(0, 9, window(0)), true);
    scanner.readInRange(0, Toy.block(12, 15, window(0)), false);
    scanner.endRange(0, 9, 3, 8);
    OffsetSpan span = new OffsetSpan(0, 0, 20, true, true, false);
    BatchScanner.Output read = scanner.finish(new Partial.Header(1, 1, window(0), List.of(span)));
    var rate = new PastStratumRates.Rate(new Stratum(new byte[2]), 0, List.of(1f, 2f));
    MergeDecision decision =
        new MergeDecision(
            window(0),
            0,
            MergeDecision.METHOD,
            "topic",
            List.of(new MergeDecision.Used(0, false, PartitionWindowOffsets.UNKNOWN, false)),
            List.of(1L),
            10,
            PriorWindowEvidence.none(Toy.COMPILED),
            new PastStratumRates(List.of(rate)),
            List.of(false));
    Checkpoint at = Checkpoint.startOf(window(0));
    HelpTask task = new HelpTask(at.gapTo(0, Gap.END), 0, true, 9);
    HelpOrders rescue =
        new HelpOrders(window(1), true, List.of(new HelpOrders.Order("node", task)));
    Job job = Toy.COMPILED.job();
    RecountBacklog backlog = new RecountBacklog(w -> job, 1, window(0), "id");
    backlog.saw(window(1), 0, RecountBacklog.Need.OPEN, 5);
    RecountRequest request =
        new RecountRequest(1, window(1), Map.of(0, PartitionWindowOffsets.UNKNOWN));
    PartitionRecountOutcome report =
        new PartitionRecountOutcome(1, 0, 2, Optional.of(UnrecountableReason.INPUT_LOST));
    var largest =
        new LargestEventsReport(List.of(new LargestEventsReport.OfGroup(1, 2, 30, 400, 50)));
    CountingJob counting = new CountingJob(WindowSpec.tumble(2000));
    Result pane = counting.result(window(0), 0, List.of("a"), new Bound(2, 1, 3));
    byte[] fragment = PaneMessage.of(window(0), pane).toRecords().get(0);
    return List.of(
        new RecordKind(
            "pane",
            PaneResult.of(pane).toBytes(),
            bytes -> PaneResult.parse(counting.compiled, bytes)),
        new RecordKind(
            "pane message",
            new MessageFragments().join(fragment, 0).orElseThrow(),
            PaneMessage::parse),
        new RecordKind(
            "composer ledger",
            new ComposerLedger(
                    window(1),
                    RoomHistory.always(1).then(window(0), 2),
                    List.of(new ComposerLedger.Note("q", window(1), true, false, true, false, 7)))
                .toBytes(),
            ComposerLedger::parse),
        new RecordKind(
            "backlog", backlog.toBytes(), bytes -> RecountBacklog.parse(w -> job, 1, "id", bytes)),
        new RecordKind("requests", RecountRequest.toBytes(List.of(request)), RecountRequest::parse),
        new RecordKind("largest events", largest.toBytes(), LargestEventsReport::parse),
        new RecordKind("report", report.toBytes(), PartitionRecountOutcome::parse),
        new RecordKind("partial", read.partials().get(0).toBytes(), Partial::parse),
        new RecordKind("trail", read.samplingRecord().toBytes(), SamplingRecord::parse),
        new RecordKind("decision", decision.toBytes(), MergeDecision::parse),
        new RecordKind(
            "ledger", PublicationLedger.startingAt(window(0)).toBytes(), PublicationLedger::parse),
        new RecordKind(
            "plan", SamplePlan.of(new long[] {9}, true, 2, List.of()).toBytes(), SamplePlan::parse),
        new RecordKind(
            "plan summary",
            new PlanSummary(0, window(1), 100, -3, List.of(9L)).toBytes(),
            PlanSummary::parse),
        new RecordKind("claim", new LedgerClaimRecord("node").toBytes(), LedgerClaimRecord::parse),
        new RecordKind(
            "heartbeat", new Heartbeat("node", true, window(1)).toBytes(), Heartbeat::parse),
        new RecordKind(
            "progress", new ReaderStatus("node", 1, Map.of(0, at)).toBytes(), ReaderStatus::parse),
        new RecordKind(
            "gaps", new ShardGaps(0, window(1), List.of(task.gap())).toBytes(), ShardGaps::parse),
        new RecordKind("rescue plan", rescue.toBytes(), HelpOrders::parse));
  }
}
