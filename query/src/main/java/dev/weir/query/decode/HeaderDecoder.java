package dev.weir.query.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.query.binary.RecordReader;
import dev.weir.query.format.BadFields;
import dev.weir.query.format.FieldValues;
import dev.weir.query.format.FullEventReader;
import dev.weir.query.message.InvalidEventMessages;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Adds the fields that are in a record's headers to each event that another decoder has decoded. A
 * header is text in UTF-8. A peek reads none. One thread owns an instance.
 */
final class HeaderDecoder implements Decoder, FullEventReader {

  private static final Object NOT_TEXT = new RecordReader.Unusable("bytes that are not UTF-8");

  private final Decoder values;
  private final List<Field> fields;
  private final int[] inHeaders;
  private final byte[][] names;
  private final BadFields bad;

  /** A copy is known by an id in its header even if its value is malformed. */
  private final boolean readsOnlyAnId;

  private KafkaRecord record;

  // Of the last decode.
  private boolean blamesHeader;
  private Object illegal;

  HeaderDecoder(Job job, Decoder values) {
    this.values = values;
    fields = job.members();
    inHeaders = IntStream.range(0, fields.size()).filter(i -> fields.get(i).isInHeader()).toArray();
    names =
        fields.stream()
            .map(field -> field.reading().header().orElse("").getBytes(UTF_8))
            .toArray(byte[][]::new);
    bad = new BadFields(job);
    readsOnlyAnId = fields.stream().allMatch(field -> field.reading().isId());
  }

  @Override
  public void beginBatch(long paneStartMs, KafkaRecord inHand) {
    record = inHand;
    values.beginBatch(paneStartMs, inHand);
  }

  @Override
  public boolean gainsByShedding() {
    return values.gainsByShedding();
  }

  @Override
  public boolean readKey(byte[] buffer, int start, int length, Event into) {
    return values.readKey(buffer, start, length, into);
  }

  @Override
  public void peekSizes(byte[] buffer, int start, int length, Event into) {
    values.peekSizes(buffer, start, length, into);
  }

  @Override
  public boolean peekSoleSizes(
      byte[] buffer, int[] starts, int[] lengths, int count, long[] sizes) {
    return values.peekSoleSizes(buffer, starts, lengths, count, sizes);
  }

  @Override
  public void expect(byte[] buffer, int[] starts, int[] lengths, int count) {
    values.expect(buffer, starts, lengths, count);
  }

  @Override
  public boolean peek(byte[] buffer, int start, int length, Event into) {
    return values.peek(buffer, start, length, into);
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    blamesHeader = false;
    String problem = null;
    if (readsOnlyAnId) {
      into.forgetBadFields();
    } else {
      problem = values.decode(buffer, start, length, into);
    }
    if (problem != null && !into.hasBadFields()) {
      return problem;
    }
    for (int index : inHeaders) {
      Field field = fields.get(index);
      Object value = textOf(record.header(names[index]));
      if (!FieldValues.set(index, field, value, into)
          && bad.reject(index, into)
          && problem == null) {
        blamesHeader = true;
        illegal = InvalidEventMessages.clippedIfText(value);
        problem =
            value == null ? InvalidEventMessages.missing(field) : InvalidEventMessages.rule(field);
      }
    }
    return problem;
  }

  private static Object textOf(byte[] header) {
    if (header == null) {
      return null;
    }
    String text = new String(header, UTF_8);
    return text.indexOf('\uFFFD') < 0 || Arrays.equals(text.getBytes(UTF_8), header)
        ? text
        : NOT_TEXT;
  }

  @Override
  public String illegalValue() {
    if (!blamesHeader) {
      return values.illegalValue();
    }
    return illegal == null ? null : InvalidEventMessages.value(illegal.toString());
  }
}
