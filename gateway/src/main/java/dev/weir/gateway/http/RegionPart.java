package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.core.job.QueryMeaning;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.row.ServedBound;
import java.util.Arrays;
import java.util.List;

/** One region's answer to a question, with every group that matches, in no order. */
interface RegionPart {

  /** Equal in two regions if their parts can be added. */
  String meaning();

  RegionScope scope();

  /** The end of the latest window that it may count. */
  long latestMs();

  Staleness staleness();

  /** How many rows it has. */
  int size();

  void writeRows(WireWriter out);

  /** The answer for all regions, given what the others wrote. Silent ones are in the staleness. */
  ChunkedBody plus(List<WireReader> others, Staleness ofAll, boolean alone);

  /** Deadlines, targets, lateness, shards and the names of topics may differ. */
  static String meaningOf(Job job, Query query) {
    List<Measure> given = query.columns().stream().flatMap(it -> it.measure().stream()).toList();
    String clock =
        query
            .composition()
            .filter(any -> query.isInEventTime())
            .map(how -> QueryMeaning.clockOf(job, how))
            .orElse("");
    return List.of(
            QueryMeaning.inAnyCluster(job, query.stated().withMeasures(given)),
            ResultSchedule.of(job, query).windows(),
            clock,
            query.stated().confidence())
        .toString();
  }

  static WireWriter write(WireWriter out, GroupKeyValues group) {
    return out.list(group.asList(), (it, to) -> to.text(it));
  }

  static GroupKeyValues readGroup(WireReader in) {
    String[] values = new String[in.count()];
    Arrays.setAll(values, at -> in.text());
    return new GroupKeyValues(values);
  }

  static void write(ServedBound bound, WireWriter out) {
    out.real(bound.estimate()).real(bound.low()).real(bound.high());
  }

  static ServedBound readBound(WireReader in) {
    return new ServedBound(in.real(), in.real(), in.real());
  }
}
