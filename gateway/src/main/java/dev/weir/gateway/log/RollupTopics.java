package dev.weir.gateway.log;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import dev.weir.gateway.store.RollupArchive;
import dev.weir.gateway.store.RollupLog;
import dev.weir.gateway.store.SavedPart;
import dev.weir.gateway.store.SavedPeriod;
import dev.weir.gateway.store.ShardQuarterHourSums;
import dev.weir.gateway.store.StoreRoom;
import dev.weir.gateway.table.DiskCache;
import dev.weir.gateway.table.PageSpace;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.ProducerKind;
import dev.weir.kafka.TopicNames;
import dev.weir.kafka.follow.RecordSink;
import dev.weir.kafka.follow.TopicReader;
import dev.weir.kafka.produce.Producers;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps rollups in Kafka. The topics are only ever appended to, and an index entry is written after
 * its parts, so a writer that is stale or dies half way only adds records that nobody chooses.
 *
 * <p>Any thread may read parts. One at a time does the rest, and closes it after a run of writes.
 */
public final class RollupTopics implements RollupLog, AutoCloseable {

  /** Half of Kafka's default limit on a batch. */
  private static final int RECORD_BYTES = 512 << 10;

  /** Any more of a part wait on the disk. */
  private static final int RECORDS_IN_HEAP = 16;

  private static final int PARTS_PER_READER = 128;
  private static final int MOST_READERS = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration WRITE_PATIENCE = Duration.ofMinutes(2);

  private final KafkaSettings kafka;
  private final TopicNames topics;
  private final TopicPartition index;
  private final String jobId;
  private final SecureRandom ids = new SecureRandom();
  private Producer<byte[], byte[]> producer;

  // The part of the index that has been read.
  private long indexStart = -1;
  private long indexEnd;

  /** The id is that of the job's first version. */
  public RollupTopics(KafkaSettings kafka, TopicNames topics, String jobId) {
    this.kafka = kafka;
    this.topics = topics;
    this.jobId = jobId;
    index = new TopicPartition(topics.rollups(), 0);
  }

  TopicPartition partitionOf(SavedPart.Tier tier) {
    return switch (tier) {
      case DRAFTS -> new TopicPartition(topics.sums(), 1);
      case QUARTERS -> new TopicPartition(topics.quarterHours(), 0);
      case DAYS -> new TopicPartition(topics.rollups(), 1);
    };
  }

  TopicReader reader() {
    return new TopicReader(kafka.patient(), IsolationLevel.READ_UNCOMMITTED, PATIENCE);
  }

  boolean has(TopicReader reader, SavedPart.Tier tier) {
    return reader.partitionsOf(partitionOf(tier).topic()).contains(partitionOf(tier));
  }

  /** Brings an archive up to the end of the index, and says whether the topics exist. */
  public boolean readIndexInto(RollupArchive archive) {
    try (TopicReader reader = reader()) {
      if (!has(reader, SavedPart.Tier.DAYS)) {
        indexStart = -1;
        return false;
      }
      long start = reader.start(index);
      long end = reader.end(index);
      boolean continues = start == indexStart && end >= indexEnd;
      List<Optional<SavedPeriod>> records = new ArrayList<>();
      reader.readRange(
          index,
          continues ? indexEnd : start,
          end,
          mending(record -> records.add(SavedPeriod.parse(record.value(), jobId))));
      List<SavedPeriod> found = records.stream().flatMap(Optional::stream).toList();
      if (continues) {
        found.forEach(archive::note);
      } else {
        // Once an entry is damaged, it is no longer true that all before some time is saved.
        boolean isWhole = records.size() == end - start;
        archive.replaceIndex(
            found.stream().filter(each -> isWhole || !each.isOfNoQuery()).toList());
      }
      indexStart = start;
      indexEnd = end;
      if (!has(reader, SavedPart.Tier.QUARTERS)) {
        indexStart = -1;
        return false;
      }
      List<SavedPart> parts = found.stream().flatMap(each -> each.parts().stream()).toList();
      for (SavedPart.Tier tier : List.of(SavedPart.Tier.QUARTERS, SavedPart.Tier.DAYS)) {
        // What has expired is made again only once, or a topic with a low cap would never rest.
        long first = continues ? 0 : reader.start(partitionOf(tier));
        archive.noteGone(LostParts.of(tier, first, reader.end(partitionOf(tier)), parts));
      }
      return true;
    }
  }

  private static RecordSink mending(Consumer<ConsumerRecord<byte[], byte[]>> onRecord) {
    return RecordSink.of(onRecord).onDamage(RecordSink.Damage.MEND_OR_PASS_OVER);
  }

  @Override
  public void read(
      List<SavedPart> wanted, StoreRoom room, BiConsumer<SavedPart, List<ByteBuffer>> found) {
    List<List<SavedPart>> shares = new ArrayList<>();
    for (SavedPart.Tier tier : SavedPart.Tier.values()) {
      List<SavedPart> parts =
          wanted.stream()
              .filter(part -> part.tier() == tier)
              .sorted(Comparator.comparingLong(SavedPart::firstOffset))
              .toList();
      int each = Math.max(PARTS_PER_READER, 1 + parts.size() / MOST_READERS);
      for (int from = 0; from < parts.size(); from += each) {
        shares.add(parts.subList(from, Math.min(parts.size(), from + each)));
      }
    }
    (wanted.size() > PARTS_PER_READER ? shares.parallelStream() : shares.stream())
        .forEach(share -> readInOrder(share, room, found));
  }

  /** Takes parts of one tier, by their offsets. Those that adjoin are read in one go. */
  private void readInOrder(
      List<SavedPart> parts, StoreRoom room, BiConsumer<SavedPart, List<ByteBuffer>> found) {
    try (TopicReader reader = reader()) {
      if (!has(reader, parts.get(0).tier())) {
        return;
      }
      TopicPartition partition = partitionOf(parts.get(0).tier());
      long start = reader.start(partition);
      long end = reader.end(partition);
      RecordSink sink = mending(new Assembler(parts, room, found)::take);
      for (int next = 0; next < parts.size(); ) {
        long from = parts.get(next).firstOffset();
        long to = from;
        for (; next < parts.size() && parts.get(next).firstOffset() <= to; next++) {
          to = Math.max(to, parts.get(next).lastOffset() + 1);
        }
        reader.readRange(partition, Math.max(start, from), Math.min(end, to), sink);
      }
    }
  }

  /** Joins each part's records, among which may be those of another writer. */
  private static final class Assembler {
    private final Map<Long, SavedPart> byId = new HashMap<>();
    private final Map<Long, SavedPart> unkeyedByOffset = new HashMap<>();
    private final Map<SavedPart, List<ByteBuffer>> begun = new HashMap<>();
    private final StoreRoom room;
    private final BiConsumer<SavedPart, List<ByteBuffer>> found;

    Assembler(
        List<SavedPart> parts, StoreRoom room, BiConsumer<SavedPart, List<ByteBuffer>> found) {
      this.room = room;
      this.found = found;
      for (SavedPart part : parts) {
        if (part.id() == 0) {
          unkeyedByOffset.put(part.firstOffset(), part);
        } else {
          byId.put(part.id(), part);
        }
      }
    }

    void take(ConsumerRecord<byte[], byte[]> record) {
      SavedPart part =
          record.serializedKeySize() == Long.BYTES
              ? byId.get(ByteBuffer.wrap(record.key()).getLong())
              : unkeyedByOffset.get(record.offset());
      if (part == null) {
        return;
      }
      if (record.offset() == part.firstOffset()) {
        begun.put(part, new ArrayList<>());
      }
      List<ByteBuffer> pieces = begun.get(part);
      if (pieces == null || (long) pieces.size() * RECORD_BYTES > room.largestReadBytes()) {
        begun.remove(part);
        return;
      }
      PageSpace space =
          pieces.size() < RECORDS_IN_HEAP
              ? PageSpace.HEAP
              : room.disk().forPagesOf(DiskCache.Lifetime.SECONDS);
      pieces.add(space.keep(record.value()));
      if (record.offset() == part.lastOffset()) {
        found.accept(part, begun.remove(part));
      }
    }
  }

  @Override
  public SavedPart write(
      SavedPart.Tier tier, ShardQuarterHourSums.Edition edition, Consumer<WireWriter> content) {
    long id = ids.nextLong() | 1;
    byte[] key = keyOf(id);
    List<Long> offsets = new ArrayList<>();
    var record = new ByteArrayOutputStream();
    WireWriter.inPieces(
        content,
        RECORD_BYTES,
        piece -> {
          for (int from = 0, length; from < piece.length; from += length) {
            if (record.size() == RECORD_BYTES) {
              offsets.add(append(partitionOf(tier), key, record.toByteArray()));
              record.reset();
            }
            length = Math.min(piece.length - from, RECORD_BYTES - record.size());
            record.write(piece, from, length);
          }
        });
    offsets.add(append(partitionOf(tier), key, record.toByteArray()));
    return new SavedPart(edition, tier, id, offsets.get(0), offsets.get(offsets.size() - 1));
  }

  /** It holds one record at a time. */
  @Override
  public Optional<SavedPart> copy(SavedPart part, SavedPart.Tier to) {
    long id = ids.nextLong() | 1;
    List<Long> offsets = new ArrayList<>();
    CRC32C checksum = new CRC32C();
    RecordSink copying =
        mending(
                record -> {
                  checksum.update(record.value());
                  offsets.add(append(partitionOf(to), keyOf(id), record.value()));
                })
            .unless(record -> !Arrays.equals(record.key(), keyOf(part.id())));
    try (TopicReader reader = reader()) {
      TopicPartition from = partitionOf(part.tier());
      if (reader.start(from) <= part.firstOffset() && part.lastOffset() < reader.end(from)) {
        reader.readRange(from, part.firstOffset(), part.lastOffset() + 1, copying);
      }
    }
    return WireReader.isOfSealed(checksum)
        ? Optional.of(
            new SavedPart(part.edition(), to, id, offsets.get(0), offsets.get(offsets.size() - 1)))
        : Optional.empty();
  }

  private static byte[] keyOf(long id) {
    return ByteBuffer.allocate(Long.BYTES).putLong(id).array();
  }

  @Override
  public void index(SavedPeriod period) {
    append(index, null, period.toBytes(jobId));
  }

  /** Gives the record's offset. */
  long append(TopicPartition to, byte[] key, byte[] value) {
    if (producer == null) {
      producer = Producers.open(kafka, ProducerKind.once(WRITE_PATIENCE).compressed("lz4"));
    }
    return KafkaFutures.await(
            producer.send(new ProducerRecord<>(to.topic(), to.partition(), key, value)))
        .offset();
  }

  /** Ends the connections through which it has written. It can be used again. */
  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }
}
