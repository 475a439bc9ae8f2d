package dev.weir.gateway.store;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.gateway.log.ShardResultParser;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ResultTopic;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.kafka.JsonRecords;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Totals of a sum whose field has no {@code min}, and of its average. */
class SignedTotalsTest {

  private static final String SIGNED =
      """
          topic: sales
          fields: {shop: {type: text}, price: {type: decimal, scale: 2}}
          queries:
            q:
              sql: >
                SELECT shop, SUM(price) AS net, COUNT(price) AS sales, AVG(price) AS mean
                FROM sales GROUP BY TUMBLE(INTERVAL '10' SECOND), shop
          """;
  private static final String UNSIGNED = SIGNED.replace("scale: 2", "scale: 2, min: 0");

  private Job job;
  private int version;
  private ResultStore store;
  private int windows;

  SignedTotalsTest() {
    begin(SIGNED);
  }

  private void begin(String text) {
    job = JobFile.parse(text);
    version = 1;
    store = new ResultStore(job, 1, START, Long.MAX_VALUE);
    store.loaded(ResultsCursor.start(1), 0);
  }

  private void change(String text) {
    job = JobFile.parse(text);
    store.addJobVersion(++version, job, START + windows * WINDOW);
  }

  @Test
  void aTotalKeepsItsPastWhenRefundsAreAllowed() throws IOException {
    begin(UNSIGNED);
    publish(exact(100), exact(0));
    change(SIGNED);
    publish(exact(-101), exact(0));
    assertThat(total().bounds().get(0)).isEqualTo(new ServedBound(-1, -1, -1));
    assertThat(bill().gaps()).isEmpty();
  }

  @Test
  void andWhenTheyAreNoLongerAllowed() throws IOException {
    publish(exact(-100), exact(0));
    change(UNSIGNED);
    publish(exact(30), exact(0));
    assertThat(total().bounds().get(0)).isEqualTo(new ServedBound(-70, -70, -70));
    assertThat(total().bounds().get(2)).isEqualTo(new ServedBound(-17.5, -17.5, -17.5));
    assertThat(bill().gaps()).isEmpty();
    publish(bound(71, 60, 80), exact(0));
    assertThat(total().bounds().get(0)).isEqualTo(new ServedBound(1, -10, 12));
  }

  @Test
  void anEarlierWindowMayHideRefunds() throws IOException {
    publish(bound(5, 4, 6), bound(0, -50, 1));
    change(UNSIGNED);
    publish(exact(30), exact(0));
    assertThat(total().bounds().get(0)).isEqualTo(new ServedBound(35, -16, 86));
  }

  @Test
  void aTotalKeepsItsPastWhenItIsNoLongerMultiplied() throws IOException {
    String whole = UNSIGNED.replace("decimal, scale: 2", "integer");
    begin(whole.replace("SUM(price)", "SUM(price) * 0.01"));
    publish(exact(1.23), exact(0));
    change(whole);
    publish(exact(7), exact(0));
    assertThat(total().bounds().get(0)).isEqualTo(new ServedBound(130, 130, 130));
    assertThat(bill().gaps()).isEmpty();
  }

  private ExactSums bill() {
    var query = job.queries().get(0);
    var range = new ExactSums.Stretch(START, START + windows * WINDOW);
    return new ExactSums(store, query, List.of(query.measures().get(0).numerator()), range);
  }

  @Test
  void exactWindowsAddUpExactlyBelowZero() throws IOException {
    publish(exact(0.1), exact(0));
    publish(exact(-12.3), exact(0));

    assertThat(total().bounds())
        .containsExactly(
            new ServedBound(-12.2, -12.2, -12.2),
            new ServedBound(4, 4, 4),
            new ServedBound(-3.05, -3.05, -3.05));
    assertThat(total().pace()).containsOnlyKeys("sales");
  }

  @Test
  void armsAndUnlistedGroupsWidenBothSides() throws IOException {
    publish(bound(-10, -12, -9), exact(0));
    publish(bound(4, 3, 7), bound(0, -15, 1));

    assertThat(total().bounds().get(0)).isEqualTo(new ServedBound(-6, -26, 14));
    assertThat(total().bounds().get(2)).isEqualTo(new ServedBound(-1.5, -6.5, 3.5));
  }

  @Test
  void aLearnedAllowanceTakesThePlaceOfTheWorstCase() throws IOException {
    publish(bound(-10, -11, -9), Map.of("low", -1e20, "high", 1e20, "likely", 3));

    assertThat(total().bounds().get(0)).isEqualTo(new ServedBound(-10, -14, -6));
  }

  @Test
  void aMissingWindowOpensBothSides() throws IOException {
    publish(exact(5), exact(0));
    windows++;
    publish(exact(5), exact(0));

    ServedBound net = total().bounds().get(0);
    assertThat(net.estimate()).isEqualTo(10);
    assertThat(net.low()).isEqualTo(-Double.MAX_VALUE);
    assertThat(net.high()).isInfinite();
  }

  @Test
  void largeTermsThatCancelAreNotCalledExact() throws IOException {
    publish(exact(8e13), exact(0));
    publish(exact(-8e13), exact(0));

    assertThat(total().bounds().get(0).isExact()).isFalse();
  }

  private GroupTotal total() {
    long toMs = START + windows * WINDOW;
    return store
        .totals()
        .sum(job.queries().get(0), START, toMs, GroupFilter.ALL, new int[0], false)
        .totals()
        .get(0);
  }

  private void publish(Map<String, Object> net, Map<String, Object> unlisted) throws IOException {
    ShardResultParser parser =
        new ShardResultParser(job, version, ResultTopic.RESULTS, 0, DiskCache.NONE);
    var measures = Map.of("net", net, "sales", exact(2));
    write(parser, Map.of("kind", "row", "group", Map.of("shop", "a"), "measures", measures));
    var rest = Map.of("net", unlisted, "sales", exact(0));
    write(parser, Map.of("kind", "window", "rows", 1, "events_missing", 0, "unlisted", rest));
    parser.commit(START + ++windows * WINDOW).forEach(store::add);
  }

  private void write(ShardResultParser parser, Map<String, Object> members) throws IOException {
    long startMs = START + windows * WINDOW;
    Map<String, Object> record = new HashMap<>(members);
    record.putAll(Map.of("query", "q", "shard", 0, "reasons", List.of()));
    record.putAll(Map.of("window_start", startMs, "window_end", startMs + WINDOW));
    byte[] json = JsonRecords.write(record);
    parser.read(json, 0, json.length, 2L * windows + (members.containsKey("rows") ? 1 : 0));
  }
}
