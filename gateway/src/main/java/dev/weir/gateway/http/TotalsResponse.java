package dev.weir.gateway.http;

import dev.weir.core.job.Field;
import dev.weir.core.job.Query;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.WindowCountsByCertainty;
import java.util.List;

/**
 * An answer about totals, before it is given a format.
 *
 * @param clippedByChange whether the job ran in the part of the range that was cut off
 * @param uncertainCut whether the range begins or ends at one, so that a group with no row may have
 *     had events
 * @param staleMs how long the window after the range has been overdue, if it was asked for
 * @param groups how many totals matched, of which {@code rows} are the largest
 */
record TotalsResponse(
    Query query,
    RequestedWindowRange range,
    boolean clippedByChange,
    boolean uncertainCut,
    long staleMs,
    WindowCountsByCertainty counts,
    ShownUnusedEvents unused,
    List<Field> by,
    List<String> measures,
    int groups,
    List<GroupTotal> rows) {}
