package dev.weir.lab.flink;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/** Publishes the pacing query's totals. */
final class PacingResultPublisher extends TransactionalResultSink<Tuple2<Integer, GroupTotals>> {

  private static final long serialVersionUID = 1;

  PacingResultPublisher(String bootstrap, String topic) {
    super(bootstrap, topic, 0);
  }

  @Override
  void sendAll(TimeWindow window, Iterable<Tuple2<Integer, GroupTotals>> groups, boolean late) {
    GroupTotals all = new GroupTotals();
    groups.forEach(each -> all.add(each.f1));
    String common =
        start("row", "pacing", window, late, all.invalid).put("basis", "exact").toString();
    StringBuilder json = new StringBuilder(common);
    int rows = 0;
    for (var each : groups) {
      if (!each.f1.groupKey.equals(CampaignRegionKey.NONE)) {
        json.setLength(common.length() - 1);
        send(finishRow(json, each.f1));
        rows++;
      }
    }
    ObjectNode summary = start("window", "pacing", window, late, all.invalid);
    List<String> sums = List.of("spend", "impressions", "clicks");
    send(summarize(summary, rows, all.events, all.invalid, sums).toString());
  }

  private static String finishRow(StringBuilder json, GroupTotals totals) {
    CampaignRegionKey group = CampaignRegionKey.of(totals.groupKey);
    JsonStringEncoder escapes = JsonStringEncoder.getInstance();
    escapes.quoteAsString(group.campaign(), json.append(",\"group\":{\"campaign_id\":\""));
    escapes.quoteAsString(group.region(), json.append("\",\"region\":\""));
    Double ctr = totals.impressions == 0 ? null : (double) totals.clicks / totals.impressions;
    exact(json.append("\"},\"measures\":{\"spend\""), totals.spend);
    exact(json.append(",\"impressions\""), totals.impressions);
    exact(json.append(",\"clicks\""), totals.clicks);
    exact(json.append(",\"ctr\""), ctr);
    return json.append("}}").toString();
  }

  private static void exact(StringBuilder json, Number value) {
    String digits = String.valueOf(value);
    json.append(":{\"estimate\":").append(digits).append(",\"low\":").append(digits);
    json.append(",\"high\":").append(digits).append('}');
  }
}
