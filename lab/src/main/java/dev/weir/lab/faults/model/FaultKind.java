package dev.weir.lab.faults.model;

/** What can go wrong, and for how long. {@code FaultInjector} does each of them. */
public enum FaultKind {
  /** SIGKILL, and a new process after the hold. */
  KILL(500, 8000),
  /** SIGSTOP, and a zombie that wakes after the hold. */
  FREEZE(500, 30_000),
  /** SIGTERM, and a new process after the hold: scaling in, and out again. */
  STOP(2000, 15_000),

  /** Killed, and back with nothing on its disk. */
  EMPTY_DISK(500, 5000),
  /** Killed, and back with its disk as it was before the hold. */
  OLD_DISK(5000, 15_000),
  /** No write to a file succeeds. */
  FULL_DISK(3000, 10_000),

  /** No packet in or out. */
  CUT_OFF(1000, 20_000, Need.LINKS),
  /** It can send, and hears nothing. */
  DEAF(1000, 20_000, Need.LINKS),
  /** It hears, and nothing that it sends arrives. */
  MUTE(1000, 20_000, Need.LINKS),
  /** Cut off from one broker, for over a window, in which a node has a word with each. */
  SPLIT(11_000, 20_000, Need.LINKS),
  /** 2% to 20% of its packets are lost. */
  LOSS(5000, 20_000, Need.LINKS),
  /** What it is sent waits in a queue, for up to half a second. */
  DELAY(5000, 20_000, Need.LINKS),

  /** Its wall clock jumps 3 to 8 s ahead, and back after the hold. */
  CLOCK_AHEAD(12_000, 30_000, Need.CLOCKS),
  /** Its wall clock jumps 3 to 8 s back, and ahead again after the hold. */
  CLOCK_BEHIND(12_000, 30_000, Need.CLOCKS),

  /** The latest partials are written again. */
  REPEATED_PARTIALS(0, 0),
  /** Damaged partials are written: with a bit flipped, cut short, empty and null. */
  CORRUPT_PARTIALS(0, 0),
  /** The latest input is written again, as by a producer that retries and is not idempotent. */
  REPEATED_BATCH(0, 0),

  /** The victim is killed, and a node that is given its work is frozen on hearing so. */
  FROZEN_HEIR(8000, 25_000),
  /** One more node runs during the hold. */
  SCALE_OUT(5000, 20_000),
  /** Each node in turn is stopped and started. */
  ROLLING_NODES(0, 0),
  /** Each broker in turn is stopped and started. */
  ROLLING_BROKERS(0, 0),
  /** Every node is down, and some of the input of that time is deleted before they return. */
  RETENTION(25_000, 30_000),
  /** A tenth of the nodes, and at least two, are killed at once. */
  TENTH_OF_NODES_DOWN(2000, 8000),
  /** Every node is killed, while input keeps coming. */
  ALL_NODES_DOWN(120_000, 130_000),
  /** Every node and every broker is killed. */
  BLACKOUT(120_000, 130_000),

  /** The input topic is deleted, and created again as it was. */
  INPUT_RECREATED(2000, 25_000, Need.OPERATOR),
  /** The same, with three more partitions. */
  INPUT_RECREATED_WIDER(2000, 25_000, Need.OPERATOR),
  /** The same, with half as many. */
  INPUT_RECREATED_NARROWER(2000, 25_000, Need.OPERATOR),
  /** The same as it was, and filled at once to beyond the offsets that it had. */
  INPUT_REFILLED(0, 0, Need.OPERATOR),
  /** It is deleted, and comes back by a producer's request, with Kafka's defaults. */
  INPUT_AUTO_CREATED(3000, 25_000, Need.OPERATOR),
  /** It keeps its producers' stamps, which are up to half an hour off. */
  INPUT_CREATE_TIME(1000, 25_000, Need.OPERATOR),
  /** All its records are deleted. */
  INPUT_TRUNCATED(2000, 25_000, Need.OPERATOR),
  /** Its retention is one second. */
  INPUT_EXPIRED(8000, 25_000, Need.OPERATOR),
  /** It is compacted. */
  INPUT_COMPACTED(8000, 25_000, Need.OPERATOR),
  /** Every broker is killed, and loses the input that came during the hold. */
  INPUT_TAIL_LOST(13_000, 25_000, Need.OPERATOR),
  /** It gets two more partitions. */
  INPUT_GROWN(3000, 15_000, Need.OPERATOR),
  /** Each of its partitions is taken off its leader, and put back. */
  INPUT_REASSIGNED(3000, 20_000, Need.OPERATOR),
  /** Each partition of the clock topic moves to another broker. */
  CLOCK_REASSIGNED(12_000, 25_000, Need.OPERATOR),
  /** Each gets a second replica, which leads it. */
  CLOCK_REPLICATED(12_000, 25_000, Need.OPERATOR),
  /** The clock topic keeps its producers' stamps. */
  CLOCK_CREATE_TIME(12_000, 25_000, Need.OPERATOR),
  /** It is deleted, and created again with Kafka's defaults. */
  CLOCK_MADE_BY_HAND(12_000, 25_000, Need.OPERATOR),
  /** Each partition of the job's other topics is taken off its leader, and put back. */
  OWN_TOPICS_REASSIGNED(3000, 20_000, Need.OPERATOR),
  /** All partials, statuses, clock readings and dead letters are deleted. */
  OWN_TOPICS_TRUNCATED(0, 0, Need.OPERATOR),
  /** Each of the job's topics is sent records that mean nothing. */
  JUNK_RECORDS(0, 0, Need.OPERATOR);

  /** What a fault needs that not every machine has. */
  public enum Need {
    NOTHING(""),
    LINKS("root, nftables and iproute2"),
    CLOCKS("libfaketime"),
    /** Not a tool, but a rig that is set up for an {@code KafkaOperatorFaults}. */
    OPERATOR("");

    public final String what;

    Need(String what) {
      this.what = what;
    }
  }

  public final int shortestHoldMs;
  public final int longestHoldMs;
  public final Need need;

  FaultKind(int shortestHoldMs, int longestHoldMs) {
    this(shortestHoldMs, longestHoldMs, Need.NOTHING);
  }

  FaultKind(int shortestHoldMs, int longestHoldMs, Need need) {
    this.shortestHoldMs = shortestHoldMs;
    this.longestHoldMs = longestHoldMs;
    this.need = need;
  }

  /** Whether it is something that an operator does to Kafka, which may destroy input. */
  public boolean isOperators() {
    return need == Need.OPERATOR;
  }
}
