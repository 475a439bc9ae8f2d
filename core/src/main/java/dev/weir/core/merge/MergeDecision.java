package dev.weir.core.merge;

import dev.weir.core.arrival.edge.WindowEdges;
import dev.weir.core.format.Migrations;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What a merger chose for one result. With the readers' sampling records and the input log, it
 * gives the same result again.
 *
 * @param method the {@link #METHOD} that made the result. Unless it {@link #canBeReplayed}, only
 *     the window, the shard, the input's id, what it used and its edges are read.
 * @param inputId the {@code InputIds} of the topics that the extents are in; empty if that is not
 *     known
 * @param used for each partition, where the window lies in it
 * @param partials the ids of those that were added, in the order of adding
 * @param room how many strata the merger had room for
 * @param past what earlier windows stood in for
 * @param late for each query, whether its answer is marked late
 * @param edges what the result says of its window's cuts
 */
public record MergeDecision(
    long windowMs,
    int shard,
    int method,
    String inputId,
    List<Used> used,
    List<Long> partials,
    int room,
    PriorWindowEvidence priorEvidence,
    PastStratumRates past,
    List<Boolean> late,
    WindowEdges edges) {

  /**
   * The version of the computation from partials to a result. Raise it with any change that could
   * move a digit, which includes adding a field to the published records. Replay declines the
   * windows of every other method.
   */
  public static final int METHOD = 29;

  /** From this method on, only the evidence at a record's end depends on the method. */
  private static final int FIRST_METHOD_OF_LAYOUT = 26;

  /** Reads the records of earlier layouts. See {@link Migrations}. */
  public interface OlderLayouts {
    /** Given a record that has been read as far as its method. */
    MergeDecision read(long windowMs, int shard, int method, WireReader in);
  }

  /**
   * What a result knew of one partition.
   *
   * @param lossy whether an unknown number of its events were lost
   * @param isSafe whether its leader said that the offsets which no partial covers are in the log,
   *     and behind no open transaction
   * @param stragglers how many offsets lie between the previous result's end and its start. If any
   *     do it is marked lossy, so that the result is flagged, though the log has lost nothing.
   * @param mayReach the log's end, if the extent ends where a search said that was not confirmed in
   *     time; otherwise 0
   */
  public record Used(
      int partition,
      boolean lossy,
      PartitionWindowOffsets extent,
      boolean isSafe,
      long stragglers,
      long mayReach) {

    /** One that follows no stragglers. */
    public Used(int partition, boolean lossy, PartitionWindowOffsets extent, boolean isSafe) {
      this(partition, lossy, extent, isSafe, 0, 0);
    }

    public Used numbered(int other) {
      return new Used(other, lossy, extent, isSafe, stragglers, mayReach);
    }

    Used reachingAtMost(long logEnd) {
      return new Used(partition, lossy, extent, isSafe, stragglers, logEnd);
    }

    /** Whether input is gone from the log. */
    public boolean isLost() {
      return lossy && stragglers == 0;
    }

    Used afterStragglers(long offsets) {
      return offsets == 0 ? this : new Used(partition, true, extent, false, offsets, 0);
    }

    Used asLossy() {
      return new Used(partition, true, extent, false);
    }

    /** With no known end, the result has no upper bound, but the window can still be recounted. */
    Used inDoubt() {
      return new Used(partition, lossy, extent.unclosed(), false, stragglers, 0);
    }

    /** The offsets of a partition that lost input may be those of another log. */
    PartitionWindowOffsets trustedExtent() {
      return isLost() ? PartitionWindowOffsets.UNKNOWN : extent;
    }

    private void write(WireWriter out) {
      extent.write(out.number(partition).flag(lossy));
      out.flag(isSafe).number(stragglers).number(mayReach);
    }

    private static Used read(WireReader in) {
      return new Used(
          in.integer(),
          in.flag(),
          PartitionWindowOffsets.read(in),
          in.flag(),
          in.number(),
          in.number());
    }
  }

  /** One whose window has sound edges. */
  public MergeDecision(
      long windowMs,
      int shard,
      int method,
      String inputId,
      List<Used> used,
      List<Long> partials,
      int room,
      PriorWindowEvidence priorEvidence,
      PastStratumRates past,
      List<Boolean> late) {
    this(
        windowMs,
        shard,
        method,
        inputId,
        used,
        partials,
        room,
        priorEvidence,
        past,
        late,
        WindowEdges.SOUND);
  }

  public MergeDecision withEdges(WindowEdges cut) {
    return new MergeDecision(
        windowMs, shard, method, inputId, used, partials, room, priorEvidence, past, late, cut);
  }

  MergeDecision withLate(List<Boolean> marks) {
    return new MergeDecision(
        windowMs, shard, method, inputId, used, partials, room, priorEvidence, past, marks, edges);
  }

  public MergeDecision withUsed(List<Used> some) {
    return new MergeDecision(
        windowMs, shard, method, inputId, some, partials, room, priorEvidence, past, late, edges);
  }

  public MergeDecision withInputId(String topicId) {
    return new MergeDecision(
        windowMs, shard, method, topicId, used, partials, room, priorEvidence, past, late, edges);
  }

  /** Whether this build would compute the same result from it. */
  public boolean canBeReplayed() {
    return method == METHOD;
  }

  /** One that says where its window lay, and cannot be replayed. */
  public static MergeDecision withoutEvidence(
      long windowMs, int shard, int method, String inputId, List<Used> used, WindowEdges edges) {
    var none = new PriorWindowEvidence(0, List.of(), List.of());
    return new MergeDecision(
        windowMs,
        shard,
        method,
        inputId,
        used,
        List.of(),
        0,
        none,
        PastStratumRates.NONE,
        List.of(),
        edges);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(windowMs).number(shard).number(method);
    out.text(inputId).list(used, Used::write);
    edges.write(out);
    out.list(partials, (id, to) -> to.word(id)).list(late, (is, to) -> to.flag(is)).number(room);
    priorEvidence.write(out);
    past.write(out);
    return out.seal();
  }

  public static Optional<MergeDecision> parse(byte[] bytes) {
    return WireReader.parse(bytes, MergeDecision::read);
  }

  private static MergeDecision read(WireReader in) {
    long windowMs = in.number();
    int shard = in.integer();
    int method = in.integer();
    if (method < FIRST_METHOD_OF_LAYOUT) {
      return Migrations.of(OlderLayouts.class)
          .map(older -> older.read(windowMs, shard, method, in))
          .orElse(null);
    }
    String inputId = Objects.requireNonNull(in.text());
    List<Used> used = in.list(Used::read);
    WindowEdges edges = WindowEdges.read(in);
    if (method != METHOD) {
      return withoutEvidence(windowMs, shard, method, inputId, used, edges);
    }
    List<Long> partials = in.list(WireReader::word);
    List<Boolean> late = in.list(WireReader::flag);
    int room = in.integer();
    var evidence = PriorWindowEvidence.read(in);
    var past = PastStratumRates.read(in);
    return in.last(
        new MergeDecision(
            windowMs, shard, method, inputId, used, partials, room, evidence, past, late, edges));
  }
}
