package dev.weir.engine;

import dev.weir.core.compose.Composer;
import dev.weir.core.job.Job;
import dev.weir.query.table.FollowedTable;
import java.util.EnumSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Divides a node's heap so that all its tables can be full at once.
 *
 * <p>Composers come first, since they keep their groups for longest. The other uses that the node's
 * roles and the job have are cut in proportion until they fit. The gateway and the cuts outlive any
 * change of the job, so their shares follow the roles alone.
 *
 * @param historyBytes what the operator has given the gateway's results, if anything
 */
public record HeapBudget(
    long heapBytes, boolean reads, boolean merges, boolean serves, OptionalLong historyBytes) {

  /** The most heap that a composer's waiting panes take. */
  public static final long COMPOSERS_BUFFER_BYTES = 32 << 20;

  private static final long SHARED_FIRST_BYTES = 1L << 30;

  /** With so much more, all that is asked of the first gibibyte fits beside two composers. */
  private static final long UNSHARED_BYTES = 3L << 29;

  /**
   * Composers must leave the other uses this much. With less, ordinary windows would be flagged to
   * keep room that only a flood of groups takes.
   */
  private static final long LEAST_BESIDE_COMPOSERS_BYTES = 512 << 20;

  /**
   * Merging leaves so much, or two thirds of a smaller heap. An eighth of a small heap does not
   * hold the node's own objects, the fetches and results in hand, and the slabs that are partly
   * filled.
   */
  private static final long BESIDE_MERGING_BYTES = 144 << 20;

  /** Partials, which can spill instead, get none of so much free heap. */
  private static final long KEPT_FREE_BYTES = 256 << 20;

  private static final Set<HeapShare> OF_GATEWAY =
      EnumSet.of(HeapShare.GATEWAY_HISTORY, HeapShare.GATEWAY_TOTALS);

  /** For this process. */
  public static HeapBudget of(
      boolean reads, boolean merges, boolean serves, OptionalLong historyBytes) {
    return new HeapBudget(Runtime.getRuntime().maxMemory(), reads, merges, serves, historyBytes);
  }

  /** The smallest heap in which all the tables of a node that merges can be full at once. */
  public static long leastOfMerger(Job job, boolean serves) {
    return LongStream.iterate(0, bytes -> bytes + (16 << 20))
        .filter(bytes -> new HeapBudget(bytes, true, true, serves, OptionalLong.empty()).fits(job))
        .findFirst()
        .orElseThrow();
  }

  private boolean fits(Job job) {
    return totalBytes(job) <= usableBytes();
  }

  /** A composer's room for slices: a sixteenth of the heap beyond its first gibibyte. */
  public long composerRoomBytes() {
    long bytes = (heapBytes - SHARED_FIRST_BYTES) / 16;
    // In steps, so that nodes of nearly the same size keep the same groups.
    bytes -= bytes % (Composer.LEAST_ROOM_BYTES / 6);
    return Math.max(Composer.LEAST_ROOM_BYTES, Math.min(Composer.MOST_ROOM_BYTES, bytes));
  }

  private long composersBytes(Job job) {
    return job.composes()
        ? composersBytes(job.recounts() != Job.Recounts.OFF, composerRoomBytes())
        : 0;
  }

  /** The most heap for a composer of results, and perhaps one of recounts, on a small node. */
  public static long composersBytes(boolean recounts) {
    return composersBytes(recounts, Composer.LEAST_ROOM_BYTES);
  }

  private static long composersBytes(boolean recounts, long roomBytes) {
    return (recounts ? 2 : 1) * (Composer.PEAK_OVER_ROOM * roomBytes + COMPOSERS_BUFFER_BYTES);
  }

  /** What the gateway's results may take. Its totals take no more than that. */
  public long gatewayHistoryBytes() {
    return historyBytes.orElse(lasting(HeapShare.GATEWAY_HISTORY));
  }

  public long cutsBytes() {
    return reads || merges ? lasting(HeapShare.CUTS) : 0;
  }

  /** What one of the readers' or mergers' uses may take. */
  public long bytes(HeapShare share, Job job) {
    Set<HeapShare> uses = uses(job);
    long leftBytes = usableBytes() - gatewayBytes() - cutsBytes();
    long besideComposersBytes = leftBytes - (merges ? composersBytes(job) : 0);
    long leastBytes = Math.max(heapBytes / 8, Math.min(leftBytes, LEAST_BESIDE_COMPOSERS_BYTES));
    uses.add(share); // Such as a recount that an earlier version of the job still needs.
    return cutToFit(share, uses, Math.max(leastBytes, besideComposersBytes));
  }

  /**
   * How a node that merges divides its heap, in all shards together.
   *
   * @param sumsBytes for the room of live windows
   * @param partialsBytes for the partials that do not spill
   * @param recountBytes for the room of a recount
   */
  public record Merging(long sumsBytes, long partialsBytes, long recountBytes) {}

  /**
   * Divides the mergers' and the recount's shares, and what no use has asked for.
   *
   * <p>Live windows come first, since groups that do not fit lose their rows. Their peak takes the
   * free heap, and then up to half of the partials' part, which only spill sooner. A recount's peak
   * has what is left, and in less room it makes more passes. A node that does not read gives
   * partials up to half of the rest, since those of many readers are several times as large as
   * their sums.
   *
   * @param peakOverRoom as {@link dev.weir.core.merge.WindowRoom#peakOverRoom}
   */
  public Merging merging(Job job, double peakOverRoom) {
    boolean recounts = job.recounts() != Job.Recounts.OFF;
    long askedBytes =
        bytes(HeapShare.MERGERS, job) + (recounts ? bytes(HeapShare.RECOUNT, job) : 0);
    long mostBytes = Math.max(heapBytes / 3, heapBytes - BESIDE_MERGING_BYTES);
    double given = Math.min(1, (double) mostBytes / (double) askedBytes);
    long halfBytes = (long) (given * (double) bytes(HeapShare.MERGERS, job)) / 2;
    long freeBytes = Math.max(0, Math.min(usableBytes() - totalBytes(job), mostBytes - askedBytes));
    long sumsBytes = roomWithin(halfBytes, freeBytes + halfBytes / 2, peakOverRoom);
    freeBytes += halfBytes - (long) (peakOverRoom * (double) sumsBytes);

    long recountShare = (long) (given * (double) bytes(HeapShare.RECOUNT, job));
    long recountBytes = roomWithin(recountShare, Math.max(0, freeBytes), peakOverRoom);
    if (recounts) {
      freeBytes += recountShare - (long) (peakOverRoom * (double) recountBytes);
    }
    long mostSpareBytes = reads ? 0 : HeapShare.READERS_STRATA.of(sharedBytes());
    long restBytes = Math.max(0, freeBytes - KEPT_FREE_BYTES);
    long spareBytes = freeBytes < 0 ? freeBytes : Math.min(restBytes / 2, mostSpareBytes);
    return new Merging(sumsBytes, halfBytes + spareBytes, recountBytes);
  }

  /** The room, of at most its share, whose peak fits in that share and so much more. */
  private static long roomWithin(long shareBytes, long moreBytes, double peakOverRoom) {
    return Math.min(shareBytes, (long) ((double) (shareBytes + moreBytes) / peakOverRoom));
  }

  /** The most that all of the node's tables take at once. */
  public long totalBytes(Job job) {
    return gatewayBytes()
        + cutsBytes()
        + (merges ? composersBytes(job) : 0)
        + uses(job).stream().mapToLong(share -> bytes(share, job)).sum();
  }

  /** The rest is for code, the job's files, events in hand and the collector. */
  public long usableBytes() {
    return heapBytes - heapBytes / 8;
  }

  private long gatewayBytes() {
    long history = serves ? gatewayHistoryBytes() : 0;
    return history + Math.min(history, HeapShare.GATEWAY_TOTALS.of(heapBytes));
  }

  private long lasting(HeapShare share) {
    Set<HeapShare> uses = uses(true, false);
    uses.add(HeapShare.CUTS);
    uses.addAll(serves ? OF_GATEWAY : Set.of());
    return cutToFit(share, uses, usableBytes());
  }

  private Set<HeapShare> uses(Job job) {
    Set<HeapShare> uses = uses(job.recounts() != Job.Recounts.OFF, job.composes());
    if ((reads || merges) && !FollowedTable.of(job).isEmpty()) {
      uses.add(HeapShare.LOOKUP_TABLES);
    }
    if (merges && !job.deferredQueries().isEmpty()) {
      uses.add(HeapShare.UNIQUE);
    }
    return uses;
  }

  private Set<HeapShare> uses(boolean recounts, boolean composes) {
    Set<HeapShare> uses = EnumSet.noneOf(HeapShare.class);
    if (reads) {
      uses.addAll(Set.of(HeapShare.READERS_STRATA, HeapShare.READERS_OUTBOXES));
    }
    if (merges) {
      uses.add(HeapShare.MERGERS);
    }
    if (merges && recounts) {
      uses.add(HeapShare.RECOUNT);
    }
    if (merges && recounts && composes) {
      uses.add(HeapShare.LEAD_IN_RECOUNT);
    }
    return uses;
  }

  private long cutToFit(HeapShare share, Set<HeapShare> uses, long roomBytes) {
    long askedBytes = uses.stream().mapToLong(use -> use.of(sharedBytes())).sum();
    return (long) (Math.min(1, (double) roomBytes / askedBytes) * share.of(sharedBytes()));
  }

  /** The part of the heap of which the uses ask their shares. */
  private long sharedBytes() {
    return reads || merges
        ? Math.max(Math.min(heapBytes, SHARED_FIRST_BYTES), heapBytes - UNSHARED_BYTES)
        : heapBytes;
  }
}
