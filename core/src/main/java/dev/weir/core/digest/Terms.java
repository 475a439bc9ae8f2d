package dev.weir.core.digest;

import dev.weir.core.control.Plans;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.Layout;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * All that a tap needs to know of a job, which is nothing of its queries. Nodes publish it, so a
 * new query needs no producer release.
 *
 * @param summed the fields that have sizes
 * @param unplannedCapacity the reservoir of a stratum that is in no plan
 * @param countShare the share of its capacity that the count's reservoir gets
 */
public record Terms(
    long seed,
    String topic,
    Rounds rounds,
    List<Field> fields,
    List<Integer> strata,
    Optional<Character> keySeparator,
    List<Integer> summed,
    boolean peek,
    float unplannedCapacity,
    float countShare) {

  /** The header of a job's charter that carries them. */
  public static final String HEADER = "terms";

  /**
   * Must change with the digest's format, and with anything that a peek or decode would find
   * differently.
   */
  static final int VERSION = 4;

  public static Terms of(Job job, long seed) {
    Layout layout = new Layout(job);
    return new Terms(
        seed,
        job.topic(),
        Rounds.of(job),
        job.fields(),
        job.strata(),
        job.keySeparator(),
        job.summedFields(),
        job.peek(),
        (float) Plans.unplannedCapacity(layout),
        Plans.keyedCountShare(layout));
  }

  public long windowMs() {
    return rounds.windowMs();
  }

  public byte[] toBytes() {
    Out out = new Out().number(VERSION).word(seed).text(topic);
    out.number(rounds.windowMs()).number(rounds.lengthMs());
    write(out, fields, field -> write(out, field));
    write(out, strata, field -> out.number(field));
    write(out, keySeparator.stream().toList(), separator -> out.number(separator));
    write(out, summed, field -> out.number(field));
    return out.flag(peek).shortReal(unplannedCapacity).shortReal(countShare).seal();
  }

  /** Empty if they are corrupt, or of another version. */
  public static Optional<Terms> parse(byte[] bytes) {
    return In.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static Terms read(In in) {
    return new Terms(
        in.word(),
        in.text(),
        new Rounds(in.number(), in.number()),
        list(in, () -> field(in)),
        list(in, in::integer),
        list(in, () -> (char) in.integer()).stream().findFirst(),
        list(in, in::integer),
        in.flag(),
        in.shortReal(),
        in.shortReal());
  }

  private static void write(Out out, Field field) {
    out.text(field.name()).text(field.type().name()).number(field.min()).number(field.max());
    write(out, field.values(), out::text);
    out.flag(field.optional());
  }

  private static <T> void write(Out out, List<T> items, Consumer<T> each) {
    out.number(items.size());
    items.forEach(each);
  }

  private static Field field(In in) {
    return new Field(
        in.text(),
        Field.Type.valueOf(in.text()),
        in.number(),
        in.number(),
        list(in, in::text),
        in.flag());
  }

  private static <T> List<T> list(In in, Supplier<T> each) {
    return Stream.generate(each).limit(in.integer()).toList();
  }
}
