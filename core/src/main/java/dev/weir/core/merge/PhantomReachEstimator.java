package dev.weir.core.merge;

import dev.weir.core.estimate.ConfidenceConstants;
import dev.weir.core.estimate.PeerOutlierAllowance;
import dev.weir.core.estimate.SkippedSumEstimate;
import dev.weir.core.merge.SkippedRangeExtrapolator.Clustering;

/**
 * The reach of the phantom that each group's bound on one source allows for, as the group's own
 * blocks, its past and its peers suggest it. Add every group before asking about any.
 */
final class PhantomReachEstimator {

  private static final double NEARLY_ALL = 0.99;
  private static final int ENOUGH_GROUPS = 20;

  /** Among some groups, those that were seen in only one block. */
  private static final class Loners {
    int among;
    int count;
    double worth;

    void add(double highestWorth, double wholeWorth) {
      among++;
      if (highestWorth > NEARLY_ALL * wholeWorth) {
        worth += highestWorth;
        count++;
      }
    }

    double meanWorth() {
      return worth / Math.max(1, count);
    }
  }

  private final int source;
  private final int groups;
  private final GroupHistory history;
  private final double phantoms;
  private final PeerOutlierAllowance peers;
  private final PeerSwings peerRises;
  private final LargeEventAllowance tail;
  private final RareEventAllowance rare;

  // Over all groups, for one that has no row.
  private double highestExposure = Double.NEGATIVE_INFINITY;
  private double meanEventWorth;
  private final Loners loners = new Loners();

  /** Without thin series. If a partition was sampled in one block, all its groups seem lone. */
  private final Loners firmLoners = new Loners();

  PhantomReachEstimator(
      int source,
      int groups,
      GroupHistory history,
      RareEventAllowance rare,
      LargeEventAllowance tail,
      double statedConfidence) {
    this.rare = rare;
    this.source = source;
    this.groups = groups;
    this.history = history;
    phantoms = ConfidenceConstants.stated(statedConfidence).phantoms();
    peers = new PeerOutlierAllowance(statedConfidence);
    peerRises = new PeerSwings(history, GroupHistory.risesOf(source));
    this.tail = tail;
  }

  void add(GroupSums group) {
    SkippedSumEstimate skipped = group.extrapolation(source);
    peers.add(skipped, group.estimate(source), isNew(group), remembered(group));
    highestExposure = Math.max(highestExposure, skipped.exposure());
    meanEventWorth += skipped.eventWorth() / groups;
    double worth = group.estimator(source).scannedEstimate();
    loners.add(skipped.highestWorth(), worth);
    if (skipped.isFirm()) {
      firmLoners.add(skipped.highestWorth(), worth);
    }
  }

  /** The reach of a whole skipped block. */
  double ofBlock(GroupSums group) {
    SkippedSumEstimate skipped = group.extrapolation(source);
    double ofPast = skipped.exposure() * remembered(group);
    double ofPeers =
        Math.min(skipped.reachIfFew(), peers.reach(skipped, group.estimate(source), isNew(group)));
    return Math.max(skipped.reach(), Math.max(ofPast, ofPeers));
  }

  /**
   * The allowance for large events among a group's skipped ones. Those number as many as were
   * extrapolated, plus a few that the sample may not have shown.
   */
  double ofLargeEvent(GroupSums group) {
    double unseen = group.skippedEvents(source) + group.extrapolation(source).eventsUnshown();
    double ofTail = unseen > 0 ? tail.of(group, group.events(source), unseen) / phantoms : 0;
    return Math.max(ofTail, ofRareEvents(group));
  }

  /**
   * The reach of a skipped block that is worth far less than the estimate assumes.
   *
   * @param slot the source, or {@linkplain GroupHistory#ofAverage an average} of it
   */
  double ofDip(GroupSums group, int slot) {
    return group.extrapolation(source).exposure() * history.dip(group.number(), slot);
  }

  /** The same for one that is worth far more. */
  double ofRise(GroupSums group, int slot) {
    return group.extrapolation(source).exposure() * history.rise(group.number(), slot);
  }

  /** The reach of a batch of dear events, like those that other groups have had. */
  double ofPeersRise(GroupSums group) {
    return peerRises.reach(group, source);
  }

  /** The reach of the events that are so rare that the sample may show none in any group. */
  double ofRareEvents(GroupSums group) {
    return rare.of(group) / phantoms;
  }

  /**
   * The reach for a group that has no row. It may be in the partition that was read least. Its
   * blocks are assumed to be like a run of an average group's events, or like the groups that were
   * seen in only one block, or like the largest of the {@link LoneGroupLumps} of this window and
   * recent ones. If no group was seen at all, nothing is known.
   */
  double ofUnlisted(double meanExposure, Clustering clustering) {
    if (groups == 0) {
      return Double.POSITIVE_INFINITY;
    }
    double exposure = Math.max(meanExposure, highestExposure);
    Loners telling = firmLoners.among >= ENOUGH_GROUPS ? firmLoners : loners;
    double usual = Math.max(meanEventWorth * clustering.runLength(), telling.meanWorth());
    double block = Math.max(usual, Math.max(clustering.lump(), history.lump(source)));
    double ofEvents = Math.max(tail.ofAnyGroup(exposure), rare.ofFirstValues(exposure));
    return Math.max(exposure * block, ofEvents / phantoms);
  }

  private boolean isNew(GroupSums group) {
    return history.newGroups().get(group.number());
  }

  private double remembered(GroupSums group) {
    return history.outlier(group.number(), source);
  }
}
