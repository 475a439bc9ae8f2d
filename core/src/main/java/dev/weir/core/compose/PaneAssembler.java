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
  PaneAssembler(int shards, List<Long> offsets, long mostBytes, Lanes lanes) {
    this.lanes = lanes;
    this.shards = shards;
    active = shards;

    offsets.forEach(from -> feeds.add(new PaneReorderBuffer(mostBytes / offsets.size(), from)));
  }

  void accept(int feed, long offset, byte[] record) {
    feeds.get(feed).accept(offset, record);
  }

  /** The next pane, once every shard's is there or is known to be lost. */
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
    if (feeds.size() == shards || compiled.job().recounts() == Job.Recounts.OFF) {
      PaneResult[] parsed = new PaneResult[active];
      lanes.run(active, shard -> parsed[shard] = paneIn(shard));
      return Optional.of(List.of(parsed));
    }
    if (originals.stream().anyMatch(PaneReorderBuffer::hasLostWanted)) {
      isGone = !hasExpired;
      return unrecountable(UnrecountableReason.NO_DECISION);
    }
    int[] exact =
        IntStream.range(0, active)
            .map(s -> feeds.get(s).wanted().orElseThrow().need() == Need.NONE ? s : shards + s)
            .toArray();
    int[] awaited =
        IntStream.of(exact).filter(feed -> feeds.get(feed).wanted().isEmpty()).toArray();
    if (awaited.length == 0) {
      return Optional.of(IntStream.of(exact).mapToObj(this::exactPaneIn).toList());
    }
    isGone =
        !hasExpired && IntStream.of(awaited).anyMatch(feed -> log.hasPassedRecount(feed, paneMs));
    return isGone || hasExpired
        ? unrecountable(UnrecountableReason.INPUT_DELETED)
        : Optional.empty();
  }

  /** Whether {@link #next} gave only a stand-in, for a pane that the input may still yield. */
  boolean isGone() {
    return isGone;
  }

  /**
   * A result that was exact is short if the next one follows stragglers. That one is not waited
   * for, since stragglers can come after any wait.
   */
  private PaneResult exactPaneIn(int feed) {
    PaneResult pane = paneIn(feed);
    Optional<UnrecountableReason> afterStragglers =
        Optional.of(UnrecountableReason.AFTER_STRAGGLERS);
    boolean isShort =
        feed < shards
            && feeds
                .get(feed)
                .at(paneMs + compiled.job().windowLengthMs())
                .filter(next -> next.need() == Need.OPEN)
                .flatMap(next -> next.pane(compiled))
                .filter(next -> next.obstacle().equals(afterStragglers))
                .isPresent();
    return isShort ? new PaneResult(pane.result(), false, afterStragglers) : pane;
  }

  private PaneResult paneIn(int feed) {
    return feeds
        .get(feed)
        .wanted()
        .flatMap(message -> message.pane(compiled))
        .orElseGet(() -> PaneResult.lost(paneMs, feed % shards));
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
