package dev.weir.query.decode;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventColumns;
import dev.weir.core.job.ItemSplitter;
import dev.weir.core.job.Sources;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Hands each batch of a job with several sources to that source's decoder. One thread owns it. */
final class SourcesDecoder implements Decoder {
  private final List<Decoder> bySource;
  private final List<Decoder> membersBySource;
  private Decoder current;
  private int source;

  /** Each of {@code bySource} is built on that of {@code membersBySource}. */
  SourcesDecoder(List<Decoder> bySource, List<Decoder> membersBySource) {
    this.membersBySource = membersBySource;
    this.bySource = bySource;
    current = bySource.get(0);
  }

  @Override
  public void beginSource(int source) {
    this.source = source;
    current = bySource.get(source);
  }

  @Override
  public ItemSplitter splitter() {
    return current.splitter();
  }

  @Override
  public boolean readShortKey(KafkaRecord record, Event into) {
    return membersBySource.get(source).readShortKey(record, into);
  }

  @Override
  public boolean gainsByShedding() {
    return bySource.stream().anyMatch(Decoder::gainsByShedding);
  }

  @Override
  public boolean gainsByShedding(int source) {
    return source == Sources.NONE || bySource.get(source).gainsByShedding();
  }

  @Override
  public void beginBatch(long paneStartMs, KafkaRecord inHand) {
    current.beginBatch(paneStartMs, inHand);
  }

  @Override
  public void holdUnknownSchemasIn(Set<Integer> ids) {
    current.holdUnknownSchemasIn(ids);
  }

  @Override
  public void noteSchemasIn(Map<Integer, Integer> editions) {
    current.noteSchemasIn(editions);
  }

  @Override
  public boolean isRegistrySilent() {
    return bySource.stream().anyMatch(Decoder::isRegistrySilent);
  }

  @Override
  public void expect(byte[] buffer, int[] starts, int[] lengths, int count) {
    current.expect(buffer, starts, lengths, count);
  }

  @Override
  public boolean readKey(byte[] buffer, int start, int length, Event into) {
    return current.readKey(buffer, start, length, into);
  }

  @Override
  public void peekSizes(byte[] buffer, int start, int length, Event into) {
    current.peekSizes(buffer, start, length, into);
  }

  @Override
  public boolean peekSoleSizes(
      byte[] buffer, int[] starts, int[] lengths, int count, long[] sizes) {
    return current.peekSoleSizes(buffer, starts, lengths, count, sizes);
  }

  @Override
  public boolean peek(byte[] buffer, int start, int length, Event into) {
    return current.peek(buffer, start, length, into);
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    return current.decode(buffer, start, length, into);
  }

  @Override
  public String illegalValue() {
    return current.illegalValue();
  }

  @Override
  public boolean canDecodeAhead() {
    return current.canDecodeAhead();
  }

  @Override
  public void decodeAhead(
      byte[] buffer, int[] starts, int[] lengths, int count, EventColumns into, int firstRow) {
    current.decodeAhead(buffer, starts, lengths, count, into, firstRow);
  }
}
