package dev.weir.lab.alternatives;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Job;
import dev.weir.core.sample.Stage;
import dev.weir.query.JobFile;
import dev.weir.query.JsonDecoder;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Not a tap, but a floor under the cost of one. It peeks at each event of the reference load, adds
 * it to its stratum's sums, and decodes the share that a reader draws in a burst. It copies and
 * keeps nothing, learns no offsets, publishes nothing, and is safe for only one thread.
 */
public final class LeastTap extends KafkaProducer<byte[], byte[]> {

  private static final Job JOB = JobFile.parse(JobFile.defaultText());
  private static final double DRAWN_SHARE = 0.04;
  private static final int STRATA = 1 << 12;

  private final Hasher64 hasher = Hashing.komihash5_0();
  private final JsonDecoder decoder = new JsonDecoder(JOB);
  private final Event event = new Event(JOB.fields().size());
  private final int costField = JOB.summedFields().get(0);
  private final long[] countsAndCosts = new long[2 * STRATA];
  private long sent;

  public LeastTap(Map<String, Object> settings) {
    super(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  @Override
  public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
    int length = record.value().length - Decoder.PADDING; // Its end stands in for the padding.
    int at = 2 * ((int) hasher.hashBytesToLong(record.key()) & (STRATA - 1));
    decoder.peekSizes(record.value(), 0, length, event);
    countsAndCosts[at]++;
    countsAndCosts[at + 1] += event.number(costField);
    if (Stage.rank(0, sent++) < DRAWN_SHARE) {
      decoder.decode(record.value(), 0, length, event);
    }
    return super.send(record, callback);
  }
}
