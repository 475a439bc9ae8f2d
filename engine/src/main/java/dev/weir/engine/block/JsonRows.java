package dev.weir.engine.block;

import dev.weir.engine.arrow.ArrowTable;
import dev.weir.kafka.BlockHeader;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Results as JSON records alone, however they were published. */
public final class JsonRows {
  private JsonRows() {}

  /** A record's own value or, for one of the kind {@code block}, the rows that it stands for. */
  public static List<byte[]> of(ConsumerRecord<byte[], byte[]> record) {
    return Optional.of(record)
        .filter(each -> BlockHeader.standsForRows(each.value()))
        .flatMap(ResultBlock::in)
        .map(ResultBlock::jsonRows)
        .orElseGet(() -> Collections.singletonList(record.value()));
  }

  /** The same for the parts of a result that a {@link ResultSender} would be given. */
  public static List<byte[]> ofParts(List<byte[]> parts) {
    return parts.stream().flatMap(part -> ofPart(part).stream()).toList();
  }

  /** A block's rows are written as they are asked for. */
  public static List<byte[]> ofPart(byte[] part) {
    return ArrowTable.isStream(part)
        ? ResultBlock.parse(ByteBuffer.wrap(part)).orElseThrow().jsonRows()
        : List.of(part);
  }
}
