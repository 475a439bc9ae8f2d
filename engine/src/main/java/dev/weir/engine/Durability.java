package dev.weir.engine;

import dev.weir.kafka.TopicSpec;
import java.util.Optional;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.TopicConfig;

/**
 * The settings of the input that decide what an acknowledged event survives.
 *
 * @param isFlushed whether it is on disk before it is acknowledged
 * @param allowsUnclean whether a replica that lacks it may be elected
 * @param fewestCopies how few replicas may have it when it is acknowledged
 */
public record Durability(boolean isFlushed, boolean allowsUnclean, int fewestCopies) {
  /** Until the settings have been asked for, it assumes the worst. */
  public static final Durability UNKNOWN = new Durability(false, true, 1);

  /** Settings that are hidden are taken to be the least safe. */
  public static Durability of(Optional<Config> settings) {
    return new Durability(
        has(settings, TopicSpec.FLUSH, "1"),
        settings.isEmpty()
            || has(settings, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "true"),
        settings
            .map(all -> all.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG))
            .map(ConfigEntry::value)
            .map(Integer::parseInt)
            .orElse(1));
  }

  private static boolean has(Optional<Config> settings, String name, String value) {
    return settings.map(all -> all.get(name)).map(ConfigEntry::value).equals(Optional.of(value));
  }
}
