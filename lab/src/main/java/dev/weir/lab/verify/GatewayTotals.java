package dev.weir.lab.verify;

import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.gateway.log.Groups;
import dev.weir.gateway.log.ResultParser;
import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Filter;
import dev.weir.gateway.store.Group;
import dev.weir.gateway.store.Result;
import dev.weir.gateway.store.RunningTotals;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Total;
import dev.weir.gateway.store.Totalling;
import dev.weir.lab.verify.audit.Bound;
import dev.weir.lab.verify.audit.TotalsSource;
import dev.weir.lab.verify.truth.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The totals that any gateway gives for a job's results and recounts. They are a function of those
 * two topics, so the gateway's own code works them out here, and none need be running. That code is
 * what is judged; the truth owes nothing to it.
 */
public final class GatewayTotals {

  private record Partition(boolean recounts, int shard) {}

  private final Job job;
  private final int shards;
  private final Groups groups = new Groups();
  private final Map<Partition, ResultParser> parsers = new HashMap<>();
  private final List<Result> results = new ArrayList<>();
  private final List<Result> recounts = new ArrayList<>();

  public GatewayTotals(Job job, int shards) {
    this.job = job;
    this.shards = shards;
  }

  /** Takes the committed records of each partition in order. */
  public void add(boolean isRecount, int shard, long offset, byte[] value) {
    if (value == null || shard >= shards) {
      return;
    }
    ResultParser parser =
        parsers.computeIfAbsent(
            new Partition(isRecount, shard), p -> new ResultParser(job, isRecount, shard, groups));
    try {
      parser.read(value, 0, value.length, offset);
    } catch (IOException junk) {
      return; // A gateway passes it over too, and the audit reports it as malformed.
    }
    // Totals do not depend on the time of a commit. With none, the store forgets nothing.
    (isRecount ? recounts : results).addAll(parser.commit(0));
  }

  /** By name, the totals of some windows before any recount and, if there are some, after all. */
  public Map<String, TotalsSource> sources(Span span) {
    Map<String, TotalsSource> sources = new LinkedHashMap<>();
    sources.put("totals", source(store(span)));
    var byWindow =
        recounts.stream()
            .filter(recount -> span.contains(recount.startMs()))
            .collect(
                Collectors.groupingBy(each -> List.of(each.startMs(), each.summary().query())));
    if (!byWindow.isEmpty()) {
      Store store = store(span);
      byWindow.values().forEach(window -> store.addRecount(window.toArray(Result[]::new)));
      sources.put("recounted totals", source(store));
    }
    return sources;
  }

  private Store store(Span span) {
    Store store = new Store(job, shards, span.fromMs(), Long.MAX_VALUE);
    store.loaded(Cursor.start(shards), 0);
    results.stream().filter(result -> span.contains(result.startMs())).forEach(store::add);
    return store;
  }

  private TotalsSource source(Store store) {
    return (query, span) -> {
      var pieces = store.span(query, span.fromMs(), span.toMs());
      return by ->
          served(query, pieces.running(Filter.ALL, by.stream().mapToInt(i -> i).toArray()));
    };
  }

  private TotalsSource.Served served(Query query, RunningTotals running) {
    List<Measure> measures = new Totalling(job, query).measures();
    Map<List<String>, Map<String, Bound>> listed = new HashMap<>();
    for (Total total : running.totals()) {
      Group key = total.group();
      listed.put(
          IntStream.range(0, key.size()).mapToObj(key::value).toList(), bounds(total, measures));
    }
    return new TotalsSource.Served(listed, bounds(running.withoutRows(new Group()), measures));
  }

  private static Map<String, Bound> bounds(Total total, List<Measure> measures) {
    Map<String, Bound> bounds = new HashMap<>();
    for (int m = 0; m < measures.size(); m++) {
      var bound = total.bounds().get(m);
      double high = Double.isInfinite(bound.high()) ? Double.NaN : bound.high();
      bounds.put(measures.get(m).name(), new Bound(bound.estimate(), bound.low(), high));
    }
    return bounds;
  }
}
