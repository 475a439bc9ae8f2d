package dev.weir.engine;

import dev.weir.core.job.Misreading;
import dev.weir.kafka.JsonRecords;
import dev.weir.kafka.TopicNames;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * A record of the job topic: there is evidence that a build from before format 5 gave wrong results
 * for a query, in the windows of one version that start in [fromMs, toMs). It outlasts that
 * evidence.
 *
 * @param misread the name of a {@link Misreading}
 * @param harmless whether the input has shown that no event met the misreading. Such a mark answers
 *     the one that is otherwise the same
 */
public record MisreadMark(
    String misread, int ofVersion, String query, long fromMs, long toMs, boolean harmless) {

  public MisreadMark(String misread, int ofVersion, String query, long fromMs, long toMs) {
    this(misread, ofVersion, query, fromMs, toMs, false);
  }

  public MisreadMark asHarmless() {
    return new MisreadMark(misread, ofVersion, query, fromMs, toMs, true);
  }

  /** Whether it holds against results, given all of a job's marks. */
  public boolean standsAmong(Set<MisreadMark> all) {
    return !all.contains(asHarmless());
  }

  /** Empty unless it is a mark whose cause this build knows. */
  static Optional<MisreadMark> parse(byte[] json) {
    return JsonRecords.parse(json, MisreadMark.class)
        .filter(mark -> mark.query != null)
        .filter(
            mark ->
                Stream.of(Misreading.values()).anyMatch(each -> each.name().equals(mark.misread)));
  }

  public Misreading cause() {
    return Misreading.valueOf(misread);
  }

  public boolean overlaps(long otherFromMs, long otherToMs) {
    return fromMs < otherToMs && otherFromMs < toMs;
  }

  public ProducerRecord<byte[], byte[]> toRecord(TopicNames topics) {
    return new ProducerRecord<>(topics.job(), 0, null, JsonRecords.write(this));
  }
}
