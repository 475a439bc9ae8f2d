package dev.weir.core.compose;

import dev.weir.core.compose.JobVersions.Version;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Job;
import dev.weir.core.job.LateCounter;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Adds panes into the windows of all a job's composed queries. It takes them in order, so that the
 * same panes give the same digits on any node, after any restart, and in a replay.
 *
 * <p>One composer serves every version of a job. A query whose panes and windows mean the same
 * after a change keeps its open windows. One thread owns an instance.
 */
public final class Composer {

  /** The least memory that a node has for all queries' slices. */
  public static final long LEAST_ROOM_BYTES = 96 << 20;

  /** A snapshot is one array, and may have a lead-in's slices too. */
  public static final long MOST_ROOM_BYTES = 960 << 20;

  /**
   * The most heap that a composer takes, as a multiple of its room. Beside its slices it holds
   * either their sums and those windows' rows, or two copies of a snapshot, and none of those is
   * larger than the slices are.
   */
  public static final int PEAK_OVER_ROOM = 3;

  /** Says which windows are worth building. */
  public interface Demand {
    Demand ALL = (paneEndMs, wasInexact) -> true;

    /**
     * Whether a window that closes with a pane is wanted.
     *
     * @param wasInexact whether some of its panes are recounts, or are missing input, or it had too
     *     many groups
     */
    boolean wants(long paneEndMs, boolean wasInexact);
  }

  private final JobVersions versions;
  private final int shards;
  private final long mostBytes;
  private final Lanes lanes;

  private Version version;
  private Map<String, QueryComposer> queries;
  private List<LateEventCount> lateCounts;
  private long nextPaneMs;
  private boolean ofRecounts;
  private final List<LeadOut> leadOuts = new ArrayList<>();

  /** For a job that is never changed, and whose first pane starts at this time. */
  public Composer(CompiledJob compiled, int shards, long firstPaneMs) {
    this(JobVersions.of(compiled, firstPaneMs), shards);
  }

  public Composer(JobVersions versions, int shards) {
    this(versions, shards, LEAST_ROOM_BYTES);
  }

  /** With so much room for its slices. */
  public Composer(JobVersions versions, int shards, long mostBytes) {
    this(versions, shards, mostBytes, Lanes.ONE);
  }

  public Composer(JobVersions versions, int shards, long mostBytes, Lanes lanes) {
    this.lanes = lanes;
    this.versions = versions;
    this.shards = shards;
    this.mostBytes = mostBytes;
    begin(versions.at(versions.movedMs()), startedMs());
  }

  /** The job publishes only the windows that end after this time. */
  private long startedMs() {
    Version first = versions.at(0);
    return Math.max(
        versions.movedMs(), first.firstMs() + ComposedQuery.leadInMs(first.compiled().job()));
  }

  /**
   * One that needs exact panes. Where recounts are turned on, it drops the estimates that its open
   * windows hold, and asks for a {@link LeadIn} in their place.
   */
  public static Composer ofRecounts(JobVersions versions, int shards, long mostBytes) {
    Composer composer = new Composer(versions, shards, mostBytes);
    composer.ofRecounts = true;
    return composer;
  }

  /** Starts composing a version. It publishes only the windows that end after {@code startedMs}. */
  private void begin(Version next, long startedMs) {
    version = next;
    nextPaneMs = next.firstMs();
    queries = new LinkedHashMap<>();
    List<CompiledJob.Output> composed =
        next.compiled().outputs().stream()
            .filter(o -> o.query().composition().isPresent())
            .filter(o -> !LateCounter.isName(o.query().name()))
            .toList();
    lateCounts = LateEventCount.allOf(next.compiled());
    for (CompiledJob.Output output : composed) {
      PaneColumns columns = new PaneColumns(versions, next, output, lanes);

      String name = output.query().name();
      long closedToMs = new Handover(versions, next, name).lastEndMs();
      // After a move it has no predecessor to succeed, and still owes the windows that were open.
      long owedAfterMs =
          closedToMs > 0 && nextPaneMs == versions.movedMs()
              ? Math.max(closedToMs, nextPaneMs - columns.composition.closeMs(0))
              : startedMs;
      queries.put(
          name,
          new QueryComposer(columns, shards, mostBytes / composed.size(), nextPaneMs, owedAfterMs)
              .after(closedToMs));
    }
  }

  /** Moves on through the versions that have ended by a time, or that have nothing to compose. */
  private void advanceTo(long timeMs) {
    for (long endMs = versions.at(version.firstMs()).endMs();
        endMs <= timeMs || (!version.compiled().job().composes() && endMs != Long.MAX_VALUE);
        endMs = version.endMs()) {
      unprepare();
      Map<String, QueryComposer> before = queries;
      boolean hadRecounts = hasRecounts();
      begin(versions.at(endMs), endMs);
      boolean needsExact = ofRecounts && !hadRecounts && hasRecounts();
      before.keySet().retainAll(queries.keySet());
      before.forEach((name, predecessor) -> queries.get(name).succeed(predecessor, needsExact));
    }
  }

  private boolean hasRecounts() {
    return version.compiled().job().recounts() != Job.Recounts.OFF;
  }

  /** The start of the pane that {@link #add} must be given next. */
  public long nextPaneMs() {
    advanceTo(nextPaneMs);
    return nextPaneMs;
  }

  /** The end of the last pane that it has had. Unlike {@link #nextPaneMs}, it changes nothing. */
  long addedToMs() {
    return nextPaneMs;
  }

  /** The version to which the next pane belongs. */
  public Version version() {
    advanceTo(nextPaneMs);
    return version;
  }

  /** A lead-in that some query needs before the version's first pane, if that is the next. */
  public Optional<LeadIn> neededLeadIn() {
    return nextPaneMs() != version.firstMs()
        ? Optional.empty()
        : queries.values().stream()
            .filter(query -> LeadIn.isNeeded(query, version))
            .findFirst()
            .map(query -> new LeadIn(query, version));
  }

  /** A query with a window that draws on the next pane and closes after a time, if there is one. */
  Optional<String> queryNeedingNextPaneAfter(long timeMs) {
    long paneMs = nextPaneMs();
    return queries.values().stream()
        .filter(query -> query.firstPaneClosingAfter(timeMs) <= paneMs)
        .findFirst()
        .map(QueryComposer::name);
  }

  /** Goes on from where a lead-in has brought its query. */
  public void adopt(LeadIn finished) {
    queries.put(finished.query().name(), finished.query());
  }

  /** Begins at a later pane. Only the windows that open from then on will be right. */
  public void skipTo(long paneMs) {
    advanceTo(paneMs);
    nextPaneMs = Math.max(nextPaneMs, version.compiled().job().windowOf(paneMs));
    queries.values().forEach(query -> query.skipTo(nextPaneMs));
  }

  /** Takes every shard's result for the next pane, and gives the windows that close with it. */
  public List<ComposedWindow> add(List<PaneResult> panes) {
    return add(panes, Demand.ALL);
  }

  /** Like {@link #add(List)}, but builds only the windows that are wanted. */
  public List<ComposedWindow> add(List<PaneResult> panes, Demand demand) {
    return add(panes, UnaryOperator.identity(), demand);
  }

  /** The same for panes that may lack their rows. It holds only one shard's of those at a time. */
  List<ComposedWindow> add(
      List<PaneResult> panes, UnaryOperator<PaneResult> withRows, Demand demand) {
    long paneMs = nextPaneMs();
    nextPaneMs = paneMs + version.compiled().job().windowLengthMs();
    List<ComposedWindow> closed = new ArrayList<>();
    for (QueryComposer query : queries.values()) {
      query.add(paneMs, panes, withRows);
      closed.addAll(query.close(nextPaneMs, demand));
      if (hasNoSuccessor(query) && needsLeadOut(query, demand)) {
        leadOuts.add(new LeadOut(query, version, nextPaneMs));
      } else if (hasNoSuccessor(query)) {
        closed.addAll(query.closeForGood(nextPaneMs, nextPaneMs, demand));
      }
    }
    if (nextPaneMs > startedMs()) {
      lateCounts.forEach(each -> each.of(paneMs, panes, withRows, demand).ifPresent(closed::add));
    }
    return closed;
  }

  private boolean needsLeadOut(QueryComposer query, Demand demand) {
    return ofRecounts
        && hasRecounts()
        && query.closeMs(nextPaneMs) > nextPaneMs
        && demand.wants(nextPaneMs, true);
  }

  /**
   * Hands over the queries that ended with the last pane, and whose last windows need later ones.
   */
  public List<LeadOut> takeLeadOuts() {
    List<LeadOut> taken = List.copyOf(leadOuts);
    leadOuts.clear();
    return taken;
  }

  /** Whether the version has just ended, and the next composes no query of this name. */
  private boolean hasNoSuccessor(QueryComposer query) {
    Version next = versions.at(nextPaneMs);
    return next.firstMs() != version.firstMs() && !next.compiled().job().composes(query.name());
  }

  /** Does in advance as much of each query's next close as it can, so that the close is quicker. */
  public void prepare() {
    queries.values().forEach(QueryComposer::prepare);
  }

  /** About how many groups can have events in one slice of a query, and all be kept. */
  public long roomInGroups(String query) {
    return queries.get(query).roomInGroups();
  }

  /** The same for a whole window. */
  public long roomInGroupsOfWindow(String query) {
    return queries.get(query).roomInGroupsOfWindow();
  }

  boolean holdsPackedSlices() {
    return queries.values().stream().anyMatch(QueryComposer::holdsPackedSlices);
  }

  /** The estimated size of its slices, which is also enough room for a snapshot of them. */
  int bytes() {
    return queries.values().stream().mapToInt(QueryComposer::bytes).sum();
  }

  /** Undoes {@link #prepare}, to make room. */
  void unprepare() {
    queries.values().forEach(QueryComposer::unprepare);
  }

  /** False between a lead-in and the next pane, if it holds windows that a snapshot would lose. */
  boolean canBeSaved() {
    return queries.values().stream().noneMatch(QueryComposer::hasOverdueWindows);
  }

  /** One that goes on with other room, as a node of another size would from its snapshot. */
  public Composer withRoom(long bytes) {
    if (bytes == mostBytes || !canBeSaved()) {
      return this;
    }
    WireWriter state = new WireWriter();
    write(state);
    return new Composer(versions, shards, bytes, lanes).read(new WireReader(state.toBytes()));
  }

  void write(WireWriter out) {
    out.number(version.firstMs()).number(nextPaneMs);
    queries.values().forEach(query -> query.write(out));
  }

  /**
   * Restores the state that {@link #write} saved.
   *
   * @throws IllegalArgumentException if that is of a version which the job has not had
   */
  Composer read(WireReader in) {
    long firstMs = in.number();
    if (versions.at(firstMs).firstMs() != firstMs) {
      throw new IllegalArgumentException("The snapshot is of another job");
    }
    begin(versions.at(firstMs), firstMs);
    nextPaneMs = in.number();
    queries.values().forEach(query -> query.read(in));
    return this;
  }
}
