package dev.weir.query.decode;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.Field;
import dev.weir.core.job.ItemSplitter;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobSource;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Sources;
import dev.weir.core.sample.DecodeGate;
import dev.weir.core.scan.EventBatch;
import dev.weir.query.binary.BinaryItemSplitter;
import dev.weir.query.binary.RegistryDecoder;
import dev.weir.query.binary.SchemaReadyBatchGate;
import dev.weir.query.binary.ValidatingBinaryEventReader;
import dev.weir.query.json.JsonEventReader;
import dev.weir.query.json.JsonItemSplitter;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.TableReadyGate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The one place that chooses a job's decoder, so that readers, replay and recounts all read an
 * event in the same way.
 */
public final class Decoders {

  private Decoders() {}

  /** A new decoder, which one thread then owns. */
  public static Decoder of(Job job) {
    return of(job, job);
  }

  /** One for panes in which another version of the job may have held. */
  public static Decoder of(Job job, Job held) {
    return of(job, held, timeMs -> false);
  }

  /**
   * The same for panes whose late events an earlier version may have counted.
   *
   * @param isSettled by the time of the event in hand, which is {@link Long#MAX_VALUE} if it has
   *     none, whether to {@linkplain EventTime#markSettled mark} its slot
   */
  public static Decoder of(Job stated, Job held, LongPredicate isSettled) {
    Job job = stated.asRun();
    if (!job.sources().areSeveral()) {
      return ofRecords(
          job.encoding(),
          held.encodings().get(0),
          job.members(),
          ofValues(job, 0, ofMembers(job), isSettled));
    }
    List<Decoder> bySource = new ArrayList<>();
    List<Decoder> membersBySource = new ArrayList<>();
    for (JobSource source : job.sources().list()) {
      Decoder members = new SourceMembersDecoder(job, bySource.size());
      membersBySource.add(members);
      bySource.add(
          ofRecords(
              source.encoding(),
              held.encodings().stream().skip(bySource.size()).findFirst().orElse(source.encoding()),
              source.fields(),
              ofValues(job, bySource.size(), members, isSettled)));
    }
    return new SourcesDecoder(bySource, membersBySource);
  }

  private static Decoder ofRecords(
      Encoding encoding, Encoding held, List<Field> members, Decoder ofEvents) {
    ItemSplitter splitter = splitter(encoding, members);
    if (splitter != null && ReadingChange.of(held, encoding) == ReadingChange.DIFFERENT) {
      splitter = new OtherVersionSplitter(splitter, splitter(held, List.of()));
    }
    Decoder values = splitter == null ? ofEvents : new ItemsDecoder(splitter, ofEvents);
    return encoding
        .registry()
        .<Decoder>map(any -> new RegistryDecoder(encoding, values))
        .orElse(values);
  }

  /** A new splitter, or null if each record is one event. */
  public static ItemSplitter splitter(Encoding encoding, List<Field> members) {
    if (encoding.each().isEmpty()) {
      return null;
    }
    return encoding.kind() == Encoding.Kind.JSON
        ? new JsonItemSplitter(encoding.each().orElseThrow(), members)
        : new BinaryItemSplitter(encoding, members);
  }

  private static Decoder ofValues(Job job, int source, Decoder members, LongPredicate isSettled) {
    if (job.slotFields().isEmpty()) {
      return ofFields(job, source, members);
    }
    Decoder placing = new EventTimeDecoder(job, ofFields(job, source, members), isSettled);
    return job.keySeparator().isEmpty() || job.keyGivesStratum()
        ? placing
        : new KeyOverridingDecoder(job, placing);
  }

  /** One that computes no field, and lets no key override a value. */
  static Decoder ofMembers(Job job) {
    return ofMembers(job, job);
  }

  /** The same, given a job with the same fields that says what the records' keys hold. */
  static Decoder ofMembers(Job job, Job keyed) {
    Decoder values =
        isJson(job)
            ? ofJson(job)
            : new PeeklessDecoder(job, new ValidatingBinaryEventReader(job, keyed));
    Decoder all = withHeaders(job, values);
    return LocalTimeDecoder.isNeededBy(job) ? new LocalTimeDecoder(all) : all;
  }

  private static Decoder withHeaders(Job job, Decoder values) {
    if (job.members().stream().noneMatch(Field::isInHeader)) {
      return values;
    }
    HeaderDecoder withHeaders = new HeaderDecoder(job, values);
    return peekNeeds(job, Field::isInHeader) ? new PeeklessDecoder(job, withHeaders) : withHeaders;
  }

  private static Decoder ofJson(Job job) {
    if (JsonEventReader.isFlat(job)) {
      return new JsonDecoder(job);
    }
    return NestedSizesDecoder.canRead(job)
        ? new NestedSizesDecoder(job)
        : new PeeklessDecoder(job, new JsonEventReader(job));
  }

  private static Decoder ofFields(Job job, int source, Decoder members) {
    if (!computes(job)) {
      return members;
    }
    ComputedFieldsDecoder computing = new ComputedFieldsDecoder(job, source, members);
    return peekComputes(job) ? new PeeklessDecoder(job, computing) : computing;
  }

  /** Passes the batches that a decoder can read without waiting. One thread then owns it. */
  public static DecodeGate decodableNow(Job job) {
    SchemaReadyBatchGate[] gates = schemaGates(job);
    DecodeGate gate =
        (source, batch, windowMs) ->
            source == Sources.NONE || gates[source] == null || gates[source].test(batch);
    List<FollowedTable> tables = FollowedTable.of(job);
    return tables.isEmpty() ? gate : new TableReadyGate(job, gate);
  }

  /**
   * Hears of batches that a decoder will read and may wait for, with their partitions. One thread
   * then owns it.
   */
  public static ObjIntConsumer<EventBatch> forewarning(Job job) {
    SchemaReadyBatchGate[] gates = schemaGates(job);
    return (batch, partition) -> {
      int source = job.sourceOf(partition);
      if (source != Sources.NONE && gates[source] != null) {
        gates[source].expect(batch);
      }
    };
  }

  /** By source. It is null for one whose events name no schema, where those bytes are data. */
  private static SchemaReadyBatchGate[] schemaGates(Job job) {
    return job.encodings().stream()
        .map(encoding -> SchemaReadyBatchGate.of(encoding).orElse(null))
        .toArray(SchemaReadyBatchGate[]::new);
  }

  /** Whether a peek costs much less than a decode. If not, only skipping ranges saves CPU. */
  public static boolean hasCheapPeek(Job job) {
    if (job.sources().areSeveral()) {
      return !peekComputes(job)
          && IntStream.range(0, job.sources().count())
              .anyMatch(s -> hasCheapPeek(SourceJobs.of(job, s)));
    }
    if (job.hasItems()) {
      return false;
    }
    boolean searches =
        JsonEventReader.isFlat(job) || (job.keyGivesStratum() && NestedSizesDecoder.canRead(job));
    return ((isJson(job) && searches) || computes(job))
        && !peekComputes(job)
        && !peekNeeds(job, Field::isInHeader);
  }

  private static boolean computes(Job job) {
    return job.members().size() + job.slotFields().size() < job.fields().size();
  }

  private static boolean isJson(Job job) {
    return job.encoding().kind() == Encoding.Kind.JSON;
  }

  /** Whether an event's stratum or one of its sizes is the value of an expression. */
  private static boolean peekComputes(Job job) {
    return peekNeeds(job, field -> field.computation().isPresent());
  }

  private static boolean peekNeeds(Job job, Predicate<Field> kind) {
    return Stream.concat(job.stratumInputs().stream(), job.summedFields().stream())
        .map(job.fields()::get)
        .anyMatch(kind);
  }
}
