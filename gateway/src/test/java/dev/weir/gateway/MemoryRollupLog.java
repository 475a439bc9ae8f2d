package dev.weir.gateway;

import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.store.ResultStore;
import dev.weir.gateway.store.RollupLog;
import dev.weir.gateway.store.RollupWriter;
import dev.weir.gateway.store.SavedPart;
import dev.weir.gateway.store.SavedPeriod;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.gateway.store.StoreRoom;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Stands in for the topics of rollups. */
public final class MemoryRollupLog implements RollupLog {

  private final Map<SavedPart, List<ByteBuffer>> parts = new HashMap<>();
  private final List<byte[]> index = new ArrayList<>();
  private long nextOffset = 1;
  private long bytesRead;
  private boolean isBroken;

  @Override
  public synchronized void read(
      List<SavedPart> wanted, StoreRoom room, BiConsumer<SavedPart, List<ByteBuffer>> found) {
    for (SavedPart part : wanted.stream().filter(parts::containsKey).toList()) {
      bytesRead += parts.get(part).stream().mapToLong(ByteBuffer::remaining).sum();
      found.accept(part, parts.get(part));
    }
  }

  public synchronized long bytesRead() {
    return bytesRead;
  }

  @Override
  public synchronized SavedPart write(
      SavedPart.Tier tier, ShardQuarterHourSums.Edition edition, Consumer<WireWriter> content) {
    if (isBroken) {
      isBroken = false;
      throw new IllegalArgumentException("fromKey > toKey");
    }
    SavedPart part = new SavedPart(edition, tier, nextOffset, nextOffset, nextOffset++);
    parts.put(part, new ArrayList<>());
    WireWriter.inPieces(content, 1000, piece -> parts.get(part).add(ByteBuffer.wrap(piece)));
    return part;
  }

  @Override
  public synchronized Optional<SavedPart> copy(SavedPart part, SavedPart.Tier to) {
    SavedPart copy = new SavedPart(part.edition(), to, nextOffset, nextOffset, nextOffset++);
    Optional.ofNullable(parts.get(part)).ifPresent(pieces -> parts.put(copy, pieces));
    return Optional.of(copy).filter(parts::containsKey);
  }

  /** Makes the next write throw what no caller expects. */
  public synchronized void breakOnce() {
    isBroken = true;
  }

  @Override
  public synchronized void index(SavedPeriod period) {
    index.add(period.toBytes("job"));
  }

  /** As a stale writer would. */
  public synchronized void repeatIndexBackward() {
    List.copyOf(index).forEach(entry -> index.add(index.size() / 2, entry));
    Collections.reverse(index);
  }

  public synchronized void expire(SavedPart.Tier tier) {
    parts.keySet().removeIf(part -> part.tier() == tier);
  }

  /** Lets a store use all that has been saved so far. */
  public synchronized ResultStore attach(ResultStore store) {
    store.archive().readFrom(this);
    store.archive().setWritten(true);
    store
        .archive()
        .replaceIndex(
            index.stream().map(bytes -> SavedPeriod.parse(bytes, "job").orElseThrow()).toList());
    return store;
  }

  /** Tells a store of the entries of the index from the nth on, and says how many there are. */
  public synchronized int tell(ResultStore store, int nth) {
    index
        .subList(nth, index.size())
        .forEach(bytes -> store.archive().note(SavedPeriod.parse(bytes, "job").orElseThrow()));
    return index.size();
  }

  /** Saves all that is due. */
  public void save(ResultStore store) {
    RollupWriter writer = new RollupWriter(store, this);
    writer.saveQuarters();
    while (writer.saveNextDay()) {}
  }
}
