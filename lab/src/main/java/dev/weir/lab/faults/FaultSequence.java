package dev.weir.lab.faults;

import dev.weir.lab.faults.model.FaultKind;
import dev.weir.lab.faults.model.FaultTarget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Faults that come one after another, each once the last one's victim is back. Faults overlap when
 * tracks run side by side. The cards are dealt like a deck, so all come up before any comes twice.
 *
 * @param aimsAtCloses whether all strike between 3 s before a close and 1 s after it
 */
record FaultSequence(List<Card> cards, boolean aimsAtCloses) {

  static final long WINDOW_MS = 10_000;

  /** A fault and whom it is for. */
  record Card(FaultKind fault, FaultTarget target) {}

  /**
   * One planned fault.
   *
   * @param phaseMs when it strikes, counted from a window's close; negative is before
   * @param dice the seed for its other choices
   */
  record Step(FaultKind fault, FaultTarget target, long phaseMs, long holdMs, long dice) {}

  /** Every one of the faults for every one of the targets. */
  static FaultSequence of(List<FaultTarget> targets, FaultKind... faults) {
    return new FaultSequence(
        Stream.of(faults).flatMap(f -> targets.stream().map(t -> new Card(f, t))).toList(), false);
  }

  FaultSequence and(FaultSequence other) {
    return new FaultSequence(
        Stream.concat(cards.stream(), other.cards.stream()).toList(), aimsAtCloses);
  }

  FaultSequence only(Predicate<FaultKind> wanted) {
    return new FaultSequence(
        cards.stream().filter(card -> wanted.test(card.fault())).toList(), aimsAtCloses);
  }

  FaultSequence aimedAtCloses() {
    return new FaultSequence(cards, true);
  }

  /** One pass through the deck. */
  List<Step> deal(Random random) {
    List<Card> deck = new ArrayList<>(cards);
    Collections.shuffle(deck, random);
    return deck.stream()
        .map(
            c ->
                new Step(
                    c.fault(),
                    c.target(),
                    aimsAtCloses ? random.nextLong(-3000, 1000) : phaseMs(random),
                    holdMs(c.fault(), random),
                    random.nextLong()))
        .toList();
  }

  /** Any phase can come up, but most are where a result is being finished and published. */
  private static long phaseMs(Random random) {
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> random.nextLong(-1000, 0);
      case 3, 4 -> random.nextLong(0, 250);
      case 5 -> random.nextLong(250, 1000);
      default -> random.nextLong(-WINDOW_MS + 2000, 2000);
    };
  }

  /** Even on a log scale, so that pauses near each timeout are as likely as long ones. */
  private static long holdMs(FaultKind fault, Random random) {
    double ratio = (fault.longestHoldMs + 1.0) / (fault.shortestHoldMs + 1.0);
    return Math.round(fault.shortestHoldMs * Math.pow(ratio, random.nextDouble()));
  }
}
