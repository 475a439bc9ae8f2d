package dev.weir.lab.flink;

import java.time.Duration;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.Table;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;

/** The ways of getting from events to each group's totals for a window. */
enum JobVariant {

  /** What a competent user writes first, and the job that Weir's ratios are against. */
  STANDARD {
    @Override
    DataStream<GroupTotals> sum(DataStream<FlinkAdEvent> events) {
      return events
          .keyBy(event -> event.groupKey)
          .window(windows())
          .aggregate(new GroupTotals.Sum());
    }
  },

  /** The quickest parser, and sums taken before the shuffle. */
  FASTEST {
    @Override
    EventDeserializer schema() {
      return new WeirDecoderDeserializer();
    }

    @Override
    DataStream<GroupTotals> sum(DataStream<FlinkAdEvent> events) {
      return events
          .transform("pre-aggregate", Types.POJO(GroupTotals.class), new PreAggregation())
          .keyBy(totals -> totals.groupKey)
          .window(windows())
          .reduce(GroupTotals::add);
    }
  },

  /**
   * A window table function with two-phase aggregation. It shares the standard job's parser, as
   * Flink's JSON format coerces ill-typed values and can only drop, not count, a broken event.
   */
  SQL {
    @Override
    DataStream<GroupTotals> sum(DataStream<FlinkAdEvent> events) {
      var tables = StreamTableEnvironment.create(events.getExecutionEnvironment());
      tables.getConfig().set("table.optimizer.agg-phase-strategy", "TWO_PHASE");
      tables.getConfig().set("table.local-time-zone", "UTC");
      tables.createTemporaryView(
          "events",
          events,
          Schema.newBuilder()
              .columnByMetadata("rowtime", "TIMESTAMP_LTZ(3)")
              .watermark("rowtime", "SOURCE_WATERMARK()")
              .build());
      Table sums =
          tables.sqlQuery(
              """
              SELECT window_time, groupKey,
                     SUM(CAST(costMicros AS BIGINT)) AS spend,
                     COUNT(*) FILTER (WHERE kind = %d) AS impressions,
                     COUNT(*) FILTER (WHERE kind = %d) AS clicks,
                     COUNT(*) FILTER (WHERE kind <> %d) AS events,
                     COUNT(*) FILTER (WHERE invalid) AS invalid
              FROM TUMBLE(TABLE events, DESCRIPTOR(rowtime), INTERVAL '10' SECOND)
              GROUP BY window_start, window_end, window_time, groupKey
              """
                  .formatted(FlinkAdEvent.IMPRESSION, FlinkAdEvent.CLICK, FlinkAdEvent.TICK));
      return tables.toDataStream(sums).map(JobVariant::totals);
    }
  };

  EventDeserializer schema() {
    return new JacksonDeserializer();
  }

  abstract DataStream<GroupTotals> sum(DataStream<FlinkAdEvent> events);

  static TumblingEventTimeWindows windows() {
    return TumblingEventTimeWindows.of(Duration.ofMillis(FlinkBaseline.WINDOW_MS));
  }

  private static GroupTotals totals(Row row) {
    GroupTotals totals = new GroupTotals();
    totals.groupKey = row.getFieldAs("groupKey");
    totals.spend = row.getFieldAs("spend");
    totals.impressions = row.getFieldAs("impressions");
    totals.clicks = row.getFieldAs("clicks");
    totals.events = row.getFieldAs("events");
    totals.invalid = row.getFieldAs("invalid");
    return totals;
  }
}
