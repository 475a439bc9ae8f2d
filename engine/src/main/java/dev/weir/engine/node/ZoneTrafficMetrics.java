package dev.weir.engine.node;

import dev.weir.engine.Metric;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.connect.BrokerTraffic;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.admin.Admin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports the bytes that a node exchanges with brokers in its own zone and in others. Nothing is
 * counted unless both the node and the broker name a zone.
 */
final class ZoneTrafficMetrics {

  private static final Logger LOG = LoggerFactory.getLogger(ZoneTrafficMetrics.class);

  static final long EVERY_MS = 10_000;

  private final Admin admin;
  private final String zone;
  private final Map<Integer, String> racks = new ConcurrentHashMap<>();

  private boolean hasLooked;
  private long nearBytes;
  private long farBytes;
  private volatile double crossingShare;

  ZoneTrafficMetrics(Admin admin, String zone, MeterRegistry meters) {
    this.admin = admin;
    this.zone = zone;
    count(meters, Metric.INPUT_BYTES, BrokerTraffic.INPUT);
    count(meters, Metric.RECEIVED_BYTES, BrokerTraffic.RECEIVED);
    count(meters, Metric.SENT_BYTES, BrokerTraffic.SENT);
    Metric.INPUT_CROSS_ZONE_SHARE.gauge(meters, () -> crossingShare);
  }

  private void count(MeterRegistry meters, Metric metric, BrokerTraffic kind) {
    for (boolean isNear : new boolean[] {true, false}) {
      metric.counterOf(
          meters, kind, any -> (double) bytes(kind, isNear), isNear ? "same" : "other");
    }
  }

  private long bytes(BrokerTraffic kind, boolean isNear) {
    return kind.bytes(id -> racks.containsKey(id) && racks.get(id).equals(zone) == isNear);
  }

  /** Learns the brokers' zones, and brings the share up to date. */
  void check() {
    if (zone.isEmpty()) {
      return;
    }
    long near = bytes(BrokerTraffic.INPUT, true) - nearBytes;
    long far = bytes(BrokerTraffic.INPUT, false) - farBytes;
    nearBytes += near;
    farBytes += far;
    crossingShare = far <= 0 ? 0 : (double) far / (double) (far + Math.max(0, near));
    KafkaFutures.await(admin.describeCluster().nodes()).stream()
        .filter(broker -> broker.hasRack())
        .forEach(broker -> racks.put(broker.id(), broker.rack()));
    if (!hasLooked && !racks.containsValue(zone)) {
      LOG.warn(
          "No live broker is in this node's zone, {}. Their values of broker.rack are {}",
          zone,
          new TreeSet<>(racks.values()));
    }
    hasLooked = true;
  }
}
