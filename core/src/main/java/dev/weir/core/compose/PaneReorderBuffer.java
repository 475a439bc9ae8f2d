package dev.weir.core.compose;

import dev.weir.core.wire.MessageFragments;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Puts the panes of one partition in order. After an outage a merger publishes the live pane before
 * its backlog, so the one that is wanted next may be far down the partition. When the buffer is
 * full it lets go of the latest panes, and reads them again when their turn comes. Of a very long
 * pane it holds only the header.
 */
final class PaneReorderBuffer {

  private static final int BYTES_PER_ENTRY = 200;
  private static final long NONE = Long.MAX_VALUE;

  record Held(long offset, PaneMessage message) {

    int bytes() {
      return BYTES_PER_ENTRY + message.bytes();
    }
  }

  private final long mostBytes;
  private final long longestPaneBytes;
  private final NavigableMap<Long, Held> held = new TreeMap<>();
  private MessageFragments fragments;
  private long bytes;
  private long nextOffset;
  private long wantedMs;
  private long wantedVersionMs;

  /** By version of the job, a time before which no further pane will come in this partition. */
  private final Map<Long, Long> settledBeforeMs = new HashMap<>();

  // The earliest pane that it has dropped for lack of room.
  private long releasedPaneMs = NONE;
  private long releasedOffset = NONE;

  PaneReorderBuffer(long mostBytes, long longestPaneBytes, long fromOffset) {
    this.longestPaneBytes = longestPaneBytes;
    fragments = new MessageFragments(longestPaneBytes);
    this.mostBytes = mostBytes;

    nextOffset = fromOffset;
  }

  /** Takes the partition's next record. */
  void accept(long offset, byte[] record) {
    nextOffset = offset + 1;
    fragments
        .join(record, offset)
        .flatMap(fragments.isCutShort() ? PaneMessage::parseHeader : PaneMessage::parse)
        .ifPresent(this::hold);
  }

  private void hold(PaneMessage message) {
    settledBeforeMs.merge(message.versionMs(), message.settledBeforeMs(), Math::max);
    Held next = new Held(fragments.firstOffset(), message);
    if (message.paneMs() >= wantedMs && held.putIfAbsent(message.paneMs(), next) == null) {
      bytes += next.bytes();
    }
    while (bytes > mostBytes && held.size() > 1) {
      Map.Entry<Long, Held> latest = held.pollLastEntry();
      bytes -= latest.getValue().bytes();
      releasedPaneMs = Math.min(releasedPaneMs, latest.getKey());
      releasedOffset = Math.min(releasedOffset, latest.getValue().offset());
    }
  }

  /**
   * The pane that is wanted next. It is empty if that has not come, or is of a version of the job
   * that the composer has not yet heard of.
   */
  Optional<PaneMessage> wanted() {
    return at(wantedMs).map(Held::message);
  }

  /** The pane that starts at a time, if it has come and is of the wanted one's version. */
  Optional<Held> at(long paneMs) {
    return Optional.ofNullable(held.get(paneMs))
        .filter(pane -> pane.message().versionMs() == wantedVersionMs);
  }

  /** Notes that the wanted pane's version will send nothing that has not been read. */
  void versionIsOver() {
    settledBeforeMs.put(wantedVersionMs, Long.MAX_VALUE);
  }

  /** Whether it is proven that the wanted pane will never be read. */
  boolean hasLostWanted() {
    long settledMs = settledBeforeMs.getOrDefault(wantedVersionMs, 0L);
    return !held.containsKey(wantedMs) && wantedMs < Math.min(settledMs, releasedPaneMs);
  }

  /** Whether it holds the wanted pane and is over half full, so that reading can pause. */
  boolean isSatisfied() {
    return held.containsKey(wantedMs) && bytes > mostBytes / 2;
  }

  /**
   * Sets the pane that is wanted next, and forgets earlier ones. If that pane may have been dropped
   * for lack of room, it returns the offset from which to read again.
   */
  OptionalLong want(long versionMs, long paneMs) {
    wantedVersionMs = versionMs;
    settledBeforeMs.keySet().removeIf(earlier -> earlier < versionMs);
    wantedMs = paneMs;
    held.headMap(paneMs).values().forEach(done -> bytes -= done.bytes());
    held.headMap(paneMs).clear();
    if (releasedPaneMs > paneMs) {
      return OptionalLong.empty();
    }
    nextOffset = Math.min(unreadOffset(), releasedOffset); // It may be reading again already.
    releasedPaneMs = NONE;
    releasedOffset = NONE;
    settledBeforeMs.clear();
    fragments = new MessageFragments(longestPaneBytes);
    return OptionalLong.of(nextOffset);
  }

  /** No pane that is still wanted begins before this offset. */
  long resumeOffset() {

    return held.values().stream()
        .mapToLong(Held::offset)
        .reduce(Math.min(unreadOffset(), releasedOffset), Math::min);
  }

  private long unreadOffset() {
    return fragments.isInsideMessage() ? fragments.firstOffset() : nextOffset;
  }
}
