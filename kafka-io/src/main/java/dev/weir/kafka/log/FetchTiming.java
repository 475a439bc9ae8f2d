package dev.weir.kafka.log;

/**
 * How a fetch went. One that failed has brought no bytes.
 *
 * @param waitMs the time until its first byte
 * @param transferMs the time from that to its last
 * @param throttleMs for how long the broker will now refuse this client, which is over a quota
 */
record FetchTiming(long bytes, long waitMs, long transferMs, long throttleMs) {

  long tookMs() {
    return waitMs + transferMs;
  }
}
