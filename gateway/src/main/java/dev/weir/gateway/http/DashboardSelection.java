package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultSchedule;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.store.ResultStore;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * What one tab of the dashboard shows: a value of the query's first group field, among all those
 * that its token covers, over a period.
 *
 * @param covered every group that the token may see
 * @param pick the value, as a group of one field; of none if the query has no group fields
 */
record DashboardSelection(
    AuthorizedGroupFilter covered, GroupKeyValues pick, RequestedWindowRange.Asked period) {

  private static final long QUARTER_HOUR_MS = 15 * 60_000;

  static DashboardSelection take(
      Job job, Query query, QueryParameters params, AccessRights access) {
    Optional<String> pick = params.one("pick");
    RequestedWindowRange.Asked period = RequestedWindowRange.Asked.take(params).orToday();
    params.rejectRest();
    AuthorizedGroupFilter covered = AuthorizedGroupFilter.take(job, query, params, access);
    if (pick.isPresent() == covered.fields().isEmpty()) {
      throw ApiError.badRequest("Give 'pick' a value of the first group field, if there is one.");
    }
    if (pick.isEmpty()) {
      return new DashboardSelection(covered, new GroupKeyValues(), period);
    }
    String value = AuthorizedGroupFilter.canonical(covered.fields().get(0), pick.get());
    if (covered.filter().allowedAt(0).filter(own -> !own.contains(value)).isPresent()) {
      throw ApiError.forbidden("Your token does not cover that. Pick one that it does.");
    }
    return new DashboardSelection(covered, new GroupKeyValues(value), period);
  }

  /** The rows that its stream carries. */
  AuthorizedGroupFilter picked() {
    if (pick.size() == 0) {
      return covered;
    }
    GroupFilter filter =
        covered
            .filter()
            .and(
                0, AuthorizedGroupFilter.meanings(covered.fields().get(0), pick.value(0)).toList());
    return new AuthorizedGroupFilter(covered.query(), covered.fields(), filter, covered.access());
  }

  /**
   * The period as of a window's end. One that slides has its start rounded up to a quarter of an
   * hour, so that the start seldom moves and many tabs share it.
   */
  RequestedWindowRange range(ResultStore store, long toMs) {
    LongFunction<ResultSchedule> scheduleAt =
        timeMs -> store.versions().scheduleAt(covered.query(), timeMs);
    long firstWindowMs = store.versions().firstPositionMs(covered.query());
    RequestedWindowRange asked = period.within(firstWindowMs, toMs, scheduleAt);
    if (asked.clipped() || !period.slides()) {
      return asked;
    }
    // A window that straddles a quarter of an hour belongs to the one in which it starts.
    long quarters =
        (asked.fromMs() - store.versions().schedule(covered.query()).slideMs()) / QUARTER_HOUR_MS
            + 1;
    long lastQuarters =
        (toMs - store.versions().schedule(covered.query()).slideMs()) / QUARTER_HOUR_MS;
    long startMs = Math.min(quarters, lastQuarters) * QUARTER_HOUR_MS;
    return new RequestedWindowRange(
        Math.max(firstWindowMs, scheduleAt.apply(startMs).roundUp(startMs)), toMs, false);
  }
}
