package dev.weir.gateway.store;

import static dev.weir.gateway.Log.PACING;
import static dev.weir.gateway.Log.START;
import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.loss.InputLoss;
import dev.weir.core.recount.StragglerNotice;
import dev.weir.gateway.Log;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ServedBound;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.PageSpace;
import dev.weir.gateway.totals.RangeContributions;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Windows 0 and 1 had exact results of 100 each, and then stragglers came. */
class ShortWindowsTest {

  private static final String BEFORE = "stragglers_before";
  private static final String INCLUDED = "stragglers_included";

  private final Log log = new Log(1);
  private ResultStore store = log.store(Long.MAX_VALUE);

  @BeforeEach
  void publish() {
    store.add(window(0, 100).commit());
    store.add(window(1, 100).commit());
  }

  @Test
  void aTotalThatEndsWithAShortWindowIsOpenUntilItsRecountHasTheStragglers() {
    store.add(window(2, 100).missingInput().with(BEFORE, 5).commit());
    assertOpen(2, 200);
    assertExact(1, 100);

    store.addRecount(window(2, 100).with(BEFORE, 5).recount());
    assertOpen(3, 300);

    store.addRecount(window(1, 105).with(INCLUDED, 5).recount());
    assertExact(2, 205);
    assertExact(3, 305);
  }

  @Test
  void stragglersThatOnlyRecountsFindAreFollowedBackToTheirWindow() {
    store.add(window(2, 0).missingInput().commit());
    store.addRecount(window(2, 100).with(BEFORE, 5).recount());
    store.addRecount(window(1, 100).with(BEFORE, 5).with(INCLUDED, 5).recount());
    assertOpen(1, 100);

    store.addRecount(window(0, 105).with(INCLUDED, 5).recount());
    assertExact(3, 305);
  }

  @Test
  void aRecountThatCameBeforeTheLastStragglersDoesNotMakeATotalExact() {
    store.addRecount(window(1, 102).with(INCLUDED, 2).recount());
    store.add(window(2, 100).missingInput().with(BEFORE, 5).commit());

    assertOpen(2, 202);
  }

  @Test
  void aTotalIsExactInTheEndThoughStragglersCameAfterTheRecount() {
    store.addRecount(window(1, 100).recount());
    store.add(window(2, 100).missingInput().with(BEFORE, 5).commit());
    ShardResult first = window(1, 105).with(INCLUDED, 5).correction();
    store.addRecount(first);
    assertExact(2, 205);

    store.add(new StragglerNotice(START + 2 * WINDOW, 7));
    assertOpen(2, 205);
    store.addRecount(window(1, 107).with(INCLUDED, 7).correction());
    store.addRecount(first);
    assertExact(2, 207);
  }

  @Test
  void savedSumsKeepACorrectionAndItMovesNoCursor() {
    store.addRecount(window(1, 100).recount());
    ResultsCursor recounted = store.snapshot().recounts();
    store.add(new StragglerNotice(START + 2 * WINDOW, 5));
    store.addRecount(window(1, 105).with(INCLUDED, 5).correction());
    assertThat(store.snapshot().recounts()).isEqualTo(recounted);

    restartFromSavedSums();
    store.add(new StragglerNotice(START + 2 * WINDOW, 5));
    assertExact(2, 205);
  }

  @Test
  void aNoticeOpensTheWindowBeforeItsBoundaryThoughTheNextIsNotPublished() {
    byte[] notice = new StragglerNotice(START + 2 * WINDOW, 5).toBytes();
    store.add(StragglerNotice.parse(notice).orElseThrow());

    assertOpen(2, 200);
    assertExact(1, 100);
    assertThat(InputLoss.parse(notice)).isEmpty();
  }

  @Test
  void aWindowThatWasReadByTheWrongSchemaHasNoLowerBoundEitherUntilItIsCorrected() {
    var notice = new StragglerNotice(START + 2 * WINDOW, 0).withLateSchema(true).owedTo("topics");
    store.add(StragglerNotice.parse(notice.toBytes()).orElseThrow());

    assertThat(spendOfFirst(2).low()).isLessThanOrEqualTo(100);
    assertThat(spendOfFirst(2).high()).isInfinite();
    assertExact(1, 100);

    store.addRecount(window(1, 10).with(INCLUDED, 1).correction());
    assertExact(2, 110);
  }

  @Test
  void theNextVersionOfTheJobCanSayThatAWindowIsShort() {
    log.change(store, 2, UnaryOperator.identity());
    store.add(window(2, 100).missingInput().with(BEFORE, 5).commit());

    assertOpen(2, 200);
  }

  @Test
  void inEventTimeALaterWindowIsShortTooUntilItHasTheStragglersOfAllItsPanes() {
    log.change(store, 2, Log::inEventTime);
    store.add(window(4, 100).commit());
    store.add(new StragglerNotice(START + 3 * WINDOW, 5));
    assertThat(openAmong(4)).as("the short pane may have had early events of it").isOne();
    store.addRecount(window(4, 105).with(INCLUDED, 5).correction());
    assertThat(openAmong(4)).isZero();

    store.add(new StragglerNotice(START + 5 * WINDOW, 2));
    assertThat(openAmong(4)).isOne();
    store.addRecount(window(4, 107).with(INCLUDED, 7).correction());
    assertThat(openAmong(4)).isZero();
  }

  @Test
  void aComposedResultsHintOpensTheWindowBeforeUntilANoticeNamesThePane() {
    log.change(store, 2, Log::inEventTime);
    store.add(window(3, 100).commit());
    store.add(window(4, 100).missingInput().with(BEFORE, 1).commit());
    assertThat(openAmong(3)).isOne();

    store.add(new StragglerNotice(START + 5 * WINDOW + WINDOW / 2, 5));
    assertThat(openAmong(3)).isZero();
  }

  private int openAmong(int nth) {
    long fromMs = START + nth * WINDOW;
    return store.totals().counts(store.job().query(PACING.name()), fromMs, fromMs + WINDOW).open();
  }

  @Test
  void savedSumsRememberIt() {
    store.add(window(2, 100).missingInput().with(BEFORE, 5).commit());
    store.addRecount(window(2, 100).with(BEFORE, 5).recount());
    restartFromSavedSums();

    assertOpen(3, 300);
  }

  private void restartFromSavedSums() {
    DaySumsSnapshot taken = store.snapshot();
    List<ShardQuarterHourSums> reread =
        taken.sums().stream()
            .map(ShardQuarterHourSums::toBytes)
            .map(
                b ->
                    ShardQuarterHourSums.parse(b, store.versions()::rulesOfSaved, PageSpace.HEAP)
                        .orElseThrow())
            .toList();
    store = log.store(Long.MAX_VALUE);
    store.restore(new DaySumsSnapshot(taken.results(), taken.recounts(), reread));
  }

  private Log.Draft window(int nth, long spend) {
    return log.window(nth, 0).row("c", "east", spend);
  }

  private ServedBound spendOfFirst(int windows) {
    RangeContributions span = store.totals().span(PACING, START, START + windows * WINDOW);
    return span.totals(GroupFilter.ALL, 0, 1).get(0).bounds().get(0);
  }

  private void assertExact(int windows, double spend) {
    assertThat(spendOfFirst(windows)).isEqualTo(new ServedBound(spend, spend, spend));
    assertThat(store.totals().counts(PACING, START, START + windows * WINDOW).open()).isZero();
  }

  private void assertOpen(int windows, double low) {
    assertThat(spendOfFirst(windows).low()).isEqualTo(low);
    assertThat(spendOfFirst(windows).high()).isInfinite();
    WindowCountsByCertainty counts = store.totals().counts(PACING, START, START + windows * WINDOW);
    assertThat(counts.open()).isEqualTo(1);
    assertThat(counts.all()).isEqualTo(windows);
  }
}
