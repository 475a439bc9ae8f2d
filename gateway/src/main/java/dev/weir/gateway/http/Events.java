package dev.weir.gateway.http;

import dev.weir.gateway.store.Cursor;
import dev.weir.gateway.store.Filter;
import dev.weir.gateway.store.Store;
import dev.weir.gateway.store.Window;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What one {@link Lane} has lately found in the store and rendered. Nearly all subscribers are at
 * the same cursor, and most want just the bytes that another has had.
 */
final class Events {

  private static final int MOST_SHARED_BYTES = 4 << 20;

  /** A window as a stream sends it: with the cursor that follows it, and that cursor's id. */
  final class Event {
    final Cursor cursor;
    final Window window;
    private final String id;
    private final Map<Filter, ByteBuffer> forReaders = new HashMap<>();
    private final Map<Filter, ByteBuffer> forOperators = new HashMap<>();

    Event(Window window, Cursor cursor) {
      this.window = window;
      this.cursor = cursor;
      id = EventId.of(store, cursor);
    }

    /** The id comes last, so that no client holds the id of a window that it got only part of. */
    Body render(Selection selection) {
      return JsonFormat.window(Subscriber.text("event: window\ndata: "), window, selection)
          .then(out -> out.writeRaw("\nid: " + id + "\n\n"));
    }

    /** Null unless a subscriber with an equal selection has shared it. */
    ByteBuffer shared(Selection selection) {
      ByteBuffer whole = rendered(selection).get(selection.filter());
      return whole == null ? null : whole.duplicate();
    }

    void share(Selection selection, ByteBuffer whole) {
      if (sharedBytes < MOST_SHARED_BYTES) {
        sharedBytes += whole.remaining();
        rendered(selection).put(selection.filter(), whole.duplicate());
      }
    }

    private Map<Filter, ByteBuffer> rendered(Selection selection) {
      return selection.access().operator() ? forOperators : forReaders;
    }
  }

  private final Store store;
  private final Map<String, Map<Cursor, Optional<Event>>> byQuery = new HashMap<>();
  private int sharedBytes;

  Events(Store store) {
    this.store = store;
  }

  /** As {@link Store#next} answered since the last {@link #forget}. */
  Optional<Event> after(Cursor cursor, Selection selection) {
    Map<Cursor, Optional<Event>> known =
        byQuery.computeIfAbsent(selection.query().name(), name -> new HashMap<>());
    return known.computeIfAbsent(
        cursor,
        from ->
            store
                .next(selection.query(), from)
                .map(step -> new Event(step.window(), step.cursor())));
  }

  Event of(Window window, Cursor cursor) {
    return new Event(window, cursor);
  }

  void forget() {
    byQuery.clear();
    sharedBytes = 0;
  }
}
