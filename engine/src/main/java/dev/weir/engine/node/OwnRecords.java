package dev.weir.engine.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.wire.WireReader;
import dev.weir.kafka.TopicNames;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Tells the records that any build of Weir writes to a job's topics from other programs'. */
final class OwnRecords {

  private static final int OPENING_BYTES = 400;

  /** How the records begin that are text, and that some build wrote without a header. */
  private static final Pattern OPENING =
      Pattern.compile(
          """
          \\{"kind":"(row|window|late)","query": | \\{"kind":"receipt"} | \\{"probe":true}
          | \\{"job_file": | \\{"format":\\d+, | \\{"table_copied": | \\{"misread":"\\w+","of_version":
          | \\{"version":\\d+,"after":
          | \\{("topic":"[^"]*",)?"partition":\\d+,"offset":\\d+,"reason":
          | \\{"node":"[^"]*-[0-9a-f]{6}"
          """,
          Pattern.COMMENTS);

  /** The key and value of a claim that has only its node's name. */
  private static final Pattern CLAIM =
      Pattern.compile("(publisher|composer|coordinator)=[^{]*-[0-9a-f]{6}");

  private OwnRecords() {}

  static boolean include(ConsumerRecord<byte[], byte[]> record, TopicNames names) {
    byte[] value = record.value();
    return value == null
        || (value.length == 0
            && (record.key() == null || record.topic().startsWith(names.inputEnds())))
        || CLAIM.matcher(openingOf(record.key()) + "=" + openingOf(value)).matches()
        || Arrays.stream(record.headers().toArray()).anyMatch(its -> its.key().startsWith("weir."))
        || isPieceOfARollup(record, names)
        || OPENING.matcher(openingOf(value)).lookingAt()
        || WireReader.unseal(value).isPresent();
  }

  private static boolean isPieceOfARollup(ConsumerRecord<byte[], byte[]> record, TopicNames names) {
    return record.serializedKeySize() == Long.BYTES
        && List.of(names.sums(), names.rollups(), names.quarterHours()).contains(record.topic());
  }

  private static String openingOf(byte[] bytes) {
    return bytes == null ? "" : new String(bytes, 0, Math.min(bytes.length, OPENING_BYTES), UTF_8);
  }
}
