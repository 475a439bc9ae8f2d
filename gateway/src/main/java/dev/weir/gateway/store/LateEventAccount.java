package dev.weir.gateway.store;

import dev.weir.core.compose.LeadIn;
import dev.weir.core.job.Job;
import dev.weir.core.job.LateCounter;
import dev.weir.core.job.MovedFields;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.core.job.Validity;
import dev.weir.gateway.store.ExactSums.Stretch;
import dev.weir.gateway.totals.UnusedEvents;
import dev.weir.query.decode.ReadingChange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The late events that a range of windows in event time may lack. Any later offset of the input may
 * hold one, so each is either counted or charged to the range.
 *
 * <p>Each later version of the job needs a <i>witness</i> that counted what came while it held.
 * That is its {@link LateCounter} for the query, or failing that the query itself. Neither is
 * enough if it reads the input {@linkplain ReadingChange#DIFFERENT differently}. A version with no
 * witness, a lost result, a count that lacks stragglers, and missing input of unknown size each
 * leave the range with no upper bound. Times here are by the log's clock, and positions are those
 * of a witness's windows. Guarded by the {@link ResultStore}.
 */
final class LateEventAccount {
  /** Later than any time, and still safe to round. */
  static final long NEVER_MS = Long.MAX_VALUE / 2;

  /** A query with windows this short soon says whose its late events were. */
  private static final long SHORT_WINDOW_MS = 60_000;

  /** The witnesses of one version that look for events in the same form take much the same. */
  private record Form(int version, boolean isMoved) {}

  /**
   * What counted the range's late events under one version of the job.
   *
   * @param isMoved whether it looks for the query's fields where a later version has moved them
   */
  private record Witness(
      QueryResultHistory history, Optional<LateCounter> counter, boolean isMoved) {
    Form form() {
      return new Form(version(), isMoved);
    }

    int version() {
      return history.jobVersion();
    }

    /** Its window at a position counts what came from this much later on. */
    long lagMs() {
      return history.schedule().latenessMs();
    }

    long positionOf(long timeMs) {
      return history.schedule().windows().endAtOrBefore(timeMs - lagMs());
    }

    /** It then misses a late event whose row had been deleted. */
    boolean countsAfterAJoin() {
      return counter.isEmpty()
          && new Validity(history.job())
              .fieldsReadBy(history.query())
              .flatMap(field -> field.computation().stream())
              .anyMatch(each -> each.formula().findsFollowedRow());
    }

    /** Whether its fields may make an event invalid that an earlier version would have taken. */
    boolean isStricterThan(QueryResultHistory earlier) {
      return counter
          .map(its -> its.narrowsAField(history.job(), earlier.job()))
          .orElseGet(
              () -> LeadIn.mayDisagree(earlier.job(), history.job(), earlier.query().name()));
    }

    Optional<Long> newestEndMs() {
      return history.periods().newestEndMs();
    }
  }

  /**
   * The time between two closes of the query, in which its first counter began. Only the window
   * that closes at its end counts the late events that came before that counter.
   *
   * @param mayOverlook whether that window may lack some of the events that the counter took
   */
  private record Handover(long fromMs, long toMs, boolean mayOverlook) {}

  private final QueryAcrossVersions lineage;
  private final AcceptedLateInput accepted;
  private final long fromMs;
  private final long toMs;

  /** When the range's last window closed. */
  private final long closeMs;

  /** Oldest first. */
  private final Map<QueryResultHistory, Witness> witnesses = new LinkedHashMap<>();

  /** From when on nothing has counted, as from the start of a version that has no witness. */
  private long unwitnessedMs = NEVER_MS;

  /** False if the version that makes it so is yet to begin. */
  private boolean isUnwitnessedNow;

  private Optional<Handover> handover = Optional.empty();

  /** The last version so far that has no witness, and is accepted. */
  private int acceptedVersion = -1;

  /** Those that may call an event invalid that the range would take. */
  private final Set<QueryResultHistory> stricter = new HashSet<>();

  /** The parts of the range must be in order, and there must be one. */
  LateEventAccount(
      QueryHistoryCatalog catalog,
      QueryAcrossVersions lineage,
      List<QueryAcrossVersions.Part> parts) {
    this.lineage = lineage;
    accepted = new AcceptedLateInput(catalog.unverified().lateInput());
    QueryAcrossVersions.Part last = parts.get(parts.size() - 1);
    fromMs = parts.get(0).fromMs();
    toMs = last.toMs();
    closeMs = toMs + last.history().schedule().latenessMs();
    for (int version = parts.get(0).history().jobVersion();
        version <= catalog.versions();
        version++) {
      findWitnesses(catalog, version, parts);
    }
    isUnwitnessedNow = unwitnessedMs <= catalog.firstWindowMs(catalog.current());
    witnesses.values().stream()
        .filter(each -> each.counter.isEmpty() && each.version() < catalog.current())
        .reduce((older, newer) -> newer)
        .ifPresent(old -> noteHandover(old, catalog.firstWindowMs(old.version() + 1)));
  }

  private void noteHandover(Witness old, long nextVersionMs) {
    long openMs = old.history.endPositionMs();
    long lastCloseMs = openMs + old.lagMs();
    if (lastCloseMs >= nextVersionMs) {
      return;
    }
    ResultSchedule next = lineage.scheduleAt(openMs);
    long nextCloseMs = Math.max(nextVersionMs, openMs + next.slideMs() + next.latenessMs());
    boolean mayOverlook =
        old.countsAfterAJoin()
            || lineage.versions().stream()
                .filter(its -> its.jobVersion() > old.version() && its.firstPositionMs() <= openMs)
                .anyMatch(
                    its -> LeadIn.mayDisagree(old.history.job(), its.job(), its.query().name()));
    handover = Optional.of(new Handover(lastCloseMs, nextCloseMs, mayOverlook));
    boolean hasClosed =
        lineage.versions().stream()
            .anyMatch(each -> each.facts().firstWithoutResult(openMs, openMs + 1).isEmpty());
    if (!hasClosed && !accepted.covers(lastCloseMs)) {
      unwitnessedMs = Math.min(unwitnessedMs, lastCloseMs);
      isUnwitnessedNow = true;
    }
  }

  /** The range's parts may be of several versions, and so need different witnesses. */
  private void findWitnesses(
      QueryHistoryCatalog catalog, int version, List<QueryAcrossVersions.Part> parts) {
    for (QueryAcrossVersions.Part part : parts) {
      QueryResultHistory own = part.history();
      if (own.jobVersion() > version) {
        break;
      }
      Optional<LateCounter> counter =
          counterOf(catalog.job(version), own.query().name(), own.jobVersion());
      ReadingChange reading = own.readingUnder(version, catalog.job(version));
      Optional<Witness> found =
          counter
              .map(its -> catalog.history(its.query()))
              .or(() -> lineage.inVersion(version))
              .map(history -> new Witness(history, counter, false));
      found.ifPresent(witness -> witnesses.putIfAbsent(witness.history, witness));
      boolean hasMovedForms = findWitnessesOfMovedFields(catalog, version, own);
      if (found.isEmpty() || !hasMovedForms || reading == ReadingChange.DIFFERENT) {
        noteUnwitnessed(version, catalog.firstWindowMs(version));
      } else if (reading == ReadingChange.STRICTER
          || (own.jobVersion() < version && found.get().isStricterThan(own))) {
        stricter.add(found.get().history);
      }
    }
  }

  /**
   * A late event may be written for any version so far. Only the counter for that version's own
   * query finds it, if a field has moved. False if there is no such counter, or if that query is
   * not the same.
   */
  private boolean findWitnessesOfMovedFields(
      QueryHistoryCatalog catalog, int version, QueryResultHistory own) {
    boolean hasAll = true;
    for (int mover = own.jobVersion() + 1; mover <= version; mover++) {
      if (own.hasFieldMovedBy(mover, catalog.job(mover))) {
        Optional<Witness> found =
            counterOf(catalog.job(version), own.query().name(), mover)
                .filter(its -> !its.namesGroups() || hasGroupsOf(own, catalog.job(version), its))
                .map(its -> new Witness(catalog.history(its.query()), Optional.of(its), true));
        found.ifPresent(witness -> witnesses.putIfAbsent(witness.history, witness));
        hasAll &=
            found.isPresent()
                && MovedFields.isSameQuery(own.job(), own.query().name(), catalog.job(mover));
      }
    }
    return hasAll;
  }

  private static boolean hasGroupsOf(QueryResultHistory own, Job job, LateCounter counter) {
    return groupNames(own.job(), own.query()).equals(groupNames(job, counter.query()));
  }

  private static List<String> groupNames(Job job, Query query) {
    return query.stated().groupBy().stream().map(field -> job.fields().get(field).name()).toList();
  }

  private static Optional<LateCounter> counterOf(Job job, String query, int ofVersion) {
    var served = new LateCounter.Served(query, ofVersion);
    return job.lateCounters().stream().filter(each -> each.serves().contains(served)).findAny();
  }

  /** Accepting the first of some such versions in a row accepts them all. */
  private void noteUnwitnessed(int version, long sinceMs) {
    if (accepted.covers(sinceMs) || version <= acceptedVersion + 1) {
      acceptedVersion = version;
    } else {
      unwitnessedMs = Math.min(unwitnessedMs, sinceMs);
    }
  }

  /**
   * What the range lacks besides those that its query has counted itself. The larger of two counts
   * will do only where one includes the other, so the handover is judged apart from other times.
   *
   * @param untilMs what came from this time on is left out
   */
  UnusedEvents beyondOwn(long untilMs) {
    if (handover.isEmpty()) {
      return beyondOwn(new Stretch(fromMs, untilMs), false).plus(unseen(untilMs));
    }
    long startMs = Math.max(fromMs, Math.min(untilMs, handover.get().fromMs));
    long endMs = Math.max(startMs, Math.min(untilMs, handover.get().toMs));
    return beyondOwn(new Stretch(fromMs, startMs), false)
        .plus(beyondOwn(new Stretch(startMs, endMs), handover.get().mayOverlook))
        .plus(beyondOwn(new Stretch(endMs, untilMs), false))
        .plus(unseen(untilMs));
  }

  /**
   * Of those that came in one time. Among the witnesses of one form, it goes by the one with most.
   *
   * @param mayBeOthers whether the query may have counted none of the witnesses' events
   */
  private UnusedEvents beyondOwn(Stretch came, boolean mayBeOthers) {
    Map<Form, UnusedEvents> counted = new HashMap<>();
    Map<Form, Long> unnamed = new HashMap<>();
    var toBeNamed = new Stretch(came.fromMs(), Math.min(came.toMs(), namedToMs()));
    for (Witness witness : witnesses.values()) {
      counted.merge(
          witness.form(),
          lateBy(witness, came),
          (some, others) -> some.plus(others.lateBeyond(some)));
      if (witness.counter.filter(its -> !its.namesGroups()).isPresent()) {
        unnamed.merge(witness.form(), lateBy(witness, toBeNamed).late(), Math::max);
      }
    }
    long ofAnyGroup =
        unnamed.entrySet().stream()
            .mapToLong(
                its -> its.getValue() - (mayBeOthers ? 0 : lateByQuery(its.getKey().version, came)))
            .sum();
    UnusedEvents own =
        lineage.versions().stream()
            .filter(each -> !mayBeOthers && each.query().isInEventTime())
            .map(each -> each.facts().lateChargedTo(fromMs, toMs, came))
            .reduce(UnusedEvents.NONE, UnusedEvents::plus);
    return counted.values().stream()
        .reduce(UnusedEvents.NONE, UnusedEvents::plus)
        .lateBeyond(own)
        .withLateOfAnyGroup(ofAnyGroup);
  }

  private UnusedEvents lateBy(Witness witness, Stretch came) {
    return witness
        .history
        .facts()
        .lateFor(fromMs, toMs, witness.positionOf(came.fromMs()), witness.positionOf(came.toMs()));
  }

  private long lateByQuery(int version, Stretch came) {
    return lineage
        .inVersion(version)
        .map(own -> lateBy(new Witness(own, Optional.empty(), false), came).late())
        .orElse(0L);
  }

  /** No group is charged with the events after this time, if the query is about to name theirs. */
  private long namedToMs() {
    ResultSchedule schedule = lineage.scheduleAt(NEVER_MS);
    return lineage.hasAnEnd() || schedule.slideMs() > SHORT_WINDOW_MS
        ? NEVER_MS
        : lineage.summedToMs().orElse(toMs) + schedule.latenessMs();
  }

  /** The events that came after the range, and were not looked at by its rules. */
  private UnusedEvents unseen(long untilMs) {
    if (isUnwitnessedNow && unwitnessedMs < untilMs) {
      return UnusedEvents.ofUnread(UnusedEvents.UNCOUNTED);
    }
    long unread = 0;
    long unsampled = 0;
    for (Stretch time : accepted.othersBefore(untilMs)) {
      for (Witness witness : witnesses.values()) {
        RangeFacts facts = witness.history.facts();
        long firstMs = Math.max(firstOwedMs(witness), witness.positionOf(time.fromMs()));
        long endMs = Math.min(owedToMs(witness), witness.positionOf(time.toMs()));
        if (facts.firstWithoutResult(firstMs, endMs).isPresent()
            || !facts.shortIn(firstMs, endMs).isEmpty()
            || facts.hasUncounted(Math.max(firstMs, firstWholeMs(witness)), endMs)) {
          return UnusedEvents.ofUnread(UnusedEvents.UNCOUNTED);
        }
        unread += stricter.contains(witness.history) ? facts.counted(firstMs, endMs).invalid() : 0;
        unread += facts.sum(its -> its.owners().unread(), firstMs, endMs);
        unsampled += facts.sum(its -> its.lateError() - its.owners().unread(), firstMs, endMs);
      }
    }
    return UnusedEvents.ofUnseen(unread, unsampled);
  }

  private long firstOwedMs(Witness witness) {
    return Math.max(witness.history.firstPositionMs(), witness.positionOf(closeMs));
  }

  /** A query's first windows may miss input only because that came before its version. */
  private static long firstWholeMs(Witness witness) {
    return witness.counter.isPresent() ? 0 : witness.history.rules().predatesChangeUntilMs();
  }

  /** The composer publishes in order, so a window that comes before one that is here was lost. */
  private long owedToMs(Witness witness) {
    boolean isOver =
        witnesses.values().stream()
            .filter(each -> each.version() > witness.version())
            .anyMatch(each -> each.newestEndMs().isPresent());
    return isOver ? witness.history.endPositionMs() : witness.newestEndMs().orElse(0L);
  }

  /** The time until which all that came after the range has an exact count. */
  long countedToMs() {
    long doubtMs = estimatedToMs();
    for (Witness witness : witnesses.values()) {
      RangeFacts facts = witness.history.facts();
      long firstMs = firstOwedMs(witness);
      long endMs = Math.min(owedToMs(witness), witness.positionOf(doubtMs));
      long exactToMs =
          Math.min(
              facts.firstWithoutResult(firstMs, endMs).orElse(endMs),
              facts.firstWithLateError(firstMs, endMs).orElse(endMs));
      exactToMs = facts.shortIn(firstMs, exactToMs).stream().findFirst().orElse(exactToMs);
      boolean mayOverlook =
          (stricter.contains(witness.history) && facts.counted(firstMs, endMs).invalid() > 0)
              || (firstMs < endMs && witness.countsAfterAJoin());
      if (mayOverlook || exactToMs < endMs) {
        doubtMs = (mayOverlook ? firstMs : exactToMs) + witness.lagMs();
      }
    }
    return Math.max(closeMs, outsideHandover(doubtMs));
  }

  /** Counts up to a time within it would lack what came before the counter. */
  private long outsideHandover(long timeMs) {
    return handover
        .filter(its -> its.fromMs < timeMs && timeMs < its.toMs)
        .map(Handover::fromMs)
        .orElse(timeMs);
  }

  /** The time until which the witnesses have counted at all, however roughly. */
  long estimatedToMs() {
    long newestMs = closeMs;
    for (Witness witness : witnesses.values()) {
      long reachMs = witness.newestEndMs().map(endMs -> endMs + witness.lagMs()).orElse(0L);
      newestMs = reachMs <= unwitnessedMs ? Math.max(newestMs, reachMs) : newestMs;
    }
    return newestMs;
  }
}
