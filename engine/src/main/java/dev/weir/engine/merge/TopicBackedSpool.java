package dev.weir.engine.merge;

import dev.weir.core.merge.SpoolUnavailableException;
import dev.weir.core.merge.SumsSpool;
import dev.weir.core.sample.Partial;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** A spool that leaves in the partials topic what another has no room for. For one thread. */
final class TopicBackedSpool implements SumsSpool {

  private final SumsSpool local;
  private final Supplier<TopicReader> readers;
  private final TopicPartition partials;

  /** Null until it is needed. */
  private TopicReader reader;

  TopicBackedSpool(SumsSpool local, Supplier<TopicReader> readers, TopicPartition partials) {
    this.local = local;
    this.readers = readers;
    this.partials = partials;
  }

  @Override
  public Optional<Supplier<byte[]>> add(long windowMs, byte[] sums) {
    return local.add(windowMs, sums);
  }

  @Override
  public Optional<Supplier<Optional<Partial>>> leaveInTopic(long offset) {
    return Optional.of(() -> read(offset));
  }

  private Optional<Partial> read(long offset) {
    try {
      reader = reader == null ? readers.get() : reader;
      return fetch(offset);
    } catch (KafkaException e) {
      closeReader();
      throw new SpoolUnavailableException("Cannot fetch offset " + offset + " of " + partials, e);
    }
  }

  private Optional<Partial> fetch(long offset) {
    List<Partial> found = new ArrayList<>();
    try {
      reader.readRange(
          partials,
          offset,
          offset + 1,
          RecordSink.of(record -> Partial.parse(record.value()).ifPresent(found::add)).mending());
    } catch (KafkaException e) {
      // A fetch from beyond the end of a log that was cut back fails too.
      if (offset < reader.end(partials)) {
        throw e;
      }
    }
    return found.stream().findFirst();
  }

  @Override
  public void release(long windowMs) {
    local.release(windowMs);
    closeReader();
  }

  @Override
  public void clear() {
    local.clear();
    closeReader();
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
