package dev.weir.gateway.http;

import dev.weir.gateway.limit.ChunkedBody;
import dev.weir.gateway.row.GroupFilter;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.WindowResult;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.StreamCursors;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Caches the events that one {@link SseThread} has recently read from the store and rendered.
 * Nearly all subscribers are at the same cursor, and most need the same bytes.
 */
final class RenderedSseEventCache {

  private static final int MOST_SHARED_BYTES = 4 << 20;

  /** A window as a stream sends it: with the cursor that follows it, and that cursor's id. */
  final class Event {
    final ResultsCursor cursor;
    final WindowResult window;
    private final String id;
    private final Map<GroupFilter, ByteBuffer> forReaders = new HashMap<>();
    private final Map<GroupFilter, ByteBuffer> forOperators = new HashMap<>();

    Event(WindowResult window, ResultsCursor cursor) {
      this.window = window;
      this.cursor = cursor;
      id = SseEventId.of(store, cursor).text(store);
    }

    /** The id comes last, so that no client holds the id of a window that it got only part of. */
    ChunkedBody render(AuthorizedGroupFilter selection) {
      return JsonFormat.window(SseSubscriber.text("event: window\ndata: "), window, selection)
          .then(out -> out.writeRaw("\nid: " + id + "\n\n"));
    }

    /** Null unless a subscriber with an equal selection has shared it. */
    ByteBuffer shared(AuthorizedGroupFilter selection) {
      ByteBuffer whole = rendered(selection).get(selection.filter());
      return whole == null ? null : whole.duplicate();
    }

    void share(AuthorizedGroupFilter selection, ByteBuffer whole) {
      if (sharedBytes < MOST_SHARED_BYTES) {
        sharedBytes += whole.remaining();
        rendered(selection).put(selection.filter(), whole.duplicate());
      }
    }

    private Map<GroupFilter, ByteBuffer> rendered(AuthorizedGroupFilter selection) {
      return selection.access().operator() ? forOperators : forReaders;
    }
  }

  private final ResultStore store;
  private final Map<String, Map<ResultsCursor, Optional<Event>>> byQuery = new HashMap<>();
  private int sharedBytes;

  RenderedSseEventCache(ResultStore store) {
    this.store = store;
  }

  /** As {@link StreamCursors#next} answered since the last {@link #forget}. */
  Optional<Event> after(ResultsCursor cursor, AuthorizedGroupFilter selection) {
    Map<ResultsCursor, Optional<Event>> known =
        byQuery.computeIfAbsent(store.versions().keyOf(selection.query()), name -> new HashMap<>());
    return known.computeIfAbsent(
        cursor,
        from ->
            store
                .cursors()
                .next(selection.query(), from)
                .map(step -> new Event(step.window(), step.cursor())));
  }

  Event of(WindowResult window, ResultsCursor cursor) {
    return new Event(window, cursor);
  }

  void forget() {
    byQuery.clear();
    sharedBytes = 0;
  }
}
