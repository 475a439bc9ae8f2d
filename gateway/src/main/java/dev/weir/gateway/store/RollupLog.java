package dev.weir.gateway.store;

import java.util.List;
import java.util.function.BiConsumer;

/** Where durable rollups are kept. Each method may block, and throws if it cannot tell or do. */
public interface RollupLog {

  /** Hands over those of some parts that are still there, perhaps on several threads. */
  void read(List<SavedPart> wanted, BiConsumer<SavedPart, byte[]> found);

  SavedPart write(SavedPart.Tier tier, ShardQuarterHourSums.Edition edition, byte[] bytes);

  /** Adds an entry to the index, once its parts are written. */
  void index(SavedPeriod period);
}
