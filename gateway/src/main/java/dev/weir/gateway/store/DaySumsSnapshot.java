package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultsCursor;
import java.util.List;

/**
 * A day's sums that hold every result up to one cursor and every recount up to another. That is a
 * fact about the log, so it stays true however old it gets and whichever gateway took it.
 */
public record DaySumsSnapshot(
    ResultsCursor results, ResultsCursor recounts, List<ShardQuarterHourSums> sums) {}
