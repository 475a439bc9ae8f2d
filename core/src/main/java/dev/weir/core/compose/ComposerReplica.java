package dev.weir.core.compose;

import dev.weir.core.job.DeadlineSchedule;
import dev.weir.core.job.Job;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Runs a {@link Composer}, and publishes each of its windows exactly once. Every replica adds every
 * pane, so a standby has the windows in hand when it takes over.
 *
 * <p>It holds no election. Its host says whether it should lead, and a standby also takes over if a
 * window is overdue. Those are only hints. What keeps a window from being published twice is that a
 * claim fences every earlier leader, that a leader has read the ledger up to its own claim, and
 * that it resigns after any failed request, whose outcome it cannot know.
 *
 * <p>The leader saves a snapshot whenever the panes since the last one have grown as large as that
 * was. So a new replica reads about twice the state, however long the windows are. One thread owns
 * an instance.
 */
public final class ComposerReplica {

  /** Version 1 is read alike. */
  private static final int SNAPSHOT_VERSION = 2;

  private static final int FEWEST_PANES_BETWEEN_SNAPSHOTS = 8;
  private static final int MOST_PANES_BETWEEN_SNAPSHOTS = 1000;

  /** A lead-in can take hours, which a restart must not begin again. */
  private static final long LEAD_IN_SNAPSHOT_MS = 60_000;

  private static final long POLL_MS = 50;

  /**
   * The least time that a standby gives the leader to publish a window that the standby has already
   * built.
   */
  private static final long LEADER_PATIENCE_MS = 400;

  /**
   * The time that a standby needs to claim and publish. It waits for the leader until this long
   * before the deadline.
   */
  private static final long TAKEOVER_MS = 700;

  /**
   * How long it waits before claiming after a rival has claimed, or when the leader's window is
   * late anyway.
   */
  private static final long BACKOFF_MS = 2000;

  private static final long LONGEST_BACKOFF_MS = 128_000;
  private static final long LONGEST_CLAIM_MS = 15_000;

  /**
   * What a replica is given.
   *
   * @param shards the most that any version has
   * @param ofRecounts whether it waits for each pane to be exact, and publishes only the windows
   *     whose result was not
   * @param bufferBytes the memory for panes that arrive before their turn
   * @param roomBytes the memory for slices
   * @param lanes for composing results. Recounts have no deadline, and keep to one thread.
   */
  public record Setup(
      JobVersions versions, int shards, boolean ofRecounts, long bufferBytes, long roomBytes, Lanes lanes) {

    public int feeds() {
      return ofRecounts ? 2 * shards : shards;
    }
  }

  /** Hears what an operator or a test would want to know. */
  public interface Observer {
    void claimed();

    void published(List<ComposedWindow> windows, ComposerLedger ledger);
  }

  private final Setup setup;
  private final ComposerLog log;
  private final Observer observer;
  private final ComposerLog.Listener records = new Records();

  private Composer composer;
  private PaneAssembler assembler;
  private Optional<LeadIn> leadIn = Optional.empty();

  /** The windows that closed with the last pane. It takes no other until they are published. */
  private List<ComposedWindow> inHand = List.of();

  private long inHandClosedMs;
  private boolean leads;
  private long publishedToMs;
  private long waitingSinceMs;
  private long rivalClaimedMs = Long.MIN_VALUE / 2;
  private long panesSinceSnapshot;
  private long bytesUntilSnapshot;
  private long savedMs;

  /**
   * It doubles with each further claim for one window, since the leader may only need longer to
   * write it. It comes down again as windows are written faster.
   */
  private long backoffMs = BACKOFF_MS;

  /** When the claim that it is making began; negative if it is making none. */
  private long claimBeganMs = -1;

  private boolean inHandWasClaimed;
  private boolean hasRestarted;
  private long leaderWatchedUntilMs;

  public ComposerReplica(Setup setup, ComposerLog log, Observer observer) {
    this.setup = setup;
    this.log = log;
    this.observer = observer;
  }

  /** Does what is due. It blocks only inside the log's methods. */
  public void step(boolean shouldLead) {
    if (composer == null) {
      open();
    } else if (leads && !log.holdsClaim()) {
      failed();
    } else if (!leads && ((shouldLead && !isBackingOff()) || isOverdue())) {
      claim();
    } else if (leads && !inHand.isEmpty()) {
      publish();
    } else if (leads && isSnapshotDue() && canBeSaved()) {
      saveSnapshot();
    } else if (!inHand.isEmpty() || !addNextPane()) {
      if (inHand.isEmpty() && !setup.ofRecounts()) {
        composer.prepare();
      }
      if (inHand.isEmpty()) {
        assembler.noteEndOf(composer.version(), log);
      }
      assembler.throttle(log);
      log.poll(POLL_MS, records);
    }
  }

  /**
   * Tells it until when its host would make it lead if the leader's node died; 0 for not at all.
   */
  public void leaderIsWatchedUntil(long timeMs) {
    leaderWatchedUntilMs = timeMs;
  }

  /** Tells it that the log threw during a step. */
  public void failed() {
    resign();
    // A claim most often fails because a rival is making one, which will take about as long.
    long claimTookMs = claimBeganMs < 0 ? 0 : log.nowMs() - claimBeganMs;
    claimBeganMs = -1;
    waitingSinceMs = log.nowMs() + Math.min(LONGEST_CLAIM_MS, claimTookMs);
  }

  /** A time in the pane whose windows it would write next; empty until it has read the ledger. */
  public OptionalLong unpublishedPaneMs() {
    if (composer == null) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        inHand.isEmpty() ? Math.max(publishedToMs, composer.nextPaneMs()) : inHandClosedMs - 1);
  }

  /** False while all is published and the job's latest version has no composed query. */
  public boolean hasWork() {
    return composer == null || !inHand.isEmpty() || composer.version().compiled().job().composes();
  }

  private void open() {
    hasRestarted = false;
    Optional<byte[]> snapshot = log.open(records);
    if (!hasRestarted) { // Otherwise the snapshot may be from before that.
      restore(snapshot);
    }
  }

  private void restore(Optional<byte[]> snapshot) {
    if (snapshot.flatMap(bytes -> WireReader.parse(bytes, this::readSnapshot)).isEmpty()) {
      begin(newComposer(), Collections.nCopies(setup.feeds(), 0L));
    }
    List<Long> offsets = assembler.resumeOffsets();
    for (int feed = 0; feed < offsets.size(); feed++) {
      log.readFrom(feed, offsets.get(feed));
    }
    bytesUntilSnapshot = snapshot.map(bytes -> bytes.length).orElse(0);
  }

  /** Null if it is of another version of Weir. */
  private Composer readSnapshot(WireReader in) {
    long version = in.number();
    if (version < 1 || version > SNAPSHOT_VERSION) {
      return null;
    }
    List<Long> offsets = ofOwnFeeds(in.list(WireReader::number));
    Composer restored = newComposer().read(in);
    boolean hasLeadIn = in.remaining() > Integer.BYTES; // More than the checksum is left.
    leadIn =
        in.last(
            hasLeadIn
                ? Optional.of(restored.neededLeadIn().orElseThrow().read(in))
                : Optional.empty());
    begin(restored, offsets);
    return composer;
  }

  /**
   * Shards may have been raised since some offsets were saved. New feeds are read from the start.
   */
  private List<Long> ofOwnFeeds(List<Long> saved) {
    int savedShards = saved.size() * setup.shards() / setup.feeds();
    List<Long> offsets = new ArrayList<>();
    for (int feed = 0; feed < setup.feeds(); feed++) {
      int shard = feed % setup.shards();
      offsets.add(shard < savedShards ? saved.get(feed / setup.shards() * savedShards + shard) : 0);
    }
    return offsets;
  }

  private Composer newComposer() {
    return setup.ofRecounts()
        ? Composer.ofRecounts(setup.versions(), setup.shards(), setup.roomBytes())
        : new Composer(setup.versions(), setup.shards(), setup.roomBytes(), setup.lanes());
  }

  private void begin(Composer restored, List<Long> offsets) {
    composer = restored;
    assembler = new PaneAssembler(setup.shards(), offsets, setup.bufferBytes(), setup.lanes());
  }

  private boolean canBeSaved() {
    return composer.canBeSaved()
        && leadIn.filter(begun -> begun.query().hasOverdueWindows()).isEmpty();
  }

  private boolean isSnapshotDue() {
    if (leadIn.isPresent()) {
      return panesSinceSnapshot > 0 && log.nowMs() - savedMs >= LEAD_IN_SNAPSHOT_MS;
    }
    return panesSinceSnapshot >= MOST_PANES_BETWEEN_SNAPSHOTS
        || (panesSinceSnapshot >= FEWEST_PANES_BETWEEN_SNAPSHOTS && bytesUntilSnapshot <= 0);
  }

  private void saveSnapshot() {
    byte[] snapshot = snapshot();
    // This is reset even if saving fails, so that repeated attempts cannot delay windows for ever.
    panesSinceSnapshot = 0;
    bytesUntilSnapshot = snapshot.length;
    savedMs = log.nowMs();
    log.save(snapshot);
  }

  /** The writer gets its full size at once, since growing it would need a third copy in memory. */
  private byte[] snapshot() {
    composer.unprepare();
    int bytes = composer.bytes() + leadIn.map(begun -> begun.query().bytes()).orElse(0);
    WireWriter out = new WireWriter(bytes).number(SNAPSHOT_VERSION);
    composer.write(out.list(assembler.resumeOffsets(), (offset, to) -> to.number(offset)));
    leadIn.ifPresent(begun -> begun.write(out));
    return out.seal();
  }

  private boolean addNextPane() {
    assembler.follow(composer, log);
    Optional<List<PaneResult>> next = assembler.next(log);
    if (next.isEmpty()) {
      return false;
    }
    if (leadIn.isEmpty() && wantsRecountsOfNextPane()) {
      leadIn = composer.neededLeadIn();
      savedMs = log.nowMs();
    }
    if (leadIn.isPresent()) {
      return addPaneOf(leadIn.get());
    }
    if (assembler.isGone()) {
      next = readAgain(next.get());
      if (next.isEmpty()) {
        return false;
      }
    }
    panesSinceSnapshot++;
    bytesUntilSnapshot -= assembler.bytesOfNext();
    inHandClosedMs = composer.nextPaneMs() + composer.version().compiled().job().windowLengthMs();
    long beganMs = log.nowMs();
    inHand = composer.add(next.get(), this::isWanted);
    // The leader needs about as long as this replica did to build the windows, and as long again to
    // write them.
    waitingSinceMs = 2 * log.nowMs() - beganMs;
    return true;
  }

  /** Reads the next pane from the input, unless all the windows that draw on it are published. */
  private Optional<List<PaneResult>> readAgain(List<PaneResult> standIn) {
    Optional<String> query = composer.queryNeedingNextPaneAfter(publishedToMs);
    if (query.isEmpty()) {
      return Optional.of(standIn);
    }
    if (log.nowMs() - savedMs >= LEAD_IN_SNAPSHOT_MS) {
      bytesUntilSnapshot = 0;
    }
    return log.recount(composer.version(), query.get(), composer.nextPaneMs());
  }

  private boolean wantsRecountsOfNextPane() {
    return setup.ofRecounts() && composer.version().compiled().job().recounts() != Job.Recounts.OFF;
  }

  private boolean addPaneOf(LeadIn begun) {
    begun.giveUpIfOverdue(log.nowMs());
    if (begun.isDone()) {
      composer.adopt(begun);
      leadIn = Optional.empty();
      return true;
    }
    var panes = log.recount(composer.version(), begun.query().name(), begun.nextPaneMs());
    if (panes.isPresent()) {
      begun.add(panes.get());
      panesSinceSnapshot++;
    }
    return panes.isPresent();
  }

  private boolean isWanted(long paneEndMs, boolean wasInexact) {
    Job.Recounts setting = setup.versions().at(paneEndMs - 1).compiled().job().recounts();
    boolean needsRecount = wasInexact && setting != Job.Recounts.OFF;
    return paneEndMs > publishedToMs && (needsRecount || !setup.ofRecounts());
  }

  private boolean isBackingOff() {
    return log.nowMs() < rivalClaimedMs + backoffMs;
  }

  /**
   * Whether a standby should take over a window that the leader has not published. It waits as long
   * as it can, since fencing a leader that is merely slow adds to the delay.
   */
  private boolean isOverdue() {
    if (inHand.isEmpty()) {
      return false;
    }
    long dueMs = inHand.stream().mapToLong(ComposedWindow::dueMs).min().orElseThrow();
    long soonestMs = waitingSinceMs + LEADER_PATIENCE_MS;
    long claimMs =
        soonestMs < dueMs && backoffMs == BACKOFF_MS
            ? Math.max(soonestMs, dueMs - TAKEOVER_MS)
            : waitingSinceMs + backoffMs;
    if (claimMs < leaderWatchedUntilMs) { // So the leader is alive, and may yet be in time.
      claimMs = Math.max(dueMs, waitingSinceMs + backoffMs);
    }
    return log.nowMs() >= claimMs;
  }

  private void claim() {
    leads = true; // Until it hears of a later claim, which it may do before this call returns.
    claimBeganMs = log.nowMs();
    log.claim(records);
    claimBeganMs = -1;
    if (leads) {
      noteClaim();
      observer.claimed();
    }
  }

  private void noteClaim() {
    waitingSinceMs = log.nowMs();
    backoffMs = inHandWasClaimed ? Math.min(2 * backoffMs, LONGEST_BACKOFF_MS) : backoffMs;
    inHandWasClaimed = !inHand.isEmpty();
  }

  /**
   * Publishes the windows in hand. Just before the commit it checks again which are late, and
   * starts over if that has changed, so that no earlier pause can leave a late window unmarked.
   */
  private void publish() {
    long beganMs = log.nowMs();
    inHand = inHand.stream().map(this::flaggedIfStalled).toList();
    ComposerLedger ledger = ledgerAt(beganMs);
    long showsMs = beganMs;
    while (true) {
      long stampMs = log.write(inHand, ledger);
      long nowMs = log.nowMs();
      // The commit will take about as long as writing did. The log's stamp counts too, since this
      // machine's clock lags behind it after a suspension.
      long allowanceMs = Math.min(DeadlineSchedule.MOST_COMMIT_ALLOWANCE_MS, nowMs - beganMs);
      showsMs = Math.max(showsMs, Math.max(nowMs + allowanceMs, stampMs));
      if (ledgerAt(showsMs).equals(ledger)) {
        break;
      }
      log.abort();
      ledger = ledgerAt(showsMs);
    }
    log.commit();
    observer.published(inHand, ledger);
    records.published(ledger);
    log.confirm();
  }

  /**
   * A stall that outlasts the lateness makes even punctual events late. They are counted only after
   * their window is final, so the stall itself must flag it.
   */
  private ComposedWindow flaggedIfStalled(ComposedWindow window) {
    boolean mayBeFlagged =
        !setup.ofRecounts()
            && window.composition().eventTime().isPresent()
            && !setup.versions().at(inHandClosedMs - 1).compiled().job().rules().isBeforeFormat4();
    return mayBeFlagged && log.wasStalled(window.endMs(), window.closeMs())
        ? window.withLateInput()
        : window;
  }

  private ComposerLedger ledgerAt(long commitMs) {
    return ComposerLedger.of(
            inHandClosedMs, inHand, window -> !setup.ofRecounts() && window.isLate(commitMs))
        .withRoom(setup.roomBytes());
  }

  private void resign() {
    if (leads) {
      leads = false;
      log.resign();
    }
  }

  private final class Records implements ComposerLog.Listener {
    @Override
    public void pane(int feed, long offset, byte[] record) {
      assembler.accept(feed, offset, record);
    }

    @Override
    public void rivalClaimed() {
      resign();
      if (composer != null) { // A claim that is read during startup may be an old one.
        rivalClaimedMs = log.nowMs();
        noteClaim();
      }
    }

    @Override
    public void restarted() {
      hasRestarted = true;
      composer = null;
      leadIn = Optional.empty();
      inHand = List.of();
      publishedToMs = 0;
    }

    @Override
    public void published(ComposerLedger ledger) {
      publishedToMs = Math.max(publishedToMs, ledger.closedMs());
      if (inHandClosedMs <= publishedToMs && !inHand.isEmpty()) {
        long tookMs = log.nowMs() - waitingSinceMs;
        backoffMs = Math.max(BACKOFF_MS, Math.min(backoffMs, 2 * tookMs));
        inHandWasClaimed = false;
        inHand = List.of();
      }
    }
  }
}
