package dev.weir.core.compose;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Composition;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds panes into the windows of all a job's composed queries. It takes them in order, so that the
 * same panes give the same digits on any node, after any restart, and in a replay. One thread owns
 * an instance.
 */
public final class Composer {

  /** For all queries together. It is not taken from the heap's size, which differs by node. */
  private static final long MOST_BYTES = 192 << 20;

  /** Says which windows are worth building. */
  public interface Demand {
    Demand ALL = (closeMs, wasInexact) -> true;

    /**
     * Whether a window is wanted.
     *
     * @param wasInexact whether some of its panes are recounts, or are missing input
     */
    boolean wants(long closeMs, boolean wasInexact);
  }

  private final long paneLengthMs;
  private final List<QueryComposer> queries = new ArrayList<>();

  private long nextPaneMs;

  /** For a job whose first pane starts at this time. */
  public Composer(CompiledJob layout, int shards, long firstPaneMs) {
    this(layout, shards, firstPaneMs, MOST_BYTES);
  }

  Composer(CompiledJob layout, int shards, long firstPaneMs, long mostBytes) {
    paneLengthMs = layout.job().windowLengthMs();
    long startedMs = firstPaneMs + Composition.leadInMs(layout.job());
    nextPaneMs = firstPaneMs;
    List<CompiledJob.Output> composed =
        layout.outputs().stream().filter(o -> o.query().composition().isPresent()).toList();
    for (CompiledJob.Output output : composed) {
      PaneShape shape = new PaneShape(layout, output);
      queries.add(
          new QueryComposer(shape, shards, mostBytes / composed.size(), firstPaneMs, startedMs));
    }
  }

  /** The start of the pane that {@link #add} must be given next. */
  public long nextPaneMs() {
    return nextPaneMs;
  }

  /** Begins at a later pane. Only the windows that open from then on will be right. */
  public void skipTo(long paneMs) {
    nextPaneMs = Math.max(nextPaneMs, paneMs);
  }

  /** Takes every shard's result for the next pane, and gives the windows that close with it. */
  public List<ComposedWindow> add(List<Pane> shards) {
    return add(shards, Demand.ALL);
  }

  /** The same, for only some windows. */
  public List<ComposedWindow> add(List<Pane> shards, Demand demand) {
    List<ComposedWindow> closed = new ArrayList<>();
    for (QueryComposer query : queries) {
      query.add(nextPaneMs, shards);
      query.close(nextPaneMs + paneLengthMs, demand).ifPresent(closed::add);
    }
    nextPaneMs += paneLengthMs;
    return closed;
  }

  void write(WireWriter out) {
    out.number(nextPaneMs);
    queries.forEach(query -> query.write(out));
  }

  /** Takes over what {@link #write} wrote, in place of having been given those panes. */
  Composer read(WireReader in) {
    nextPaneMs = in.number();
    queries.forEach(query -> query.read(in));
    return this;
  }
}
