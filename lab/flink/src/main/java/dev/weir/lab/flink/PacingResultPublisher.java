package dev.weir.lab.flink;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/** Publishes the pacing query's totals. */
final class PacingResultPublisher extends TransactionalResultSink<GroupTotals> {

  private static final long serialVersionUID = 1;

  PacingResultPublisher(String bootstrap, String topic) {
    super(bootstrap, topic, 0);
  }

  @Override
  List<ObjectNode> records(TimeWindow window, Iterable<GroupTotals> groups, boolean late) {
    GroupTotals all = new GroupTotals();
    groups.forEach(all::add);
    List<ObjectNode> records = new ArrayList<>();
    for (GroupTotals totals : groups) {
      if (!totals.groupKey.equals(CampaignRegionKey.NONE)) {
        records.add(row(start("row", "pacing", window, late, all.invalid), totals));
      }
    }
    ObjectNode summary = start("window", "pacing", window, late, all.invalid);
    List<String> sums = List.of("spend", "impressions", "clicks");
    records.add(summarize(summary, records.size(), all.events, all.invalid, sums));
    return records;
  }

  private static ObjectNode row(ObjectNode json, GroupTotals totals) {
    CampaignRegionKey group = CampaignRegionKey.of(totals.groupKey);
    json.put("basis", "exact");
    json.putObject("group").put("campaign_id", group.campaign()).put("region", group.region());
    Double ctr = totals.impressions == 0 ? null : (double) totals.clicks / totals.impressions;
    ObjectNode measures = json.putObject("measures");
    for (String part : List.of("estimate", "low", "high")) {
      measures.withObjectProperty("spend").put(part, totals.spend);
      measures.withObjectProperty("impressions").put(part, totals.impressions);
      measures.withObjectProperty("clicks").put(part, totals.clicks);
      measures.withObjectProperty("ctr").put(part, ctr);
    }
    return json;
  }
}
