package dev.weir.gateway.budget;

import dev.weir.core.job.Budget;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.table.SortableName;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** One group's row of a budget's table. A change of the row makes a new one. */
public final class Allotment {

  /** The one that results are in, and the one before. */
  private static final int PERIODS_JUDGED = 2;

  /**
   * What the row says.
   *
   * @param limit NaN if it is null, which is no limit
   * @param sinceMs null for the start of the job
   * @param isBad whether a cell that the budget reads is missing or illegal
   */
  record Terms(GroupKeyValues group, double limit, ZoneId zone, Long sinceMs, boolean isBad) {
    static Terms bad(GroupKeyValues group) {
      return new Terms(group, Double.NaN, ZoneOffset.UTC, null, true);
    }

    Terms of(GroupKeyValues other) {
      return new Terms(other, limit, zone, sinceMs, isBad);
    }
  }

  private record Former(
      Terms terms, ChangeTime made, Terms lastSeen, long untilMs, long cutFromMs) {
    Former endingBy(long timeMs) {
      return new Former(terms, made, lastSeen, Math.min(untilMs, timeMs), cutFromMs);
    }

    boolean sawEndOf(Budget.Period length) {
      return length != Budget.Period.LIFETIME
          && !terms.isBad
          && made.stampedMs() < BudgetPeriod.holding(untilMs, length, terms.zone).startMs();
    }
  }

  /** A standing, and the state of the store that it was worked out from. */
  record Known(long toMs, long revision, Standing standing) {}

  final Terms terms;

  /** Its group, as the tables of totals spell it. */
  final byte[] name;

  /** When the row came to say this. */
  private final ChangeTime made;

  /**
   * What a gateway last saw it say, if a period ended between this change's stamp and its finding;
   * or else null. That period may have ended with either.
   */
  private final Terms lastSeen;

  /** If its limit was a cut, when the higher one had been set; or else 0. */
  final long cutFromMs;

  /** What it said when earlier periods ended, from the latest. */
  private final List<Former> formers;

  // Shared by all requests and streams. Each is null until one asks.
  private volatile Known known;
  private volatile Known knownHidingOthers;

  // The alert judge owns these: how much more the group may spend before it is worth another look,
  // which is NaN before the first, and the end of the period for which that holds.
  double headroom = Double.NaN;
  long headroomUntilMs = BudgetPeriod.NEVER;

  /** For a group that had no row. */
  Allotment(Terms terms, ChangeTime made) {
    this(terms, made, null, 0, List.of());
  }

  private Allotment(
      Terms terms, ChangeTime made, Terms lastSeen, long cutFromMs, List<Former> formers) {
    this.terms = terms;
    name = SortableName.spell(terms.group.toArray());
    this.made = made;
    this.lastSeen = lastSeen;
    this.cutFromMs = cutFromMs;
    this.formers = formers;
  }

  /** The row that takes its place at some time, which may be before its own. */
  Allotment changedTo(Terms next, ChangeTime at, Budget.Period length) {
    long atMs = at.stampedMs();
    List<Former> kept =
        Stream.concat(
                Stream.of(new Former(terms, made, lastSeen, atMs, cutFromMs)),
                formers.stream().map(former -> former.endingBy(atMs)))
            .filter(former -> former.sawEndOf(length))
            .limit(PERIODS_JUDGED)
            .toList();
    boolean isCut = !terms.isBad && (Double.isNaN(terms.limit) || next.limit < terms.limit);
    boolean spansAnEnd =
        length != Budget.Period.LIFETIME
            && BudgetPeriod.holding(atMs, length, next.zone).endMs() <= at.surelyMs();
    Terms seen = made.surelyMs() <= atMs ? terms : lastSeen;
    return new Allotment(
        next,
        at,
        spansAnEnd ? seen : null,
        next.limit == terms.limit ? cutFromMs : isCut ? made.stampedMs() : 0,
        kept);
  }

  /**
   * The row as it was at the end of some period, going by stamps, or as it is if that is yet to
   * come. No limit holds for a period that had ended when it was set.
   */
  Optional<Allotment> atEndOf(Function<Allotment, BudgetPeriod> periodOf) {
    if (made.stampedMs() < periodOf.apply(this).endMs()) {
      return Optional.of(this);
    }
    for (Former former : formers) {
      var row =
          new Allotment(former.terms, former.made, former.lastSeen, former.cutFromMs, List.of());
      long endMs = periodOf.apply(row).endMs();
      if (former.made.stampedMs() < endMs && endMs <= former.untilMs) {
        return Optional.of(row);
      }
    }
    return Optional.empty();
  }

  /** False if only a producer's stamp says that it was set before some period ended. */
  boolean wasSurelySetIn(BudgetPeriod period) {
    return made.surelyMs() < period.endMs();
  }

  /** The row that such a period ended with instead, if that stamp was slow. */
  Optional<Allotment> ifStampWasSlow(Function<Allotment, BudgetPeriod> periodOf) {
    return lastSeen == null || wasSurelySetIn(periodOf.apply(this))
        ? Optional.empty()
        : Optional.of(new Allotment(lastSeen, made));
  }

  public GroupKeyValues group() {
    return terms.group;
  }

  /** Null if there is none. */
  Known known(boolean hidesOthers) {
    return hidesOthers ? knownHidingOthers : known;
  }

  /** For when other groups' spend begins or ceases to be this row's. */
  void forget() {
    known = null;
    knownHidingOthers = null;
  }

  /** Keeps a standing, unless it has one of a later window. */
  void remember(boolean hidesOthers, Known found) {
    Known old = known(hidesOthers);
    if (old != null && old.toMs > found.toMs) {
      return;
    }
    if (hidesOthers) {
      knownHidingOthers = found;
    } else {
      known = found;
    }
  }
}
