package dev.weir.gateway.store;

import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static dev.weir.gateway.Log.bound;
import static dev.weir.gateway.Log.exact;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Measure;
import dev.weir.core.job.Query;
import dev.weir.gateway.Log;
import dev.weir.gateway.MemoryRollupLog;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bill takes MIN and MAX from rollups, with neither the input nor single windows. */
class BilledExtremesTest {

  private static final int QUARTER = 90;
  private static final int ODD = QUARTER + 7;

  private final Log log = new Log(1);
  private final MemoryRollupLog rollups = new MemoryRollupLog();
  private final ResultStore writer = rollups.attach(log.store(Long.MAX_VALUE));

  @BeforeEach
  void selectOnlyExtremesOfAFieldThatMayBeNegative() {
    log.change(
        writer,
        QUARTER,
        file ->
            file.replace("fields:", "fields:\n  gain: {type: integer, optional: true}")
                .replaceFirst(
                    "(?s)SUM\\(.*?AS ctr", "MIN(gain) AS least, MAX(gain) / 10.0 AS most"));
  }

  @Test
  void theyAreThoseOfAllWindowsAndNullOnlyIfEachWas() {
    publish(draft(ODD, exact(-900), exact(-0.1)));

    ExactSums sums = bill();

    assertThat(sums.gaps()).isEmpty();
    assertThat(rowsOf(sums)).isEqualTo(Map.of("c1", "[-900.0, -1.0]", "none", "[NaN, NaN]"));
  }

  @Test
  void aWindowWhoseExtremeWasSampledIsAGapUntilItIsRecounted() {
    publish(draft(ODD, bound(-500, -1000, -500), exact(-0.1)));
    assertThat(sumsIn(writer).gaps())
        .containsExactly(new ExactSums.Stretch(timeOf(ODD), timeOf(ODD + 1)));

    writer.addRecount(draft(ODD, exact(-700), exact(0)).recount());
    rollups.save(writer);

    assertThat(rowsOf(bill())).containsEntry("c1", "[-700.0, 0.0]");
  }

  @Test
  void aWindowThatMayLackAGroupIsAGapThoughItsRowsAreExact() {
    publish(
        draft(ODD, exact(-900), exact(-0.1))
            .with("unlisted", Map.of())
            .with("reasons", List.of("accuracy")));

    assertThat(sumsIn(writer).gaps())
        .containsExactly(new ExactSums.Stretch(timeOf(ODD), timeOf(ODD + 1)));
  }

  @Test
  void anOlderRollupThatCallsSuchAWindowExactIsNotBilled() {
    // Its ceilings of zero make this gateway save the window as an older one did.
    publish(draft(ODD, exact(-900), exact(-0.1)).with("reasons", List.of("accuracy")));
    ExactSums sums = bill();
    while (OldData.readFor(sums::addMore)) {}

    assertThat(sums.gaps()).isEmpty();
    assertThat(sums.forEachGroup((group, units, sketches) -> {})).isFalse();
  }

  @Test
  void oneThatIsTooLargeToHoldExactlyIsNotBilled() {
    publish(draft(ODD, exact(-(1L << 60)), exact(-0.1)));
    ExactSums sums = bill();
    while (OldData.readFor(sums::addMore)) {}

    assertThat(sums.forEachGroup((group, units, sketches) -> {})).isFalse();
  }

  private Log.Draft draft(int nth, Object least, Object most) {
    Map<String, Object> nothing = new HashMap<>(Map.of("least", exact(null), "most", exact(null)));
    return log.window(nth, 0)
        .row(Map.of("campaign_id", "c1", "region", "east"), Map.of("least", least, "most", most))
        .row(Map.of("campaign_id", "none", "region", "east"), nothing);
  }

  private void publish(Log.Draft odd) {
    for (int nth = QUARTER; nth < 4 * QUARTER; nth++) {
      Log.Draft usual =
          nth % 2 == 0 ? draft(nth, exact(-nth), exact(-5)) : draft(nth, exact(null), exact(null));
      writer.add((nth == ODD ? odd : usual).commit());
    }
    rollups.save(writer);
  }

  /** From a store that has only what was saved. */
  private ExactSums bill() {
    ResultStore store = log.store(Long.MAX_VALUE);
    store.addJobVersion(2, writer.job(), timeOf(QUARTER));
    return sumsIn(rollups.attach(store));
  }

  private static ExactSums sumsIn(ResultStore store) {
    Query query = store.versions().job(2).orElseThrow().queries().get(0);
    var aggregates = query.measures().stream().flatMap(Measure::aggregates).toList();
    var range = new ExactSums.Stretch(timeOf(QUARTER), timeOf(3 * QUARTER));
    return OldData.readFor(() -> new ExactSums(store, query, aggregates, range));
  }

  private static Map<String, String> rowsOf(ExactSums sums) {
    while (OldData.readFor(sums::addMore)) {}
    Map<String, String> rows = new TreeMap<>();
    assertThat(
            sums.forEachGroup(
                (group, units, sketches) -> rows.put(group.value(0), Arrays.toString(units))))
        .isTrue();
    return rows;
  }

  private static long timeOf(int nth) {
    return START + nth * WINDOW;
  }
}
