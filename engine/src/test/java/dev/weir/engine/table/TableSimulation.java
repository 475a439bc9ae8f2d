package dev.weir.engine.table;

import dev.weir.query.JobFile;
import dev.weir.query.table.FollowedCellFormula;
import dev.weir.query.table.FollowedRowProbe;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowChange;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import dev.weir.query.table.TableStep;
import dev.weir.query.table.TableStep.SourceReach;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** The real copying of a table, with a topic, a history and a clock that are in memory. */
final class TableSimulation {

  static final long PANE_MS = 1000;
  static final String UNKNOWN = "unknown";
  static final String NO_ROW = "no row";

  private static final SettlingSchedule SCHEDULE = new SettlingSchedule(List.of(PANE_MS));
  private static final long TICK_MS = 125;
  private static final int STEPS_IN_TICK = 3;
  private static final String JOB =
      """
      topic: ads
      fields: {campaign: {type: text}}
      tables: {t: {topic: t, columns: {id: {type: text, optional: true}, owner: {type: text}%s}}}
      queries:
        q:
          sql: >
            SELECT owner, COUNT(*) AS n FROM ads JOIN t ON campaign = t.id
            GROUP BY TUMBLE(INTERVAL '1' SECOND), owner
      """;
  private static final FollowedTable NARROW = tableWith("");
  private static final FollowedTable WIDE = tableWith(", tier: {type: text, optional: true}");

  final MemoryTableTopic topic = new MemoryTableTopic();
  private final StepComposer.Sizes sizes;
  private final List<byte[]> steps = new ArrayList<>();
  FollowedTable table = NARROW;
  TableHistory history = new TableHistory(table, 0, false);
  long nowMs = 1_000_000_000_000L;

  /** How far the clock that stamps its writes is ahead. */
  long skewMs;

  long roomBytes = Long.MAX_VALUE;
  long mostBytes;
  boolean inherits = true;
  private boolean hadHistory;

  /** It is given each pane once, as soon as that is settled. */
  LongConsumer onPane = paneMs -> {};

  private long nextPaneMs = nowMs;
  TableHistory forerunner;
  private List<byte[]> forerunnersSteps = List.of();
  private FollowedTable forerunnersTable;
  private long firstPaneMs = Long.MAX_VALUE;
  Supplier<List<RowChange>> repairs = List::of;
  private StepComposer composer;
  private AppendTimes appendTimes = new AppendTimes();

  TableSimulation(StepComposer.Sizes sizes) {
    this.sizes = sizes;
  }

  private static FollowedTable tableWith(String moreColumns) {
    return FollowedTable.of(JobFile.parse(JOB.formatted(moreColumns))).get(0);
  }

  void put(String key, String id, String owner) {
    topic.write(key, "{'id':'%s','owner':'%s'}".formatted(id, owner), nowMs + skewMs);
  }

  void delete(String key) {
    topic.write(key, null, nowMs + skewMs);
  }

  /** The next node has only the history's latest chapter to go by. */
  void stop(long outageMs) {
    appendTimes = new AppendTimes();
    composer = null;
    int start = (int) history.chapter().offset();
    history = new TableHistory(table, start, false);
    replay(start, history);
    nowMs += outageMs;
  }

  /** As when a gateway restarts that kept the history only in its memory. */
  void loseHistory() {
    hadHistory = true;
    history = new TableHistory(table, 0, false);
    steps.clear();
    composer = null;
    nextPaneMs = Long.MAX_VALUE;
  }

  /** Adds or removes a column, which begins a new history. It waits for the first copy. */
  void changeColumns() {
    changeColumnsFrom(Long.MAX_VALUE, () -> {});
  }

  /** The same from a pane that may have passed. Something else happens at each tick of the copy. */
  void changeColumnsFrom(long paneMs, Runnable meanwhile) {
    firstPaneMs = paneMs;
    changeTo(otherTable());
    while (!history.chapter().isWhole()) {
      nextPaneMs = paneMs < Long.MAX_VALUE ? paneMs : nowMs - nowMs % PANE_MS + PANE_MS;
      meanwhile.run();
      run(TICK_MS);
    }
  }

  /** Goes on with a table that may inherit from the present one, as in {@link #changeColumns}. */
  void changeTo(FollowedTable next) {
    forerunner = history.chapter().isWhole() ? history : null;
    forerunnersSteps = List.copyOf(steps);
    forerunnersTable = table;
    nextPaneMs = Math.max(nextPaneMs, nowMs);
    table = next;
    history = new TableHistory(table, 0, false);
    steps.clear();
    composer = null;
  }

  /** Gives another reader of the history the steps from an offset on, and says where they end. */
  int replay(int from, TableHistory into) {
    for (int offset = from; offset < steps.size(); offset++) {
      into.take(offset, TableStep.parse(steps.get(offset)).orElseThrow());
    }
    return steps.size();
  }

  Optional<List<byte[]>> save(long untilMs) {
    var found = new Inheritance(table, 0, untilMs);
    for (int offset = 0; offset < steps.size(); offset++) {
      found.take(offset, TableStep.parse(steps.get(offset)).orElseThrow());
    }
    return TableAtMove.save(found, table, untilMs);
  }

  /** Replaces the history with the one that a load begins, and gives its warnings. */
  List<String> load(Optional<List<byte[]>> saved, long untilMs) {
    TableAtMove loaded = TableAtMove.read(topic, table, saved, untilMs);
    history = new TableHistory(table, 0, false);
    steps.clear();
    loaded.write(
        0,
        nowMs,
        nowMs - System.currentTimeMillis(),
        step -> {
          append(step);
          return steps.size() - 1L;
        });
    stop(0);
    return loaded.warnings();
  }

  FollowedTable otherTable() {
    return table.equals(NARROW) ? WIDE : NARROW;
  }

  /** Writes a step as a build of format 5 did. */
  void writeAsFormat5(RowChange change) {
    writeAsOlderBuild(
        List.of(change, new RowChange(new byte[] {0, 'w', 'e', 'i', 'r', 5}, null, 0)));
  }

  /** Writes a step as a build of format 4 did. */
  void writeAsOlderBuild(List<RowChange> changes) {
    SourceReach at = history.source();
    var reach =
        new SourceReach(
            at.topicId(),
            topic.askForEnds().join().offsets(),
            at.freshMs(),
            false,
            false,
            true,
            List.of());
    append(
        new TableStep(
            history.lastOffset(),
            history.chapter(),
            false,
            TableStep.NEVER,
            history.settledMs(),
            reach,
            changes));
    stop(0);
  }

  /** Its steps, as if a build of format 4 had written them all. */
  List<TableStep> stepsOfOlderBuild() {
    return steps.stream()
        .map(bytes -> TableStep.parse(bytes).orElseThrow())
        .map(
            its -> {
              SourceReach at = its.source();
              var reach =
                  new SourceReach(
                      at.topicId(),
                      at.offsets(),
                      at.freshMs(),
                      at.sweeps(),
                      at.isAbsent(),
                      true,
                      List.of());
              return new TableStep(
                  its.after(),
                  its.chapter(),
                  its.begins(),
                  its.completesFromMs(),
                  its.settledMs(),
                  reach,
                  its.changes());
            })
        .toList();
  }

  void run(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += TICK_MS) {
      for (int step = 0; step < STEPS_IN_TICK; step++) {
        step();
      }
    }
  }

  /** The node runs on, and can write no step. */
  void stall(long durationMs, boolean leadersAnswer) {
    composer = null;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += TICK_MS) {
      watch(leadersAnswer);
    }
  }

  private void watch(boolean leadersAnswer) {
    if (SCHEDULE.isBehind(history, nowMs)) {
      topic.logEnds(leadersAnswer).forEach(end -> appendTimes.add(end, nowMs, nowMs));
    } else {
      appendTimes.clear();
    }
  }

  /** Runs until all that was written holds, and gives a pane from then. */
  long settle() {
    long paneMs = nowMs - nowMs % PANE_MS + 3 * PANE_MS;
    for (int tick = 0; history.settledMs() < Math.max(paneMs, nowMs); tick++) {
      if (tick > 100_000) {
        throw new AssertionError("The copy never catches up");
      }
      run(TICK_MS);
    }
    run(2 * PANE_MS);
    return history.settledMs() - history.settledMs() % PANE_MS;
  }

  private void step() {
    watch(/* leadersAnswer= */ true);
    if (composer == null) {
      var inheritance =
          Optional.ofNullable(forerunner)
              .filter(any -> inherits && history.source().topicId().isEmpty())
              .map(any -> inherit());
      var copier =
          new TableCopier(
              topic, table, history.source(), inheritance, () -> SCHEDULE, appendTimes, nowMs);
      if (history.chapter().isWhole() && history.source().rereads()) {
        copier.repairFirst(repairs);
      }

      composer =
          new StepComposer(
              history,
              copier,
              sizes,
              firstPaneMs,
              () -> hadHistory,
              () -> roomBytes - history.bytes());
    }
    composer.next(SCHEDULE, nowMs).ifPresent(this::append);
  }

  private Inheritance inherit() {
    var inheritance = new Inheritance(forerunnersTable, 0, firstPaneMs);
    for (int offset = 0; offset < forerunnersSteps.size(); offset++) {
      inheritance.take(offset, TableStep.parse(forerunnersSteps.get(offset)).orElseThrow());
    }
    return inheritance;
  }

  private void append(TableStep step) {
    steps.add(step.toBytes());
    history.take(steps.size() - 1, TableStep.parse(step.toBytes()).orElseThrow());
    mostBytes = Math.max(mostBytes, history.bytes());
    for (; nextPaneMs <= history.settledMs(); nextPaneMs += PANE_MS) {
      onPane.accept(nextPaneMs);
    }
  }

  String ownerOf(String id, long paneMs) {
    return ownerIn(history.rowsAt(paneMs).orElseThrow(), id, paneMs);
  }

  String ownerIn(TableRows rows, String id, long paneMs) {
    var probe =
        new FollowedRowProbe(
            table, List.of(0), List.of(0), rows, paneMs, rows.hasRowOfUnknownKey(paneMs));
    try {
      Object[] fields = {id, null};
      fields[1] = probe.evaluate(fields);
      Object owner = new FollowedCellFormula(table, 1, 1, false, rows).evaluate(fields);
      return owner == null ? NO_ROW : owner.toString();
    } catch (IllegalArgumentException makesEventInvalid) {
      return UNKNOWN;
    }
  }

  /** Once all that was written holds. */
  List<String> ownersOf(String... ids) {
    long paneMs = settle();
    return List.of(ids).stream().map(id -> ownerOf(id, paneMs)).toList();
  }
}
