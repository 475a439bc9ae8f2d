package dev.weir.gateway.store;

import dev.weir.gateway.row.ResultLocation;
import dev.weir.gateway.row.ShardResult;
import java.util.List;
import java.util.function.Consumer;

/** Where rows that are no longer in memory can be read again. */
public interface EvictedRowReader {

  /** An archive that finds no rows. */
  EvictedRowReader NONE = (wanted, found) -> {};

  /** Hands over those that are still there, and returns when it has. Throws if it cannot tell. */
  void read(List<ResultLocation> wanted, Consumer<ShardResult> found);
}
