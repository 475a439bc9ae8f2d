package dev.weir.lab.differential;

import dev.weir.core.job.Job;
import dev.weir.lab.differential.InProcessCluster.Reading;
import dev.weir.tools.verify.InProcessGatewayTotals;
import dev.weir.tools.verify.audit.Audit;
import dev.weir.tools.verify.audit.AuditReport;
import dev.weir.tools.verify.audit.ParsedResultRecord;
import dev.weir.tools.verify.audit.ResultWithCommitTime;
import dev.weir.tools.verify.audit.StrictResultParser;
import dev.weir.tools.verify.truth.InputCensus;
import dev.weir.tools.verify.truth.PartitionCensusBuilder;
import dev.weir.tools.verify.truth.WindowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Two minutes of random sales, which stand in for an input topic. Three seconds have none. */
final class SaleLog {

  /** Both are multiples of every pane. */
  static final WindowRange SPAN = new WindowRange(1_800_000_000_000L, 1_800_000_120_000L);

  private static final WindowRange SILENCE =
      new WindowRange(SPAN.fromMs() + 70_000, SPAN.fromMs() + 73_000);

  final List<RandomSale> sales = new ArrayList<>();

  SaleLog(Random random, int eventsPerSecond) {
    random
        .longs(eventsPerSecond * (SPAN.toMs() - SPAN.fromMs()) / 1000, SPAN.fromMs(), SPAN.toMs())
        .filter(timeMs -> !SILENCE.contains(timeMs))
        .sorted()
        .forEach(timeMs -> sales.add(RandomSale.random(random, timeMs)));
  }

  /** Every record that a job publishes. */
  List<byte[]> resultsOf(Job job, Random random, Supplier<Reading> readings) {
    InProcessCluster cluster = new InProcessCluster(job, SPAN.fromMs(), random);
    List<byte[]> records = new ArrayList<>();
    int next = 0;
    for (long paneMs : SPAN.windows(job.windowLengthMs())) {
      List<List<RandomSale>> partitions =
          IntStream.range(0, InProcessCluster.PARTITIONS)
              .<List<RandomSale>>mapToObj(p -> new ArrayList<>())
              .toList();
      for (;
          next < sales.size() && sales.get(next).arrivedMs() < paneMs + job.windowLengthMs();
          next++) {
        partitions.get(next % partitions.size()).add(sales.get(next));
      }
      records.addAll(cluster.run(paneMs, partitions, readings.get()));
    }
    return records;
  }

  /**
   * What {@code weir verify} says of some results, and of a gateway's totals, if all were on time.
   */
  AuditReport verify(Job job, List<byte[]> records) {
    PartitionCensusBuilder partition = new PartitionCensusBuilder(job, 0, SPAN, 0, List.of());
    for (int offset = 0; offset < sales.size(); offset++) {
      RandomSale sale = sales.get(offset);
      partition.accept(offset, sale.arrivedMs(), sale.key(), sale.value());
    }
    InputCensus census = partition.finish(sales.size());
    Audit audit = new Audit(job, OptionalInt.of(job.shards()), Audit.Scope.EVERYTHING);
    InProcessGatewayTotals totals = new InProcessGatewayTotals(job, job.shards());
    audit.judgeTotals(totals::sources);
    StrictResultParser parser = new StrictResultParser(job);
    for (int offset = 0; offset < records.size(); offset++) {
      ParsedResultRecord record = parser.parse(records.get(offset));
      audit.add(new ResultWithCommitTime(record, 0, SPAN.fromMs(), SPAN.fromMs()));
      if (record instanceof ParsedResultRecord.WellFormed result) {
        totals.add(false, result.heading().shard(), offset, records.get(offset));
      }
    }
    return audit.report(census, SPAN);
  }
}
