package dev.weir.gateway.http;

import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.ResultsCursor;
import java.util.regex.Pattern;

/**
 * The id of a Server-Sent Event, which encodes a cursor. It also names the job and its results
 * topic, since offsets mean nothing in another.
 */
final class SseEventId {

  private static final Pattern FORM = Pattern.compile("[0-9a-z]+:[-0-9.]+");

  private SseEventId() {}

  static String of(ResultStore store, ResultsCursor cursor) {
    return prefix(store) + cursor;
  }

  static ResultsCursor parse(ResultStore store, String id) {
    String advice = " Send an id from this stream, or none to begin at the latest window.";
    if (!FORM.matcher(id).matches()) {
      throw ApiError.badRequest("Last-Event-ID is not an event id." + advice);
    }
    if (!id.startsWith(prefix(store))) {
      throw new ApiError(
          410,
          "too_old",
          "Last-Event-ID comes from another job, or from a results topic that was made again."
              + advice);
    }
    try {
      return ResultsCursor.parse(id.substring(prefix(store).length()), store.shards());
    } catch (IllegalArgumentException e) {
      throw ApiError.badRequest("Last-Event-ID has been altered." + advice);
    }
  }

  private static String prefix(ResultStore store) {
    return Long.toString(store.firstWindowMs(), Character.MAX_RADIX)
        + Integer.toUnsignedString(store.resultsTopicId().hashCode(), Character.MAX_RADIX)
        + ":";
  }
}
