package dev.weir.engine.table;

import dev.weir.engine.HeapShare;
import dev.weir.engine.InputFindings;
import dev.weir.engine.InputFindings.TableState;
import dev.weir.engine.Metric;
import dev.weir.engine.NodeContext;
import dev.weir.engine.WorkerThread;
import dev.weir.engine.job.JobHistory;
import dev.weir.engine.job.JobManifest;
import dev.weir.kafka.DaemonThreads;
import dev.weir.kafka.probe.LogEndsProbe;
import dev.weir.kafka.probe.TopicEndsProbe;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowsOfPanes;
import dev.weir.query.table.TableHistory;
import dev.weir.query.table.TableRows;
import io.micrometer.core.instrument.Meter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The followed tables of one node, for every version of its job. For any thread. */
public final class NodeTables implements RowsOfPanes.Finder, AutoCloseable {

  private static final Logger LOG = LoggerFactory.getLogger(NodeTables.class);
  public static final long EVERY_MS = 100;

  /** Warm-ups and probes count their panes from 0, and any rows will do for them. */
  private static final long REHEARSALS_END_MS = 1L << 30;

  /** A reader makes up for a wait this long. */
  private static final long GRACE_MS = 2000;

  private final class Kept {
    final FollowedTable table;
    final TableKeeper keeper;
    final WorkerThread thread;
    final WorkerThread watcher;
    final List<Meter> meters = new ArrayList<>();
    final long begunMs = context.clock().nowMs();
    volatile SettlingSchedule schedule;

    Kept(FollowedTable table, SettlingSchedule first, LongFunction<FollowedTable> declaredAt) {
      this.table = table;
      schedule = first;
      var host =
          new TableKeeper.Host(
              context.kafka(),
              topic -> new TopicEndsProbe(context.kafka(), topic),
              context.clock()::nowMs,
              () -> spareBytes());
      keeper =
          new TableKeeper(
              host,
              table,
              () -> schedule,
              Forerunners.earlier(table, seen),
              Forerunners.all(table, seen));
      keeper.readAs(declaredAt);
      thread = context.start("table", keeper);
      var probe = new LogEndsProbe(context.kafka(), table.topic());
      watcher =
          context.start(
              "table-ends", new AppendWatcher(keeper, probe, () -> schedule, host.nowMs()));
      gauge(Metric.TABLE_ROWS, () -> latest().rows());
      gauge(Metric.TABLE_BAD_ROWS, () -> latest().badRows());
      gauge(Metric.TABLE_BYTES, keeper::bytes);
      gauge(Metric.TABLE_LAG_SECONDS, () -> lagMs() / 1e3);
    }

    TableRows latest() {
      return keeper.history().latest().orElseGet(() -> new TableRows(table));
    }

    long lagMs() {
      long freshMs = keeper.history().source().freshMs();
      return context.clock().nowMs()
          - Math.min(freshMs == 0 ? begunMs : freshMs, keeper.heldSinceMs());
    }

    InputFindings.Table finding() {
      TableRows rows = latest();
      return new InputFindings.Table(
          table.name(), table.topic(), rows.rows(), rows.badRows(), lagMs(), state());
    }

    private TableState state() {
      TableHistory history = keeper.history();
      if (keeper.isTooLarge()) {
        return TableState.TOO_LARGE;
      } else if (schedule.nextAfter(Math.max(0, history.settledMs()))
          < context.clock().nowMs() - GRACE_MS) {
        return TableState.UNKNOWN;
      } else if (keeper.heldSinceMs() < context.clock().nowMs() - schedule.leadMs() - GRACE_MS) {
        return TableState.HELD_BACK;
      }
      return history.source().isAbsent() ? TableState.TOPIC_DELETED : TableState.CURRENT;
    }

    private void gauge(Metric metric, Supplier<Number> value) {
      meters.add(metric.gauge(context.meters(), value, table.name(), table.id()));
    }

    void close() {
      thread.abandon();
      watcher.abandon();
      meters.forEach(context.meters()::remove);
    }
  }

  private final NodeContext context;
  private final RowsOfPanes.Offer offer;
  private final Map<FollowedTable, String> ids = new ConcurrentHashMap<>();
  private final Map<String, Kept> kept = new ConcurrentHashMap<>();
  private final Map<String, PastRows> past = new ConcurrentHashMap<>();
  private final AtomicBoolean isLoading = new AtomicBoolean();
  private volatile long roomBytes;
  private boolean isClosed;
  private JobHistory seen;

  /** By id, the tables that only finished versions have, with the start of their last pane. */
  private volatile Map<String, Long> dropped = Map.of();

  /** Those of them that did not fit. Reading one again would only fill the heap again. */
  private final Set<String> outgrown = ConcurrentHashMap.newKeySet();

  public NodeTables(NodeContext context) {
    this.context = context;
    offer = RowsOfPanes.offer(context.compiled().job().namespace(), this);
    check();
  }

  /**
   * Keeps the tables of the versions that still owe results. Any other is kept until its last pane
   * is settled, since recounts and bills need those rows.
   */
  @SuppressWarnings("ReferenceEquality") // A history is immutable, and seldom replaced.
  public synchronized void check() {
    JobHistory history = context.history().get();
    if (history != seen) {
      seen = history;
      roomBytes = context.heapFor(HeapShare.LOOKUP_TABLES);
      Map<String, Long> lastPanesMs = new HashMap<>();
      for (JobManifest version : history.versions()) {
        long lastMs = history.endMs(version) - history.outline(version).windowLengthMs();
        tablesOf(version).forEach(table -> lastPanesMs.put(idOf(table), lastMs));
      }
      List<FollowedTable> needed = history.unfinished().stream().flatMap(this::tablesOf).toList();
      needed.forEach(table -> lastPanesMs.remove(idOf(table)));
      dropped = lastPanesMs;
      past.keySet().removeAll(dropped.keySet());
      outgrown.retainAll(dropped.keySet());
      needed.forEach(this::keep);
    }
    dropped.forEach(
        (id, lastMs) -> {
          Kept old = kept.get(id);
          if (old != null
              && (old.keeper.history().settledMs() >= lastMs || old.keeper.isTooLarge())) {
            if (old.keeper.isTooLarge()) {
              outgrown.add(id);
            }
            kept.remove(id).close();
          }
        });
  }

  private Stream<FollowedTable> tablesOf(JobManifest version) {
    return FollowedTable.of(seen.outline(version)).stream();
  }

  private synchronized void keep(FollowedTable table) {
    String id = idOf(table);
    List<JobManifest> versions =
        (dropped.containsKey(id) ? seen.versions() : seen.unfinished())
            .stream()
                .filter(version -> tablesOf(version).map(this::idOf).anyMatch(id::equals))
                .toList();
    if (!isClosed && !versions.isEmpty()) {
      var schedule =
          new SettlingSchedule(
              versions.stream().map(version -> seen.outline(version).windowLengthMs()).toList());
      LongFunction<FollowedTable> declaredAt = declarations(id, versions);
      Kept its = kept.computeIfAbsent(id, any -> new Kept(table, schedule, declaredAt));
      its.schedule = schedule;
      its.keeper.readAs(declaredAt);
    }
  }

  /** By time, a table as some versions have it. The oldest also stands for earlier times. */
  private LongFunction<FollowedTable> declarations(String id, List<JobManifest> versions) {
    NavigableMap<Long, FollowedTable> byStartMs = new TreeMap<>();
    for (JobManifest version : versions) {
      byStartMs.put(
          version.firstWindowMs(),
          tablesOf(version).filter(table -> idOf(table).equals(id)).findFirst().orElseThrow());
    }
    return atMs -> byStartMs.floorEntry(Math.max(atMs, byStartMs.firstKey())).getValue();
  }

  /** The {@linkplain CopyMark marks} that the job topic should have. */
  public synchronized List<ProducerRecord<byte[], byte[]>> marks() {
    return seen.versions().stream()
        .flatMap(this::tablesOf)
        .distinct()
        .filter(
            table ->
                !kept.containsKey(idOf(table)) || kept.get(idOf(table)).keeper.hasSeenHistory())
        .map(CopyMark::of)
        .toList();
  }

  public List<InputFindings.Table> findings() {
    return kept.values().stream()
        .filter(each -> !dropped.containsKey(idOf(each.table)))
        .map(Kept::finding)
        .toList();
  }

  private long spareBytes() {
    return roomBytes - kept.values().stream().mapToLong(each -> each.keeper.bytes()).sum();
  }

  /**
   * Throws if a new node should take no work yet: it has still to read a table's history, or the
   * job is new and the table's topic has never been read.
   */
  public boolean require(FollowedTable table) {
    Kept live = kept.get(idOf(table));
    boolean isNew = context.history().get().versions().size() == 1;
    if (live != null
        && (!live.keeper.hasLoaded() || (isNew && live.keeper.history().latest().isEmpty()))) {
      live.keeper.requireThatItFits();
      throw new TimeoutException("They have not been read yet.");
    }
    return true;
  }

  @Override
  public TableRows find(FollowedTable table, long paneMs) {
    Kept live = kept.get(idOf(table));
    if (paneMs < REHEARSALS_END_MS) {
      return live == null ? new TableRows(table) : live.latest();
    }
    if (outgrown.contains(idOf(table))) {
      throw new OutgrownTableException(table);
    }
    if (live == null ? isUnsettled(table, paneMs) : paneMs > live.keeper.history().settledMs()) {
      keep(table);
      WorkerThread.rest(GRACE_MS); // Only a recount gets here, and it will be tried again.
      throw new TimeoutException("The rows of table " + table.name() + " are not known yet");
    }
    return Optional.ofNullable(live)
        .flatMap(each -> each.keeper.history().rowsAt(paneMs))
        .orElseGet(() -> pastOf(table).require(paneMs));
  }

  private boolean isUnsettled(FollowedTable table, long paneMs) {
    return pastOf(table).find(paneMs).isEmpty() && !pastOf(table).isGone(paneMs);
  }

  /** It sees to it that an earlier chapter is read, if that is all that is lacking. */
  @Override
  public RowsOfPanes.Readiness readiness(FollowedTable table, long paneMs) {
    Kept live = kept.get(idOf(table));
    if (live == null || paneMs > live.keeper.history().settledMs()) {
      return RowsOfPanes.Readiness.AWAITED;
    }
    if (live.keeper.history().rowsAt(paneMs).isPresent()
        || pastOf(table).inMemory(paneMs).isPresent()) {
      return RowsOfPanes.Readiness.READY;
    }
    if (pastOf(table).isGone(paneMs)) {
      return RowsOfPanes.Readiness.GONE;
    }
    if (isLoading.compareAndSet(false, true)) {
      new DaemonThreads("weir-table-past").execute(() -> load(table, paneMs));
    }
    return RowsOfPanes.Readiness.AWAITED;
  }

  private void load(FollowedTable table, long paneMs) {
    try {
      pastOf(table).find(paneMs);
    } catch (KafkaException e) {
      LOG.warn("Earlier rows of table {} cannot be read: {}", table.name(), e.getMessage());
    } finally {
      WorkerThread.rest(EVERY_MS);
      isLoading.set(false);
    }
  }

  private PastRows pastOf(FollowedTable table) {
    return past.computeIfAbsent(
        idOf(table), any -> new PastRows(context.kafka(), table, () -> spareBytes() / 2));
  }

  private String idOf(FollowedTable table) {
    return ids.computeIfAbsent(table, FollowedTable::id);
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    kept.values().forEach(Kept::close);
    offer.close();
  }
}
