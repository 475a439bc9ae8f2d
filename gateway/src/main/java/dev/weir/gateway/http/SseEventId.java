package dev.weir.gateway.http;

import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.store.ResultStore;
import java.util.Collections;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The id of a Server-Sent Event, which encodes a cursor. It also names the job and its results
 * topic, since offsets mean nothing in another.
 *
 * @param asOfMs every result that the cursor covers had been committed by then. A topic that loses
 *     its end gives the same offsets to later results, and this tells them apart.
 */
record SseEventId(ResultsCursor cursor, long asOfMs) {

  private static final Pattern FORM =
      Pattern.compile("([0-9a-z]+):([-0-9.]+?)(?:\\.([0-9]{1,15}))?");

  static SseEventId of(ResultStore store, ResultsCursor cursor) {
    return new SseEventId(cursor, store.newestCommitMs());
  }

  /** In the form that older gateways know, so that they answer 410 and the client starts again. */
  String text(ResultStore store) {
    return origin(store) + ":" + cursor + "." + asOfMs;
  }

  static SseEventId parse(ResultStore store, String text) {
    String advice = " Send an id from this stream, or none to begin at the latest window.";
    Matcher id = FORM.matcher(text);
    if (!id.matches()) {
      throw ApiError.badRequest("Last-Event-ID is not an event id." + advice);
    }
    if (!id.group(1).equals(origin(store))) {
      throw new ApiError(
          410,
          "too_old",
          "Last-Event-ID comes from another job, or from a results topic that was made again."
              + advice);
    }
    try {
      return new SseEventId(
          ResultsCursor.parse(id.group(2), Collections.max(store.versions().shardCounts())),
          Long.parseLong(id.group(3)));
    } catch (IllegalArgumentException e) {
      throw ApiError.badRequest("Last-Event-ID has been altered." + advice);
    }
  }

  private static String origin(ResultStore store) {
    return Long.toString(store.firstWindowMs(), Character.MAX_RADIX)
        + Integer.toUnsignedString(store.resultsTopicId().hashCode(), Character.MAX_RADIX);
  }
}
