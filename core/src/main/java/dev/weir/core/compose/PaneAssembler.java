package dev.weir.core.compose;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.Job;
import dev.weir.core.recount.RecountBacklog.Need;
import dev.weir.core.recount.UnrecountableReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Gathers every shard's result for one pane after another. It reads numbered <i>feeds</i>: each
 * shard's panes and then, for a composer of recounts, each shard's recounted panes.
 *
 * <p>Each shard's pane fitted the node that made it, but all of them together need not fit this
 * one. So a pane that is longer than its share stays in the log, and is read from there, alone,
 * whenever its rows are needed.
 */
final class PaneAssembler {

  /**
   * How long to wait for a pane's recount. By then the panes topic has deleted the pane that asked
   * for it, and by default its input and decisions are gone too.
   */
  private static final long RECOUNT_PATIENCE_MS = 7 * 24 * 3_600_000L;

  private final int shards;
  private final Lanes lanes;
  private final List<PaneReorderBuffer> feeds = new ArrayList<>();

  /** The shards of the version in hand. A later one may have more. */
  private int active;

  private CompiledJob compiled;
  private long paneMs;
  private boolean isGone;

  /** The feeds are read from these offsets on. */
  PaneAssembler(ComposerReplica.Setup setup, List<Long> offsets) {
    lanes = setup.lanes();
    shards = setup.shards();
    active = shards;
    long bufferBytes = setup.bufferBytes() / offsets.size();
    long paneBytes = setup.roomBytes() / offsets.size();
    offsets.forEach(from -> feeds.add(new PaneReorderBuffer(bufferBytes, paneBytes, from)));
  }

  void accept(int feed, long offset, byte[] record) {
    feeds.get(feed).accept(offset, record);
  }

  /**
   * The next pane, once every shard's is there or is known to be lost. Long ones lack their rows,
   * which {@link #withRows} gives.
   */
  Optional<List<PaneResult>> next(ComposerLog log) {
    isGone = false;
    if (active > shards) {
      return Optional.empty(); // Its host is about to begin again with more feeds.
    }
    boolean hasExpired = log.nowMs() - paneMs > RECOUNT_PATIENCE_MS;
    List<PaneReorderBuffer> originals = feeds.subList(0, active);
    if (!originals.stream().allMatch(feed -> feed.wanted().isPresent() || feed.hasLostWanted())) {
      return Optional.empty();
    }
    if (!awaitsRecounts()) {
      PaneResult[] parsed = new PaneResult[active];
      boolean readsLog = IntStream.range(0, active).anyMatch(this::staysInLog);
      (readsLog ? Lanes.ONE : lanes).run(active, shard -> parsed[shard] = paneIn(shard, log));
      return Optional.of(List.of(parsed));
    }
    if (originals.stream().anyMatch(PaneReorderBuffer::hasLostWanted)) {
      isGone = !hasExpired;
      return unrecountable(UnrecountableReason.NO_DECISION);
    }
    int[] exact = IntStream.range(0, active).map(this::feedOf).toArray();
    int[] awaited =
        IntStream.of(exact).filter(feed -> feeds.get(feed).wanted().isEmpty()).toArray();
    if (awaited.length == 0) {
      return Optional.of(IntStream.of(exact).mapToObj(feed -> exactPaneIn(feed, log)).toList());
    }
    isGone =
        !hasExpired && IntStream.of(awaited).anyMatch(feed -> log.hasPassedRecount(feed, paneMs));
    return isGone || hasExpired
        ? unrecountable(UnrecountableReason.INPUT_DELETED)
        : Optional.empty();
  }

  private boolean awaitsRecounts() {
    return feeds.size() > shards && compiled.job().recounts() != Job.Recounts.OFF;
  }

  private int feedOf(int shard) {
    Need need = feeds.get(shard).wanted().map(PaneMessage::need).orElse(Need.NONE);
    return awaitsRecounts() && need != Need.NONE ? shards + shard : shard;
  }

  private boolean staysInLog(int feed) {
    return feeds.get(feed).wanted().filter(PaneMessage::isOnlyHeader).isPresent();
  }

  /** The whole of a pane that {@link #next} gave. Empty if the log has deleted it since. */
  Optional<PaneResult> withRows(PaneResult pane, ComposerLog log) {
    int feed = feedOf(pane.result().shard());
    return staysInLog(feed)
        ? read(feed, feeds.get(feed).at(paneMs).orElseThrow(), log)
        : Optional.of(pane);
  }

  /** Whether {@link #next} gave only a stand-in, for a pane that the input may still yield. */
  boolean isGone() {
    return isGone;
  }

  /**
   * A result that was exact is short if the next one follows stragglers. That one is not waited
   * for, since stragglers can come after any wait.
   */
  private PaneResult exactPaneIn(int feed, ComposerLog log) {
    PaneResult pane = paneIn(feed, log);
    Optional<UnrecountableReason> afterStragglers =
        Optional.of(UnrecountableReason.AFTER_STRAGGLERS);
    boolean isShort =
        feed < shards
            && feeds
                .get(feed)
                .at(paneMs + compiled.job().windowLengthMs())
                .filter(next -> next.message().need() == Need.OPEN)
                .flatMap(next -> read(feed, next, log))
                .filter(next -> next.obstacle().equals(afterStragglers))
                .isPresent();
    return isShort ? new PaneResult(pane.result(), false, afterStragglers) : pane;
  }

  private PaneResult paneIn(int feed, ComposerLog log) {
    return feeds
        .get(feed)
        .at(paneMs)
        .flatMap(held -> read(feed, held, log))
        .map(pane -> staysInLog(feed) ? pane.withoutRows() : pane)
        .orElseGet(() -> PaneResult.lost(paneMs, feed % shards));
  }

  private Optional<PaneResult> read(int feed, PaneReorderBuffer.Held held, ComposerLog log) {
    Optional<PaneMessage> whole =
        held.message().isOnlyHeader()
            ? log.messageAt(feed, held.offset()).flatMap(PaneMessage::parse)
            : Optional.of(held.message());
    return whole
        .filter(message -> message.paneMs() == held.message().paneMs())
        .flatMap(message -> message.pane(compiled));
  }

  private Optional<List<PaneResult>> unrecountable(UnrecountableReason why) {
    return Optional.of(List.of(PaneResult.unrecountable(paneMs, 0, why)));
  }

  /** Moves on to a composer's next pane. */
  void follow(Composer composer, ComposerLog log) {
    paneMs = composer.nextPaneMs();
    compiled = composer.version().compiled();
    active = compiled.job().shardsOr(shards);
    for (int feed = 0; feed < feeds.size(); feed++) {
      int each = feed;
      feeds
          .get(feed)
          .want(composer.version().firstMs(), paneMs)
          .ifPresent(offset -> log.readFrom(each, offset));
    }
  }

  /**
   * Stops waiting for the panes of a version that has sent its last. No later pane could prove that
   * those are gone.
   */
  void noteEndOf(JobVersions.Version version, ComposerLog log) {
    for (int feed = 0; feed < shards && version.endMs() != Long.MAX_VALUE; feed++) {
      if (log.hasDeliveredAll(feed, version.firstMs())) {
        feeds.get(feed).versionIsOver();
      }
    }
  }

  /** Stops reading the feeds that are ahead, and goes on with the others. */
  void throttle(ComposerLog log) {
    for (int feed = 0; feed < feeds.size(); feed++) {
      log.hold(feed, feeds.get(feed).isSatisfied());
    }
  }

  List<Long> resumeOffsets() {
    return feeds.stream().map(PaneReorderBuffer::resumeOffset).toList();
  }

  /** The size of the next pane, as it was read. */
  long bytesOfNext() {
    return feeds.stream().mapToLong(f -> f.wanted().map(PaneMessage::bytes).orElse(0)).sum();
  }
}
