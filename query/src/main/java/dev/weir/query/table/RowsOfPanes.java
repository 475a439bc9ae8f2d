package dev.weir.query.table;

import dev.weir.core.job.SetupException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Where the decoders of this process get the rows of followed tables. A job is made of its text
 * alone, so whoever can reach Kafka offers them here before events are decoded. For any thread.
 */
public final class RowsOfPanes {

  /** Gives rows among which are those of a pane. It may wait, and throws if they cannot be had. */
  public interface Finder {
    TableRows find(FollowedTable table, long paneMs);

    /** The time whose rows of a table are joined by the events that ask for those of another. */
    default long rowsMs(FollowedTable table, long askedMs) {
      return askedMs;
    }

    /** It never waits. */
    default Readiness readiness(FollowedTable table, long paneMs) {
      return Readiness.READY;
    }
  }

  /** Whether a pane's rows can be had at once, later or never. */
  public enum Readiness {
    READY,
    AWAITED,
    GONE
  }

  /** Lasts until it is closed. */
  public static final class Offer implements AutoCloseable {
    private final String namespace;
    private final Finder finder;

    private Offer(String namespace, Finder finder) {
      this.namespace = namespace;
      this.finder = finder;
    }

    @Override
    public void close() {
      OFFERS.remove(this);
    }
  }

  private static final List<Offer> OFFERS = new CopyOnWriteArrayList<>();

  private RowsOfPanes() {}

  /** The latest offer for a job is the one that is used. */
  public static Offer offer(String namespace, Finder finder) {
    Offer offer = new Offer(namespace, finder);
    OFFERS.add(0, offer);
    return offer;
  }

  static Finder finderOf(FollowedTable table) {
    return OFFERS.stream()
        .filter(offer -> offer.namespace.equals(table.namespace()))
        .findFirst()
        .orElseThrow(
            () ->
                new SetupException(
                    "Table %s follows a topic, which this command does not read."
                        .formatted(table.name())))
        .finder;
  }
}
