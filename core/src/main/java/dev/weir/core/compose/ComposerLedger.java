package dev.weir.core.compose;

import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a composer has published. It is written in the same transaction as the windows, and since
 * they are published in the order in which they close, one time identifies them all.
 *
 * @param closedMs every window that closes by this time is published
 * @param notes for replay, on the windows that closed at that time: the name of each query whose
 *     window was marked late, each window that was flagged for late input or too many groups, a
 *     fingerprint of each window that may have lacked a pane, one of each window's bounds, and the
 *     composer's room. They share a list because older builds refuse a longer record, and pass over
 *     what names no query.
 */
public record ComposerLedger(long closedMs, List<String> notes) {

  private static final int VERSION = 1;

  /** No query's name has it. */
  private static final String FINGERPRINT = "#";

  private static final String CROWDED = "too_many_groups";
  private static final String ROOM = "##room ";

  /** Only if the room has changed. Older builds know just the note above. */
  private static final String ROOMS = "##rooms ";

  public static ComposerLedger of(
      long closedMs, List<ComposedWindow> windows, Predicate<ComposedWindow> isLate) {
    Stream<String> late = windows.stream().filter(isLate).map(ComposedWindow::query);
    Stream<String> fingerprints =
        windows.stream()
            .filter(window -> window.result().eventsMissing().isEmpty())
            .map(ComposerLedger::fingerprintOf);
    Stream<String> bounds = windows.stream().map(ComposerLedger::boundsOf);
    Stream<String> lateInput =
        windows.stream()
            .filter(window -> window.answer().reasons().contains(Result.Reason.LATE_INPUT))
            .map(ComposerLedger::lateInputOf);
    Stream<String> crowded =
        windows.stream().filter(ComposerLedger::isCrowded).map(ComposerLedger::crowdingOf);
    return new ComposerLedger(
        closedMs,
        Stream.of(late, fingerprints, bounds, lateInput, crowded).flatMap(some -> some).toList());
  }

  /** The same, from a composer that had so much room for its slices. */
  public ComposerLedger withRooms(RoomHistory rooms) {
    List<String> all = new ArrayList<>(notes);
    if (rooms.bytes() != Composer.LEAST_ROOM_BYTES) {
      all.add(ROOM + rooms.bytes());
    }
    if (!rooms.earlier().isEmpty()) {
      all.add(ROOMS + rooms.toText());
    }
    return new ComposerLedger(closedMs, List.copyOf(all));
  }

  /** The room with which a replay keeps the same groups. */
  public RoomHistory rooms() {
    return noteAfter(ROOMS)
        .or(() -> noteAfter(ROOM))
        .map(RoomHistory::parse)
        .orElse(RoomHistory.always(Composer.LEAST_ROOM_BYTES));
  }

  private Optional<String> noteAfter(String prefix) {
    return notes.stream()
        .filter(note -> note.startsWith(prefix))
        .map(note -> note.substring(prefix.length()))
        .findFirst();
  }

  /** Whether any of its windows dropped groups. If none did, more room gives the same windows. */
  public boolean hasCrowdedWindow() {
    return notes.stream().anyMatch(note -> note.endsWith(FINGERPRINT + CROWDED));
  }

  public boolean marksLate(ComposedWindow window) {
    return notes.contains(window.query());
  }

  /** A window that is composed again, with the flag that only its publisher could know of. */
  public ComposedWindow asFlagged(ComposedWindow window) {
    return notes.contains(lateInputOf(window)) ? window.withLateInput() : window;
  }

  private static String lateInputOf(ComposedWindow window) {
    return FINGERPRINT + nameOf(window) + "late_input";
  }

  /** Whether a window, composed again, differs because it or the published one dropped groups. */
  public boolean keptOtherGroupsThan(ComposedWindow window) {
    return (isCrowded(window) || notes.contains(crowdingOf(window))) && !hasTheBoundsOf(window);
  }

  private static boolean isCrowded(ComposedWindow window) {
    return window.answer().reasons().contains(Result.Reason.TOO_MANY_GROUPS);
  }

  private static String crowdingOf(ComposedWindow window) {
    return FINGERPRINT + nameOf(window) + CROWDED;
  }

  /** False if the published window lacked a pane that this one, composed again, has. */
  public boolean agreesWith(ComposedWindow window) {
    return notes.stream()
        .filter(note -> note.startsWith(nameOf(window)))
        .allMatch(fingerprintOf(window)::equals);
  }

  /**
   * Whether a window that is composed again has the bounds that were published. False if an older
   * build published it, since that left no fingerprint.
   */
  public boolean hasTheBoundsOf(ComposedWindow window) {
    return notes.contains(boundsOf(window));
  }

  /** It must not begin with {@link #nameOf}, by which every build finds the other fingerprint. */
  private static String boundsOf(ComposedWindow window) {
    long hash = 0;
    ResultRows rows = PaneRowsCodec.columnsOf(window.answer().rows());
    for (int row = 0; row < rows.size(); row++) {
      for (int measure = 0; measure < rows.measures(); measure++) {
        hash = plus(plus(hash, rows.low(row, measure)), rows.high(row, measure));
      }
    }
    for (Result.Unlisted most : new TreeMap<>(window.answer().unlisted()).values()) {
      hash = plus(plus(plus(hash, most.together()), most.each()), most.likely());
    }
    return FINGERPRINT + nameOf(window) + Long.toHexString(hash);
  }

  private static long plus(long hash, double figure) {
    return 31 * hash + Double.hashCode(figure);
  }

  /** One pane closes several windows of a query that is removed, or given a shorter lateness. */
  private static String nameOf(ComposedWindow window) {
    return window.query() + FINGERPRINT + window.endMs() + FINGERPRINT;
  }

  private static String fingerprintOf(ComposedWindow window) {
    long estimates = 0;
    ResultRows rows = PaneRowsCodec.columnsOf(window.answer().rows());
    for (int row = 0; row < rows.size(); row++) {
      for (int measure = 0; measure < rows.measures(); measure++) {
        estimates += Double.doubleToLongBits(rows.estimate(row, measure));
      }
    }
    Result result = window.result();
    return nameOf(window)
        + List.of(
            result.eventsMissing().orElse(-1), result.events(), result.eventsDecoded(), estimates);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(closedMs);
    return out.list(notes, (name, to) -> to.text(name)).seal();
  }

  public static Optional<ComposerLedger> parse(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in ->
            in.number() == VERSION
                ? in.last(new ComposerLedger(in.number(), in.list(WireReader::text)))
                : null);
  }
}
