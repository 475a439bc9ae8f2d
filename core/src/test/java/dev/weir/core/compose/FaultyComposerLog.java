package dev.weir.core.compose;

import dev.weir.core.wire.MessageFragments;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** One replica's view of a log in memory. Any request may fail, before or after it takes effect. */
final class FaultyComposerLog implements ComposerLog {

  /** What all the replicas share. */
  static final class Topics {
    final List<List<byte[]>> feeds;
    final List<Published> published = new ArrayList<>();
    final SplittableRandom random;

    /** A claim is an empty entry. */
    private final List<Optional<ComposerLedger>> ledger = new ArrayList<>();

    Optional<byte[]> snapshot = Optional.empty();
    int epoch;

    /** Runs before each request, as if the replica were paused there. */
    Runnable meanwhile = () -> {};

    /** Runs while windows are being written. */
    Runnable whileWriting = () -> {};

    LongFunction<List<PaneResult>> leadIn;
    long nowMs;
    long finishedBeforeMs;
    long recountedBeforeMs;
    double failureRate;
    int fenced;
    int recordsRead;
    int messagesReadAgain;

    Topics(int feedCount, long seed) {
      feeds = Stream.<List<byte[]>>generate(ArrayList::new).limit(feedCount).toList();
      random = new SplittableRandom(seed);
    }
  }

  record Published(ComposedWindow window, boolean late, long committedMs) {}

  static final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Topics topics;
  private final long[] positions;
  private final boolean[] held;
  private int ledgerPosition;
  private int ownClaim = -1;
  private int epoch = -1;
  private List<ComposedWindow> written;
  private ComposerLedger writtenLedger;

  FaultyComposerLog(Topics topics) {
    this.topics = topics;
    positions = new long[topics.feeds.size()];
    held = new boolean[positions.length];
  }

  private void mayFail() {
    if (topics.random.nextDouble() < topics.failureRate) {
      throw new Failure();
    }
  }

  private void requireClaim() {
    mayFail();
    if (epoch != topics.epoch) {
      topics.fenced++;
      throw new Failure();
    }
  }

  @Override
  public long nowMs() {
    return topics.nowMs;
  }

  @Override
  public Optional<byte[]> open(Listener listener) {
    mayFail();
    readLedger(listener);
    return topics.snapshot;
  }

  private void readLedger(Listener listener) {
    while (ledgerPosition < topics.ledger.size()) {
      Optional<ComposerLedger> entry = topics.ledger.get(ledgerPosition++);
      if (entry.isPresent()) {
        listener.published(ComposerLedger.parse(entry.get().toBytes()).orElseThrow());
      } else if (ledgerPosition - 1 > ownClaim) {
        listener.rivalClaimed();
      }
    }
  }

  @Override
  public void readFrom(int feed, long offset) {
    positions[feed] = offset;
  }

  @Override
  public Optional<byte[]> messageAt(int feed, long offset) {
    mayFail();
    topics.messagesReadAgain++;
    MessageFragments fragments = new MessageFragments();
    return topics.feeds.get(feed).stream()
        .skip(offset)
        .flatMap(record -> fragments.join(record, offset).stream())
        .findFirst();
  }

  @Override
  public void hold(int feed, boolean hold) {
    held[feed] = hold;
  }

  @Override
  public boolean hasDeliveredAll(int feed, long versionMs) {
    return versionMs < topics.finishedBeforeMs && positions[feed] >= topics.feeds.get(feed).size();
  }

  @Override
  public boolean hasPassedRecount(int feed, long paneMs) {
    return paneMs < topics.recountedBeforeMs && positions[feed] >= topics.feeds.get(feed).size();
  }

  @Override
  public Optional<List<PaneResult>> recount(
      JobVersions.Version version, String query, long paneMs) {
    mayFail();
    return Optional.of(topics.leadIn.apply(paneMs));
  }

  @Override
  public void poll(long timeoutMs, Listener listener) {
    mayFail();
    if (topics.random.nextBoolean()) {
      readLedger(listener);
    }
    for (int feed = 0; feed < positions.length; feed++) {
      List<byte[]> records = topics.feeds.get(feed);
      for (int i = 0; i < 3 && !held[feed] && positions[feed] < records.size(); i++) {
        topics.recordsRead++;
        listener.pane(feed, positions[feed], records.get((int) positions[feed]++));
      }
    }
  }

  @Override
  public Reply claim(Listener listener) {
    mayFail();
    epoch = ++topics.epoch;
    ownClaim = topics.ledger.size();
    topics.ledger.add(Optional.empty());
    topics.meanwhile.run();
    mayFail();
    readLedger(listener);
    return Reply.of(ownClaim);
  }

  @Override
  public boolean holdsClaim() {
    return true;
  }

  @Override
  public Reply write(List<ComposedWindow> windows, ComposerLedger ledger) {
    topics.meanwhile.run();
    topics.whileWriting.run();
    requireClaim();
    written = windows;
    writtenLedger = ledger;
    return Reply.of(topics.nowMs);
  }

  @Override
  public Reply commit() {
    long requestedMs = topics.nowMs;
    topics.meanwhile.run();
    requireClaim();
    topics.ledger.add(Optional.of(writtenLedger));
    written.forEach(
        w -> topics.published.add(new Published(w, writtenLedger.marksLate(w), requestedMs)));
    mayFail();
    return Reply.of(0);
  }

  @Override
  public Reply abort() {
    requireClaim();
    return Reply.of(0);
  }

  @Override
  public void save(byte[] snapshot) {
    requireClaim();
    topics.snapshot = Optional.of(snapshot);
  }

  @Override
  public void resign() {
    epoch = -1;
  }
}
