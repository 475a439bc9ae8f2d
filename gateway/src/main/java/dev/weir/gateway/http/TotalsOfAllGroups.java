package dev.weir.gateway.http;

import dev.weir.core.job.Job;
import dev.weir.core.job.Query;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.totals.GroupTotal;
import java.util.List;

/** The totals that the API gives a caller who may read everything, for checking them offline. */
public record TotalsOfAllGroups(ResultStore store, Job job, Query query, long fromMs, long toMs) {

  /** Keeps apart the group fields at these positions. */
  public List<GroupTotal> by(int[] positions) {
    var fields = AuthorizedGroupFilter.fields(job, query);
    var all = new AuthorizedGroupFilter(query, fields, GroupFilter.ALL, AccessRights.FULL);
    var range = new RequestedWindowRange(fromMs, toMs, false);
    return new TotalsAdder(store, job, all, range, true).add(positions).totals();
  }
}
