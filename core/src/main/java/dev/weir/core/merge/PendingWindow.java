package dev.weir.core.merge;

import dev.weir.core.sample.LossNote;
import dev.weir.core.sample.OffsetSpan;
import dev.weir.core.sample.Partial;
import dev.weir.core.slice.Gap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a merger holds of a window that is not yet published. */
final class PendingWindow {

  /** A window needs this many covered offsets for each missing one, or no plan is made from it. */
  private static final int COVERED_PER_MISSING = 10;

  /**
   * Partials that skipped are worth reading again if they have at most this share of the offsets.
   */
  private static final double MOST_READ_AGAIN = 0.35;

  /** A request for edges stands for a millisecond for each so many partials, up to a limit. */
  private static final int PARTIALS_PER_MS = 20;

  private static final long LONGEST_REQUEST_MS = 100;

  /**
   * By partition, whether what leaders say are recorded cuts, which overrule readers as no search
   * can.
   */
  private final IntPredicate edgesAreCuts;

  private final List<Partial> partials = new ArrayList<>();
  private final Map<Long, Long> offsetsById = new HashMap<>();
  private final Map<Integer, LeaderWindowOffsets> edges = new HashMap<>();

  /** By id, what partials that it does not hold have said of losses. */
  private final Map<Long, List<OffsetSpan>> notedById = new LinkedHashMap<>();

  /** The partitions whose edges it knows only from the shard's other replica. */
  private final Set<Integer> relayed = new TreeSet<>();

  /**
   * The partitions in which some span reaches the window's end. No partials need be selected until
   * all do.
   */
  private final BitSet closed = new BitSet();

  /** By partition, where the last span that came ended. */
  private final Map<Integer, Long> reached = new HashMap<>();

  /** Whether every span has adjoined the last, so that it can lack nothing but tails. */
  private boolean isRegular = true;

  private PartialSelection selection;
  private List<Partial> lastChosen = List.of();

  private LeaderWindowOffsets.Request lastRequest;
  private long requestedMs;
  private long judgedMs;

  /** Whether any of its edges is a cut. */
  private boolean hasCuts;

  /** The number of partitions for which {@link #finished} was worked out; negative if stale. */
  private int finishedFor = -1;

  private boolean finished;
  private boolean hasLeftOut;

  // The offsets in all its partials, and in those that skipped.
  private long offsets;
  private long sampledOffsets;

  final PartialsToAdd toAdd = new PartialsToAdd();

  long firstOffset = Long.MAX_VALUE;
  long dueSinceMs = Long.MAX_VALUE;

  /** When its edges were first asked for; 0 if they never were. */
  long askedMs;

  /** When its last partial came. */
  long heardMs;

  Merger.Draft draft;

  /** How often writing its result has failed after a long time. */
  int slowFailures;

  /** The room that its sums get since then; 0 for the usual. */
  int lessRoom;

  // The extents of its published neighbours, where the ledger does not have them. Empty if unknown.
  List<PartitionWindowOffsets> predecessor = List.of();
  List<PartitionWindowOffsets> successor = List.of();

  /** The extents of the last window before it that is published, though that may be long before. */
  List<PartitionWindowOffsets> earlier = List.of();

  PendingWindow(IntPredicate edgesAreCuts) {
    this.edgesAreCuts = edgesAreCuts;
  }

  /**
   * Whether a partial is new. A finished window wants only those that report a loss or may end its
   * skipping.
   */
  boolean wants(Partial partial, int partitions) {
    boolean needless =
        finishedFor == partitions && finished && !partial.reportsLoss() && !mayBeReadAgain();
    return !needless && !offsetsById.containsKey(partial.header().id());
  }

  /** Takes a partial that it {@link #wants}. */
  void add(Partial partial, long offset, long nowMs) {
    offsetsById.put(partial.header().id(), offset);
    notedById.remove(partial.header().id());
    partials.add(partial);
    noteEnds(partial.spans());
    toAdd.add(partial, nowMs);
    for (OffsetSpan span : partial.spans()) {
      offsets += span.length();
      sampledOffsets += partial.ranges().isEmpty() ? 0 : span.length();
      Long before = reached.put(span.partition(), span.to());
      isRegular &= before == null ? span.opens() : before == span.from();
    }
    firstOffset = Math.min(firstOffset, offset);
    if (selection != null && selection.extend(partial)) {
      choiceChanged();
    } else {
      partialsChanged();
    }
  }

  /** Notes a partial that came, and is not kept. */
  void leaveOut(Partial partial) {
    hasLeftOut = true;
    noteEnds(partial.spans());
    LossNote.of(partial.header()).ifPresent(this::hear);
  }

  /** Takes the note of a partial, which stands for it unless the partial itself comes. */
  void hear(LossNote note) {
    if (!offsetsById.containsKey(note.partialId())) {
      keep(note);
    }
  }

  private void keep(LossNote note) {
    if (notedById.putIfAbsent(note.partialId(), note.spans()) == null) {
      noteEnds(note.spans());
      partialsChanged();
    }
  }

  private List<OffsetSpan> noted() {
    return notedById.values().stream().flatMap(List::stream).toList();
  }

  private void noteEnds(List<OffsetSpan> spans) {
    spans.stream().filter(OffsetSpan::closes).forEach(span -> closed.set(span.partition()));
  }

  /** Whether its readers are done, and some of what they sent was left out. */
  boolean willStayIncomplete(int partitions) {
    return hasLeftOut && isClosed(partitions);
  }

  /** Takes a partial out for good, and gives its offset. */
  long discard(Partial partial) {
    partials.remove(partial);
    toAdd.remove(partial);
    isRegular = false;
    LossNote.of(partial.header()).ifPresent(this::keep);
    partialsChanged();
    return offsetsById.get(partial.header().id());
  }

  private void partialsChanged() {
    lastChosen = selection == null ? lastChosen : selection.partials();
    selection = null;
    choiceChanged();
  }

  private void choiceChanged() {
    finishedFor = -1;
    draft = null;
  }

  /** Whether readers have reached its end in every partition, and so have moved on. */
  boolean isClosed(int partitions) {
    return closed.nextClearBit(0) >= partitions;
  }

  /** Whether a reader has lost or doubted some of its input, which no later reading undoes. */
  boolean isLeftToRecount() {
    return !notedById.isEmpty()
        || partials.stream()
            .flatMap(partial -> partial.spans().stream())
            .anyMatch(span -> span.lossy() || span.doubt() != OffsetSpan.Doubt.NONE);
  }

  void hear(Map<Integer, LeaderWindowOffsets> found) {
    relayed.removeAll(found.keySet());
    take(found);
  }

  /** The same at second hand, which counts only until it has an answer of its own. */
  void hearRelayed(Map<Integer, LeaderWindowOffsets> found) {
    Map<Integer, LeaderWindowOffsets> wanted = new HashMap<>(found);
    wanted.keySet().removeIf(p -> edges.containsKey(p) && !relayed.contains(p));
    relayed.addAll(wanted.keySet());
    take(wanted);
  }

  private void take(Map<Integer, LeaderWindowOffsets> found) {
    boolean hasNewCut = false;
    for (var each : found.entrySet()) {
      int partition = each.getKey();
      if (!each.getValue().equals(edges.put(partition, each.getValue()))) {
        hasNewCut |= edgesAreCuts.test(partition);
        draft = draft != null && cover().isWhole(partition) ? draft : null;
      }
    }
    hasCuts |= hasNewCut;
    if (hasNewCut && partials.stream().anyMatch(this::reachesPastCut)) {
      partialsChanged();
    }
  }

  /** Takes what its predecessor's result knew of each partition, which may be nothing. */
  void follows(List<MergeDecision.Used> published) {
    predecessor = meet(published);
  }

  /** The same for its successor. */
  void precedes(List<MergeDecision.Used> published) {
    successor = meet(published);
  }

  private List<PartitionWindowOffsets> meet(List<MergeDecision.Used> published) {
    draft = published.isEmpty() ? draft : null;
    return published.stream().map(MergeDecision.Used::trustedExtent).toList();
  }

  List<Partial> partials() {
    return partials;
  }

  /** Whether some of its partials have skipped, and so few that idle readers might replace them. */
  boolean hasFewSamples() {
    return sampledOffsets > 0 && (double) sampledOffsets <= MOST_READ_AGAIN * (double) offsets;
  }

  private boolean mayBeReadAgain() {
    return hasFewSamples() && !hasLeftOut && cover().skipsAny();
  }

  /** Whether some helper is evidently at that. */
  boolean isBeingReadAgain() {
    return toAdd.hasHelpersPartial()
        && mayBeReadAgain()
        && cover().partials().size() < partials.size();
  }

  /** The offsets that only such partials cover. */
  Stream<Gap> worthReadingAgain(long windowMs, int partitions) {
    if (!mayBeReadAgain()) {
      return Stream.empty();
    }
    PartialSelection whole =
        PartialSelection.of(
            partials, noted(), each -> each.ranges().isEmpty() && !reachesPastCut(each), List.of());
    return IntStream.range(0, partitions)
        .boxed()
        .flatMap(partition -> whole.gaps(windowMs, partition, false).stream())
        .flatMap(gap -> cover().coveredStartOf(gap).stream());
  }

  PartialSelection cover() {
    if (selection == null) {
      selection =
          PartialSelection.of(partials, noted(), partial -> !reachesPastCut(partial), lastChosen);
    }
    return selection;
  }

  /** Its reader withdraws such a partial, but may be too late, or gone. */
  private boolean reachesPastCut(Partial partial) {
    return hasCuts && partial.spans().stream().anyMatch(this::reachesPastCut);
  }

  private boolean reachesPastCut(OffsetSpan span) {
    LeaderWindowOffsets told = edges.getOrDefault(span.partition(), LeaderWindowOffsets.WITHDRAWN);
    return told.to() >= 0
        && span.length() > 0
        && span.to() > told.to()
        && edgesAreCuts.test(span.partition());
  }

  /** The same, but among hundreds of partials it does not choose again after each new one. */
  boolean isKnownToBeFinished(int partitions, long nowMs) {
    if (finishedFor != partitions && isClosed(partitions)) {
      if (Math.abs(nowMs - judgedMs) < standsMs()) {
        return false;
      }
      judgedMs = nowMs;
    }
    return isFinished(partitions);
  }

  /** For how long an answer that took a choice among all partials is used. */
  private long standsMs() {
    return Math.min(LONGEST_REQUEST_MS, partials.size() / PARTIALS_PER_MS);
  }

  boolean isFinished(int partitions) {
    if (finishedFor != partitions) {
      finishedFor = partitions;
      finished = closed.nextClearBit(0) >= partitions && cover().isFinished(partitions);
    }
    return finished;
  }

  /** What another reading could add. That is nothing once a partial has been left out. */
  Stream<Gap> gaps(long windowMs, int partitions, boolean withTails, boolean withUnreadable) {
    if (hasLeftOut || (isRegular && !withTails) || isFinished(partitions)) {
      return Stream.empty();
    }
    return IntStream.range(0, partitions)
        .boxed()
        .flatMap(partition -> cover().gaps(windowMs, partition, withUnreadable).stream())
        .filter(gap -> withTails || !gap.isTail());
  }

  /** Whether readers have left offsets out, or withdrawn them, so that leaders must count them. */
  boolean needsCount(int partitions) {
    return !isFinished(partitions) || cover().hasWithdrawal();
  }

  /** Whether it has asked about a partition whose end neither a reader nor a leader has given. */
  boolean lacksAnswer(int partitions) {
    return askedMs > 0
        && IntStream.range(0, partitions)
            .anyMatch(p -> !closed.get(p) && !edges.containsKey(p) && !cover().isLossy(p));
  }

  /** Whether the extent of every partition that has lost nothing is known. */
  boolean isCounted(int partitions, IntFunction<PartitionWindowOffsets> before) {
    return IntStream.range(0, partitions)
        .mapToObj(p -> used(p, before.apply(p)))
        .allMatch(each -> each.lossy() || each.extent().isBounded());
  }

  /**
   * Whether to plan from it. In a large cluster few windows are complete, and one that lacks a
   * little is as good a guide.
   */
  boolean isWorthLearning() {
    OffsetCoverage coverage = draft.sums().coverage();
    return draft.isWhole()
        || (coverage.missing().isPresent()
            && coverage.gaps() * COVERED_PER_MISSING <= coverage.covered());
  }

  /**
   * What to ask leaders, given each partition's extent in the window before. That takes a choice
   * among all partials, which is too dear to make after each of thousands.
   */
  LeaderWindowOffsets.Request request(
      long windowMs, int partitions, IntFunction<PartitionWindowOffsets> before, long nowMs) {
    askedMs = askedMs == 0 ? nowMs : askedMs;
    if (lastRequest != null && Math.abs(nowMs - requestedMs) < standsMs()) {
      return lastRequest;
    }
    Set<Integer> wanted = new TreeSet<>();
    Set<Integer> lackingStart = new TreeSet<>();
    for (int p = 0; p < partitions; p++) {
      if (!cover().isWhole(p) && !cover().isLossy(p)) {
        wanted.add(p);
        if (!cover().extent(p).hasStart() && !before.apply(p).closed()) {
          lackingStart.add(p);
        }
      }
    }
    requestedMs = nowMs;
    lastRequest = new LeaderWindowOffsets.Request(windowMs, wanted, lackingStart);
    return lastRequest;
  }

  /** What is known of every partition, checked against the windows on either side. */
  List<MergeDecision.Used> used(
      int partitions, IntFunction<PartitionWindowOffsets> before, boolean isBeforeFinal) {
    var neighbours =
        new WindowNeighbours(
            before,
            isBeforeFinal,
            p -> p < successor.size() ? successor.get(p) : PartitionWindowOffsets.UNKNOWN);
    List<MergeDecision.Used> all = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      all.add(neighbours.check(used(partition, before.apply(partition))));
    }
    return all;
  }

  /**
   * All that is known of a partition. What its leader said is used only if it agrees with what the
   * readers saw, since a record with a false stamp can mislead a search by time.
   *
   * @param before the extent of the window before, whose end is this one's start
   */
  MergeDecision.Used used(int partition, PartitionWindowOffsets before) {
    long reached = partition < earlier.size() ? earlier.get(partition).to() : 0;
    PartitionWindowOffsets read = cover().extent(partition, Math.max(reached, before.to()));
    LeaderWindowOffsets told = edges.get(partition);
    boolean lossy = cover().isLossy(partition);
    if (told == null || lossy || cover().isWhole(partition)) {
      return new MergeDecision.Used(partition, lossy, read, false);
    }
    long earliest = before.closed() ? before.to() : PartitionWindowOffsets.UNKNOWN_START;
    long from = read.hasStart() ? read.from() : Math.max(earliest, told.from());
    boolean agrees =
        from != PartitionWindowOffsets.UNKNOWN_START
            && from <= Math.min(told.to(), cover().firstOffset(partition))
            && (read.closed() ? read.to() == told.to() : read.to() <= told.to())
            && cover().withdrawnAt(partition).orElse(told.to()) == told.to();
    if (!agrees) {
      return new MergeDecision.Used(partition, false, read, false);
    }
    boolean isSafe = told.isStable() && told.logStart() <= from;
    boolean isEndSeen = read.closed() || (read.to() == told.to() && told.to() == told.mayReach());
    boolean isClosed = told.isConfirmed() || isEndSeen;
    var extent = new PartitionWindowOffsets(from, told.to(), isClosed);
    return new MergeDecision.Used(partition, false, extent, isSafe)
        .reachingAtMost(isClosed ? 0 : told.mayReach());
  }
}
