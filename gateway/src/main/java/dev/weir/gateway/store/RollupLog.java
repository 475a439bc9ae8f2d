package dev.weir.gateway.store;

import dev.weir.core.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Where durable rollups are kept. Each method may block, and throws if it cannot tell or do. */
public interface RollupLog {

  /**
   * Hands over those of some parts that are still there, in pieces, and perhaps on several threads.
   */
  void read(List<SavedPart> wanted, StoreRoom room, BiConsumer<SavedPart, List<ByteBuffer>> found);

  SavedPart write(
      SavedPart.Tier tier, ShardQuarterHourSums.Edition edition, Consumer<WireWriter> content);

  /** Empty if the part is gone or damaged. */
  Optional<SavedPart> copy(SavedPart part, SavedPart.Tier to);

  /** Adds an entry to the index, once its parts are written. */
  void index(SavedPeriod period);
}
