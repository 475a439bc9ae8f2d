package dev.weir.kafka.log;

import dev.weir.core.fetch.FetchPriority;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one limit on a process's bytes of input in flight. A fetch waits until there is room for it
 * both on the {@link SlowLink} and under its broker's {@link FetchQuota}, and asks for no more than
 * that room. Readers see only that fetches take longer, and shed as they would for any slowness.
 * While the link is quick and no broker throttles, nothing waits. For any thread.
 */
final class FetchGate {

  private static final Logger LOG = LoggerFactory.getLogger(FetchGate.class);

  static final FetchGate OF_THIS_PROCESS = new FetchGate();

  /** One fetch, from when it first asks to be admitted until it arrives. */
  static final class Fetch {
    private final String broker;
    private final int wantedBytes;
    private final Supplier<FetchPriority> priority;
    private Turn turn = Turn.ORDINARY;
    private long batchBytes;
    private long firstAskedMs;
    private long askedMs;
    private double expectedBytes;
    private double reservedBytes;
    private Delivery before;

    /** Its priority may change while it waits. Only the thread that asks for it reads that. */
    Fetch(String broker, int wantedBytes, Supplier<FetchPriority> priority) {
      this.broker = broker;
      this.wantedBytes = wantedBytes;
      this.priority = priority;
    }

    private boolean isLive() {
      return priority.get() == FetchPriority.CLOSING || priority.get() == FetchPriority.LIVE;
    }

    private boolean givesWay() {
      return turn == Turn.GIVES_WAY;
    }

    /** Says how large its batches are likely to be. */
    Fetch inBatchesOf(long bytes) {
      batchBytes = bytes;
      return this;
    }
  }

  /** The order in which waiting fetches are admitted. */
  private enum Turn {
    URGENT,
    ORDINARY,
    GIVES_WAY
  }

  /** All the bytes that had arrived by some time. */
  private record Delivery(long bytes, long timeMs) {}

  private static final class Broker {
    final FetchQuota quota;
    final SideShare side = new SideShare(SIDE_SHARE_OF_QUOTA);
    long liveBytes;
    long heldBackMs = Long.MIN_VALUE / 2;

    /** Its last response, if that was larger than asked for: a broker sends at least one batch. */
    long batchBytes;

    Broker(long nowMs) {
      quota = new FetchQuota(nowMs);
    }
  }

  /** A fetch waits for this share of a limit, since each costs a request and part of a batch. */
  private static final double LEAST_SHARE = 0.45;

  /**
   * With a quota's room for fewer batches, a fetch asks for one byte, and so gets exactly one
   * batch. Any other limit cuts a last batch short, which is charged for and is of no use.
   */
  private static final int FEW_BATCHES = 4;

  /** One that gives way waits until this share of a quota's limit has gone unused. */
  private static final double UNUSED_SHARE = 0.95;

  private static final double SIDE_SHARE_OF_QUOTA = 0.1;

  /** It is larger, since a link's unused moments are lost, and a quota's are not. */
  private static final double SIDE_SHARE_OF_LINK = 0.25;

  /** An urgent fetch may spend this far ahead. A broker counts over eleven seconds. */
  private static final long OVERDRAFT_MS = 700;

  /** Neither a frozen broker nor a busy thread holds the others up for longer. */
  private static final long LONGEST_RESERVATION_MS = 500;

  /** A fetch for less only looks at one batch, and says nothing of a backlog. */
  private static final int LEAST_READ_BYTES = 1024;

  private static final long LONGEST_GIVING_WAY_MS = 5000;
  private static final long BEHIND_LASTS_MS = 500;

  /** It outlasts the rest before a commit. */
  private static final long FULL_LASTS_MS = 3000;

  private static final long STILL_WAITING_MS = 30;
  private static final long ABANDONED_MS = 30_000;
  private static final long REPORTED_FOR_MS = 10_000;

  private final SlowLink link = new SlowLink();
  private final SideShare linkSide = new SideShare(SIDE_SHARE_OF_LINK);
  private final Map<String, Broker> brokers = new HashMap<>();
  private final Set<Fetch> waiting = new LinkedHashSet<>();
  private final Set<Fetch> inFlight = new HashSet<>();
  private Delivery delivered = new Delivery(0, 0);

  /** When live reading last got all that it asked for, and so had more to read. */
  private long behindMs = Long.MIN_VALUE / 2;

  /** The most bytes that a fetch may ask for now. If it is empty, ask again soon. */
  synchronized OptionalInt admit(Fetch fetch, long nowMs) {
    fetch.askedMs = nowMs;
    fetch.firstAskedMs = waiting.add(fetch) ? nowMs : fetch.firstAskedMs;
    fetch.turn = turnOf(fetch, nowMs);
    waiting.removeIf(each -> nowMs - each.askedMs > ABANDONED_MS);
    inFlight.removeIf(each -> nowMs - each.askedMs >= LONGEST_RESERVATION_MS);
    Broker broker = brokerAt(fetch.broker, nowMs);
    double underQuota = roomUnderQuota(fetch, nowMs);
    broker.heldBackMs = underQuota > 0 ? broker.heldBackMs : nowMs;
    double room = Math.min(underQuota, roomOnLink(fetch, nowMs));
    if (room <= 0 || (Double.isFinite(room) && !isNext(fetch, nowMs))) {
      return OptionalInt.empty();
    }
    room = underQuota < FEW_BATCHES * (double) fetch.batchBytes ? 1 : room;
    fetch.expectedBytes = Math.min(fetch.wantedBytes, Math.ceil(room));
    fetch.reservedBytes = Math.max(fetch.expectedBytes, (double) broker.batchBytes);
    delivered = inFlight.isEmpty() ? new Delivery(delivered.bytes(), nowMs) : delivered;
    fetch.before = delivered;
    waiting.remove(fetch);
    inFlight.add(fetch);
    return OptionalInt.of((int) Math.ceil(room));
  }

  private Turn turnOf(Fetch fetch, long nowMs) {
    boolean hasShare = linkSide.isLeft(nowMs) && brokerAt(fetch.broker, nowMs).side.isLeft(nowMs);
    boolean hasWaited = nowMs - fetch.firstAskedMs >= LONGEST_GIVING_WAY_MS;
    return switch (fetch.priority.get()) {
      case CLOSING -> Turn.URGENT;
      case LIVE -> Turn.ORDINARY;
      case COUNTING -> hasShare ? Turn.URGENT : Turn.GIVES_WAY;
      case SPARE -> hasShare && hasWaited ? Turn.ORDINARY : Turn.GIVES_WAY;
    };
  }

  /** None, if it is too little to be worth a fetch. */
  private double roomUnderQuota(Fetch fetch, long nowMs) {
    FetchQuota quota = brokerAt(fetch.broker, nowMs).quota;
    double limit = quota.limit(nowMs);
    double room = quota.available(nowMs);
    for (Fetch other : inFlight) {
      room -= other.broker.equals(fetch.broker) ? other.reservedBytes : 0;
    }
    double least = LEAST_SHARE * limit;
    return switch (fetch.turn) {
      case URGENT -> room > -OVERDRAFT_MS * quota.pacePerMs(nowMs) ? Math.max(room, least) : 0;
      case ORDINARY -> room >= Math.min(fetch.wantedBytes, least) ? room : 0;
      case GIVES_WAY -> room >= UNUSED_SHARE * limit ? least : 0;
    };
  }

  /** Beside others a fetch takes half the limit, so that one's round trip overlaps a transfer. */
  private double roomOnLink(Fetch fetch, long nowMs) {
    double limit = link.limit(nowMs);
    double room = limit;
    for (Fetch other : inFlight) {
      room -= other.reservedBytes;
    }
    double batchBytes = (double) brokerAt(fetch.broker, nowMs).batchBytes;
    double least = Math.max(batchBytes, Math.min(fetch.wantedBytes, LEAST_SHARE * limit));
    boolean yields = fetch.givesWay() && wasLinkFullWithin(BEHIND_LASTS_MS, nowMs);
    if (yields || link.isResting(nowMs) || (room < least && !inFlight.isEmpty())) {
      return 0;
    }
    return inFlight.isEmpty() && waiting.size() == 1 ? room : Math.min(room, limit / 2);
  }

  /** Fetches that want the same room go by their {@link Turn}, and then by age. */
  private boolean isNext(Fetch fetch, long nowMs) {
    boolean isOlder = true;
    for (Fetch other : waiting) {
      isOlder &= other != fetch;
      boolean goesFirst = other.turn == fetch.turn ? isOlder : other.turn.compareTo(fetch.turn) < 0;
      boolean competes =
          other.broker.equals(fetch.broker)
              || (Double.isFinite(link.limit(nowMs)) && roomUnderQuota(other, nowMs) > 0);
      if (goesFirst && competes && nowMs - other.askedMs <= STILL_WAITING_MS) {
        return false;
      }
    }
    return true;
  }

  /** Frees an admitted fetch's room, and learns from it. */
  synchronized void arrived(Fetch fetch, FetchTiming response, long nowMs) {
    inFlight.remove(fetch);
    delivered = new Delivery(delivered.bytes() + response.bytes(), nowMs);
    double sinceMs = (double) Math.max(1, nowMs - fetch.before.timeMs());
    link.arrived(response, (double) (delivered.bytes() - fetch.before.bytes()) / sinceMs, nowMs);
    Broker broker = brokerAt(fetch.broker, nowMs);
    broker.liveBytes += fetch.givesWay() ? 0 : response.bytes();
    if (!fetch.isLive() && !fetch.givesWay()) {
      broker.side.spend(response.bytes(), broker.quota.pacePerMs(nowMs), nowMs);
      linkSide.spend(response.bytes(), link.bytesPerMs(nowMs), nowMs);
    }
    boolean isFull = (double) response.bytes() > 0.9 * fetch.expectedBytes;
    behindMs = isFull && fetch.isLive() && fetch.wantedBytes >= LEAST_READ_BYTES ? nowMs : behindMs;
    if (response.bytes() > 0) {
      boolean isOver = response.bytes() > fetch.expectedBytes;
      broker.batchBytes = isOver ? response.bytes() : 0;
    }
    charge(fetch.broker, response, nowMs);
  }

  /** Counts a response against its broker's quota. Call it for a fetch that could not wait. */
  synchronized void charge(String address, FetchTiming response, long nowMs) {
    Broker broker = brokerAt(address, nowMs);
    broker.quota.arrived(response, nowMs);
    broker.heldBackMs = response.throttleMs() > 0 ? nowMs : broker.heldBackMs;
  }

  /** Whether the link is slow, and live reading has lately wanted more than it carries. */
  synchronized boolean isLinkFull(long nowMs) {
    return wasLinkFullWithin(FULL_LASTS_MS, nowMs);
  }

  private boolean wasLinkFullWithin(long lastMs, long nowMs) {
    return Double.isFinite(link.limit(nowMs)) && nowMs - behindMs < lastMs;
  }

  /** Notes how long any request took to be answered. */
  synchronized void answeredIn(long tookMs) {
    link.answeredIn(tookMs);
  }

  /** Admits no fetch for the next moment, if the link is slow and a commit is soon due. */
  synchronized void keepClear(long dueInMs, long nowMs) {
    link.keepClear(dueInMs, nowMs);
  }

  /** How fast a broker's quota lets all of the process fetch. It is infinite if none is known. */
  synchronized double paceBytesPerMs(String address, long nowMs) {
    return brokerAt(address, nowMs).quota.pacePerMs(nowMs);
  }

  /** All that has come from a broker, but for fetches that gave way. */
  synchronized long liveBytes(String address, long nowMs) {
    return brokerAt(address, nowMs).liveBytes;
  }

  /**
   * The bytes a second that are allowed, for each broker whose quota has lately held fetches up.
   */
  synchronized SortedMap<String, Long> quotas(long nowMs) {
    SortedMap<String, Long> quotas = new TreeMap<>();
    brokers.forEach(
        (address, broker) -> {
          if (broker.quota.isKnown(nowMs) && nowMs - broker.heldBackMs < REPORTED_FOR_MS) {
            quotas.put(address, broker.quota.bytesPerSecond());
          }
        });
    return quotas;
  }

  /** Tells a process that has just started what {@link #quotas} it may expect beside the others. */
  synchronized void expectAsNewcomer(Map<String, Long> shares, long nowMs) {
    shares.forEach(
        (address, share) -> {
          if (brokerAt(address, nowMs).quota.expectAsNewcomer((double) share / 1e3, nowMs)) {
            LOG.info(
                "If it shares the others' quota at {}, this node expects {} bytes/s",
                address,
                share);
          }
        });
  }

  private Broker brokerAt(String address, long nowMs) {
    return brokers.computeIfAbsent(address, any -> new Broker(nowMs));
  }
}
