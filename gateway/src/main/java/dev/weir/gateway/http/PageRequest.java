package dev.weir.gateway.http;

import dev.weir.core.job.Query;
import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.store.ResultStore;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How much of a long answer was asked for. An answer is cut short only if the caller gave {@code
 * top} or {@code after}, and then it says how to go on.
 *
 * @param top the most rows that it may have
 * @param mayBeCut whether the caller gave either
 * @param begins whether {@code after} was given empty, to ask for the first of several pages
 */
record PageRequest(int top, boolean mayBeCut, boolean begins, Optional<PageCursor> after) {
  /** It has the cursor in every format, and JSON has it as {@code next} too. */
  static final String NEXT_HEADER = "Weir-Next";

  static PageRequest first(int top) {
    return new PageRequest(top, true, false, Optional.empty());
  }

  /**
   * @param fields the query's group fields, one of which may have a parameter's name
   * @param groupSize how many values the answer's groups have
   */
  static PageRequest take(QueryParameters params, int most, List<String> fields, int groupSize) {
    boolean hasTop = params.has("top");
    int top = params.count("top", most, most);
    Optional<String> after = params.unlessField("after", fields);
    return new PageRequest(
        top,
        hasTop || after.isPresent(),
        after.filter(String::isEmpty).isPresent(),
        after.filter(text -> !text.isEmpty()).map(text -> PageCursor.parse(text, groupSize)));
  }

  /** Whether the caller is going through all pages. */
  boolean isOneOfSeveral() {
    return begins || after.isPresent();
  }

  /** The end of the latest window as it was at the first page. */
  long endMs(ResultStore store, Query query, long latestMs) {
    long thenMs =
        after.filter(it -> !it.isNamedByCaller()).map(PageCursor::latestEndMs).orElse(latestMs);
    if (thenMs > latestMs) {
      throw ApiDataSource.behind();
    }
    if (thenMs < latestMs && store.versions().scheduleAt(query, thenMs).roundUp(thenMs) != thenMs) {
      throw PageCursor.notThisQuestions();
    }
    return thenMs;
  }

  /** See {@link PageCursor#spelledOut}. */
  PageRequest spelledOut(Stream<GroupKeyValues> groups) {
    return new PageRequest(top, mayBeCut, begins, after.map(cursor -> cursor.spelledOut(groups)));
  }

  PageRequest atMost(int rows) {
    return new PageRequest(Math.min(top, rows), mayBeCut, begins, after);
  }

  /** Throws if the answer would pass its cap, and the caller has not asked for only a part. */
  void requireRoomFor(long count, String things) {
    if (count > top && !mayBeCut) {
      throw ApiError.badRequest(
          ("That is over %d %s. Filter by a group field, or give 'top' to get only the first. For"
                  + " all of them, add after= and then pass on each page's 'next' or %s header.")
              .formatted(top, things, NEXT_HEADER));
    }
  }

  static ChunkedBody withNext(ChunkedBody body, Optional<PageCursor> next) {
    return next.map(cursor -> body.withHeader(NEXT_HEADER, cursor.text())).orElse(body);
  }
}
