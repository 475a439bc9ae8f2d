package dev.weir.tools.verify;

import dev.weir.core.job.GroupMap;
import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.gateway.http.TotalsOfAllGroups;
import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.TotalsAccumulator;
import dev.weir.gateway.totals.TotalsRules;
import dev.weir.tools.verify.audit.PublishedBound;
import dev.weir.tools.verify.audit.TotalsSource;
import dev.weir.tools.verify.truth.WindowRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The totals that any gateway gives for a job's results and recounts. They are a function of those
 * two topics, so the gateway's own code works them out here, and none need be running. That code is
 * what is judged; the truth owes nothing to it.
 */
public final class InProcessGatewayTotals {

  private record Partition(boolean recounts, int shard) {}

  private final Job job;
  private final int shards;
  private final Map<Partition, ShardResultParser> parsers = new HashMap<>();
  private final List<ShardResult> results = new ArrayList<>();
  private final List<ShardResult> recounts = new ArrayList<>();

  public InProcessGatewayTotals(Job job, int shards) {
    this.job = job;
    this.shards = shards;
  }

  /** Takes a record that has no headers. */
  public void add(boolean isRecount, int shard, long offset, byte[] value) {
    add(isRecount, new ConsumerRecord<>("", shard, offset, null, value));
  }

  /** Takes the committed records of each partition in order. */
  public void add(boolean isRecount, ConsumerRecord<byte[], byte[]> record) {
    int shard = record.partition();
    if (shard >= shards) {
      return;
    }
    ShardResultParser parser =
        parsers.computeIfAbsent(
            new Partition(isRecount, shard), p -> new ShardResultParser(job, isRecount, shard));
    try {
      parser.read(record);
    } catch (IOException junk) {
      return; // A gateway passes it over too, and the audit reports it as malformed.
    }
    // Totals do not depend on the time of a commit. With none, the store forgets nothing.
    (isRecount ? recounts : results).addAll(parser.commit(0));
  }

  /** By name, the totals of some windows before any recount and, if there are some, after all. */
  public Map<String, TotalsSource> sources(WindowRange span) {
    Map<String, TotalsSource> sources = new LinkedHashMap<>();
    sources.put("totals", source(store(span)));
    var byWindow =
        recounts.stream()
            .filter(recount -> span.contains(recount.positionMs()))
            .collect(Collectors.groupingBy(each -> List.of(each.positionMs(), each.query())));
    if (!byWindow.isEmpty()) {
      ResultStore store = store(span);
      byWindow.values().forEach(window -> store.addRecount(window.toArray(ShardResult[]::new)));
      sources.put("recounted totals", source(store));
    }
    return sources;
  }

  private ResultStore store(WindowRange span) {
    ResultStore store = new ResultStore(job, shards, span.fromMs(), Long.MAX_VALUE);
    store.loaded(ResultsCursor.start(shards), 0);
    results.stream().filter(result -> span.contains(result.positionMs())).forEach(store::add);
    return store;
  }

  private TotalsSource source(ResultStore store) {
    return (query, span) -> {
      var pieces = store.totals().span(query, span.fromMs(), span.toMs());
      var api = new TotalsOfAllGroups(store, job, query, span.fromMs(), span.toMs());
      return by -> {
        int[] positions = by.stream().mapToInt(i -> i).toArray();
        TotalsAccumulator running = pieces.running(GroupFilter.ALL, positions);
        // A breakdown's totals draw on another query's rows too.
        return served(
            query,
            job.isBreakdown(query) ? api.by(positions) : running.totals(),
            running.withoutRows(new GroupKeyValues()));
      };
    };
  }

  private TotalsSource.Served served(Query query, List<GroupTotal> totals, GroupTotal withoutRows) {
    List<Measure> measures = new TotalsRules(job, query).measures();
    Map<List<String>, Map<String, PublishedBound>> listed = new GroupMap<>();
    for (GroupTotal total : totals) {
      GroupKeyValues key = total.group();
      listed.put(
          IntStream.range(0, key.size()).mapToObj(key::value).toList(), bounds(total, measures));
    }
    return new TotalsSource.Served(listed, bounds(withoutRows, measures));
  }

  private static Map<String, PublishedBound> bounds(GroupTotal total, List<Measure> measures) {
    Map<String, PublishedBound> bounds = new HashMap<>();
    for (int m = 0; m < measures.size(); m++) {
      var bound = total.bounds().get(m);
      double high = Double.isInfinite(bound.high()) ? Double.NaN : bound.high();
      bounds.put(measures.get(m).name(), new PublishedBound(bound.estimate(), bound.low(), high));
    }
    return bounds;
  }
}
