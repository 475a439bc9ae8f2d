package dev.weir.core.compose;

import dev.weir.core.job.CompiledJob;
import dev.weir.core.merge.Result;
import dev.weir.core.recount.RecountBacklog.Need;
import dev.weir.core.recount.RecountResultBuilder;
import dev.weir.core.wire.MessageFragments;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;

/**
 * A {@link PaneResult} as it is sent through the panes topic, behind a header by which it can be
 * ordered without parsing its rows.
 */
public final class PaneMessage {

  private static final int VERSION = 1;

  private final long versionMs;
  private final long paneMs;
  private final Need need;
  private final long settledBeforeMs;
  private final int bytes;

  /** Null if only the header was read. */
  private final byte[] pane;

  private PaneMessage(long versionMs, long paneMs, Need need, long settledBeforeMs, byte[] pane) {
    this(versionMs, paneMs, need, settledBeforeMs, pane.length, pane);
  }

  private PaneMessage(
      long versionMs, long paneMs, Need need, long settledBeforeMs, int bytes, byte[] pane) {
    this.bytes = bytes;
    this.versionMs = versionMs;
    this.paneMs = paneMs;
    this.need = need;
    this.settledBeforeMs = settledBeforeMs;
    this.pane = pane;
  }

  /**
   * From a merger's result, with the answers to all the job's queries.
   *
   * @param versionMs when the version of the job that made it began
   */
  public static PaneMessage of(long versionMs, Result result) {
    return new PaneMessage(
        versionMs, result.windowMs(), needOf(result), 0, PaneResult.of(result).toBytes());
  }

  public static PaneMessage ofRecount(long versionMs, PaneResult pane) {
    return new PaneMessage(versionMs, pane.result().windowMs(), Need.NONE, 0, pane.toBytes());
  }

  /**
   * Any sampled pane counts as degraded, since a window that holds it may be degraded even if the
   * pane is not.
   */
  private static Need needOf(Result result) {
    if (result.eventsMissing().orElse(1) > 0 || !result.edges().isKnown()) {
      return Need.OPEN;
    }
    return result.answers().stream().allMatch(RecountResultBuilder::isExact)
        ? Need.NONE
        : Need.DEGRADED;
  }

  /**
   * A copy which states that the shard has already sent all of this version's panes before a time.
   * That time is capped at this pane's start, since later panes may belong to another version.
   */
  public PaneMessage settledBefore(long timeMs) {
    return new PaneMessage(versionMs, paneMs, need, Math.min(timeMs, paneMs), pane);
  }

  public long paneMs() {
    return paneMs;
  }

  /** How badly the pane needs a recount. */
  public Need need() {
    return need;
  }

  public long versionMs() {
    return versionMs;
  }

  public long settledBeforeMs() {
    return settledBeforeMs;
  }

  int bytes() {
    return bytes;
  }

  boolean isOnlyHeader() {
    return pane == null;
  }

  public Optional<PaneResult> pane(CompiledJob compiled) {
    return PaneResult.parse(compiled, pane);
  }

  /** The values of its records, which {@link MessageFragments} joins again. */
  public List<byte[]> toRecords() {
    WireWriter out =
        new WireWriter(pane.length + 64).number(VERSION).number(versionMs).number(paneMs);
    return MessageFragments.split(out.text(need.name()).number(settledBeforeMs).bytes(pane).seal());
  }

  public static Optional<PaneMessage> parse(byte[] joined) {
    return WireReader.parse(
        joined,
        in ->
            in.number() == VERSION
                ? in.last(
                    new PaneMessage(
                        in.number(), in.number(), Need.valueOf(in.text()), in.number(), in.bytes()))
                : null);
  }

  /** The header alone, from the beginning of a message. */
  static Optional<PaneMessage> parseHeader(byte[] beginning) {
    WireReader in = new WireReader(beginning);
    try {
      return in.number() == VERSION
          ? Optional.of(
              new PaneMessage(
                  in.number(),
                  in.number(),
                  Need.valueOf(in.text()),
                  in.number(),
                  in.integer(),
                  null))
          : Optional.empty();
    } catch (RuntimeException malformed) {
      return Optional.empty();
    }
  }
}
