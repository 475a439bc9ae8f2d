package dev.weir.lab.e2e;

import java.util.Map;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/** Runs in a broker, and caps topics' settings as hosted clusters do. */
public final class HostedTopicPolicy implements CreateTopicPolicy, AlterConfigPolicy {
  static final long MOST_MESSAGE_BYTES = 8 << 20;
  static final long MOST_RETENTION_MS = 3 * 24 * 3_600_000;
  static final long LEAST_SEGMENT_BYTES = 50 << 20;

  @Override
  public void validate(CreateTopicPolicy.RequestMetadata request) {
    check(request.configs());
  }

  @Override
  public void validate(AlterConfigPolicy.RequestMetadata request) {
    check(request.configs());
    if (request.resource().name().endsWith(".job")) { // Short enough for a test to outlast.
      require(request.configs().get("retention.ms"), 0, 30_000);
    }
  }

  private static void check(Map<String, String> settings) {
    require(settings.get("max.message.bytes"), 0, MOST_MESSAGE_BYTES);
    require(settings.get("retention.ms"), 0, MOST_RETENTION_MS);
    require(settings.get("segment.bytes"), LEAST_SEGMENT_BYTES, Long.MAX_VALUE);
  }

  private static void require(String value, long least, long most) {
    if (value != null && (Long.parseLong(value) < least || Long.parseLong(value) > most)) {
      throw new PolicyViolationException("Not allowed");
    }
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
