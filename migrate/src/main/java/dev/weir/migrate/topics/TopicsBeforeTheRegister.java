package dev.weir.migrate.topics;

import dev.weir.engine.node.EarlierTopics;
import dev.weir.kafka.TopicSpec;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Config;

/**
 * Tells from its settings whether nodes created a topic, as releases before format 6 did. Those
 * gave other topics some of the same settings, so only the ones that no repair made are evidence.
 */
public final class TopicsBeforeTheRegister implements EarlierTopics {

  private static final String RETENTION = "retention.ms";
  private static final String SEGMENT = "segment.ms";
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** What nodes set on results while some were not rolled up. */
  private static final String HELD_MS = Long.toString(400 * DAY_MS + 1);

  @Override
  public boolean wasCreated(TopicSpec spec, Config config, BooleanSupplier hasOnlyOwnRecords) {
    Set<String> lacking = spec.settingsLackedBy(config);
    if (hasOutdatedRetention(spec, config)) {
      lacking.remove(RETENTION);
    }
    lacking.remove(TopicSpec.CODEC); // No such release set it.
    if (spec.mayLoseRecords()) {
      lacking.remove(TopicSpec.FLUSH); // No such release set it on the partials.
    }
    // Whole days are too common in other programs' topics to prove anything.
    boolean hasRareSegment =
        Long.parseLong(spec.preferred().getOrDefault(SEGMENT, "0")) % DAY_MS > 0;
    if (hasRareSegment) {
      return lacking.size() <= 2
          && lacking.stream()
              .noneMatch(
                  Set.of(SEGMENT, "segment.bytes", "unclean.leader.election.enable")::contains);
    }
    return lacking.isEmpty()
        && spec.preferred().containsKey(SEGMENT)
            == TopicSpec.ownValueIn(config, SEGMENT).isPresent()
        && hasOnlyOwnRecords.getAsBoolean();
  }

  @Override
  public boolean hasOutdatedRetention(TopicSpec spec, Config config) {
    long wantedMs = Long.parseLong(spec.preferred().getOrDefault(RETENTION, "0"));
    if (!TopicSpec.isUntilSaved(wantedMs) && !spec.name().endsWith(".corrections")) {
      return false;
    }
    long usualMs = (spec.name().endsWith(".quarter-hours") ? 65 : 7) * DAY_MS;
    return TopicSpec.ownValueIn(config, RETENTION)
        .filter(Set.of(Long.toString(usualMs), HELD_MS)::contains)
        .isPresent();
  }
}
