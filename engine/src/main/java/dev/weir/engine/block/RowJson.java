package dev.weir.engine.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.Field;
import dev.weir.core.merge.Result;
import dev.weir.core.merge.ResultRows;
import dev.weir.kafka.produce.ReadyBatchWriter;
import dev.weir.kafka.produce.RowText;
import dev.weir.kafka.produce.RowText.Passage;
import dev.weir.kafka.produce.RowText.Phrase;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes a block's rows as JSON, with no object for a row. It tells the {@link RowText} what it has
 * written before: the text between the values, short names, small exact counts, and the end of the
 * row before. One thread owns an instance.
 */
public final class RowJson {
  private static final byte QUOTE = '"';

  /** So many names of each field are remembered: two to this power. */
  private static final int KNOWN_BITS = 8;

  /** A number and its member's name. A decimal field's value may have a scale's zeros besides. */
  private static final int LONGEST_MEMBER = 48;

  /** The longest escape of a byte. */
  private static final int MOST_GROWTH = 6;

  /** Some text, and the two words by which it is found. */
  private static final class Known extends Passage {
    long first;
    long second;
  }

  private final ResultBlock.Heading heading;
  private final GroupNames groups;
  private final Values published;

  /** Null if the cuts are sound. */
  private final Values asCut;

  private final Field[] fields;

  /** The first has all that comes before it in a row. */
  private final Phrase[] beforeField;

  /** The same with the quote that opens a text. */
  private final Phrase[] beforeText;

  /** All up to the first estimate. It is remembered as part of the last field. */
  private final Phrase afterFields;

  private final Known[][] knownValues;

  private final int headerBytes;

  /** Of a row and its headers, without its group's values. */
  private final int mostOtherBytes;

  private final JsonRecordBuilder json = new JsonRecordBuilder();
  private final RowText plainText = new RowText();

  /** Takes the encoded headers that follow each row in a batch. */
  RowJson(ResultBlock block, byte[] headers) {
    heading = block.heading();
    groups = block.published().columns().names();
    headerBytes = headers.length;
    start(json, "row", heading).raw(",\"group\":{");
    fields = heading.groupFields().toArray(Field[]::new);
    beforeField = new Phrase[fields.length];
    beforeText = new Phrase[fields.length];
    for (int i = 0; i < fields.length; i++) {
      byte[] before = json.raw(i == 0 ? "" : ",").string(fields[i].name()).raw(":").take();
      beforeField[i] = new Phrase(before);
      beforeText[i] = new Phrase(json.raw(before).raw(QUOTE).take());
    }
    Phrase[] beforeMeasure = new Phrase[heading.measures().size()];
    for (int i = 0; i < beforeMeasure.length; i++) {
      json.raw(i == 0 ? "},\"measures\":{" : "},").string(heading.measures().get(i));
      beforeMeasure[i] = new Phrase(json.raw(":{\"estimate\":").take());
    }
    afterFields = beforeMeasure.length == 0 ? new Phrase(new byte[0]) : beforeMeasure[0];
    if (beforeMeasure.length > 0) {
      beforeMeasure[0] = new Phrase(new byte[0]);
    }
    byte[] pending = json.take();
    knownValues = new Known[fields.length][1 << KNOWN_BITS];
    byte[] after =
        block.asCut().isEmpty()
            ? json.raw("}").raw(headers).take()
            : json.raw(",\"as_cut\":").take();
    published = new Values(block.published(), beforeMeasure, pending, after);
    byte[] afterBoth = json.raw("}}").raw(headers).take();
    asCut =
        block.asCut().map(rows -> new Values(rows, beforeMeasure, pending, afterBoth)).orElse(null);
    int ofOneObject =
        Stream.of(beforeField, beforeMeasure).flatMap(Stream::of).mapToInt(Phrase::length).sum()
            + afterFields.length()
            + Stream.of(fields).mapToInt(field -> LONGEST_MEMBER + field.scale()).sum()
            + LONGEST_MEMBER * BlockEncoder.PARTS_OF_BOUND.size() * beforeMeasure.length
            + Stream.of(published.ends, asCut == null ? published.ends : asCut.ends)
                .flatMap(Stream::of)
                .mapToInt(Phrase::length)
                .max()
                .orElse(0);
    mostOtherBytes = asCut == null ? ofOneObject : 2 * ofOneObject;
  }

  /** The measures and flags of the rows. */
  private final class Values {
    final ResultRows columns;
    final BitSet uncertain;
    final MeasureJson[] pieces;

    /** What follows the last measure: by a row's flags, and then again if it is uncertain. */
    final Phrase[] ends;

    /** By piece, the last row's text from there on. Most rows end as the one before them. */
    final Passage[] rests;

    /** By piece, where it begins in the row in hand. */
    final long[] starts;

    int lastRow;
    int lastEnd = -1;

    Values(ResultBlock.Rows rows, Phrase[] beforeMeasure, byte[] beforeEnd, byte[] afterEnd) {
      columns = rows.columns();
      uncertain = rows.uncertain();
      pieces =
          IntStream.range(0, beforeMeasure.length)
              .mapToObj(m -> MeasureJson.of(beforeMeasure[m], columns.columns(m), json))
              .flatMap(List::stream)
              .toArray(MeasureJson[]::new);
      rests = Stream.generate(Passage::new).limit(pieces.length).toArray(Passage[]::new);
      starts = new long[pieces.length];
      List<Phrase> all = new ArrayList<>();
      for (ResultRows.Flags flags : columns.distinctFlags()) {
        for (String doubt : List.of("", ",\"uncertain\":true")) {
          json.raw(beforeEnd).raw("}}").member("basis").string(word(flags.basis()));
          all.add(
              new Phrase(flags(json, heading, flags.reasons()).raw(doubt).raw(afterEnd).take()));
        }
      }
      ends = all.toArray(Phrase[]::new);
    }

    /** Gives the phrase with which it ended. */
    Phrase write(int row, RowText text) {
      int end = 2 * columns.flagCode(row) + (uncertain.get(row) ? 1 : 0);
      int sameFrom = pieces.length;
      while (end == lastEnd && sameFrom > 0 && pieces[sameFrom - 1].isSame(row, lastRow)) {
        sameFrom--;
      }
      int written = 0;
      for (; ; written++) {
        if (written == pieces.length) {
          text.put(ends[end]);
          break;
        } else if (written >= sameFrom && text.repeat(rests[written])) {
          break;
        }
        starts[written] = text.position();
        pieces[written].write(row, text);
      }
      for (int piece = 0; piece < written; piece++) {
        text.remember(rests[piece], starts[piece]);
      }
      lastRow = row;
      lastEnd = end;
      return ends[end];
    }
  }

  /** The passage for two words. It takes the place of another if need be, and is then empty. */
  private static Known find(Known[] table, long first, long second) {
    int slot = (int) (GroupValues.hash(first, second) >>> (Long.SIZE - KNOWN_BITS));
    Known known = table[slot];
    if (known == null) {
      known = table[slot] = new Known();
    }
    if (known.first != first || known.second != second) {
      known.forget();
      known.first = first;
      known.second = second;
    }
    return known;
  }

  /** Opens a record of any kind, with the members that say what it is about. */
  public static JsonRecordBuilder start(
      JsonRecordBuilder json, String kind, ResultBlock.Heading heading) {
    json.raw("{\"kind\":").string(kind).member("query").string(heading.query());
    json.member("window_start").number(heading.startMs());
    json.member("window_end").number(heading.endMs());
    if (heading.cutByTimestamps()) {
      json.member("cut_by").string("timestamps");
    }
    return json.member("shard").number(heading.shard());
  }

  /** The members with which both a row and a {@code window} record end. */
  public static JsonRecordBuilder flags(
      JsonRecordBuilder json, ResultBlock.Heading heading, Set<Result.Reason> reasons) {
    String names = reasons.stream().map(reason -> '"' + word(reason) + '"').collect(joining(","));
    return json.member("confidence")
        .number(heading.confidence())
        .raw(",\"degraded\":" + !reasons.isEmpty())
        .raw(",\"reasons\":[" + names + "],\"late\":" + heading.late());
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** One row's value. */
  byte[] plain(int row) {
    write(row, plainText.beginPlain(mostBytes(row)));
    return plainText.copyOfPlain(headerBytes);
  }

  /** Adds some rows to a batch. */
  void write(int from, int to, ReadyBatchWriter out) {
    for (int row = from; row < to; row++) {
      out.endRow(write(row, out.beginRow(mostBytes(row))), headerBytes);
    }
  }

  private int mostBytes(int row) {
    int ofName = MOST_GROWTH * groups.length(row);
    return mostOtherBytes + (asCut == null ? ofName : 2 * ofName);
  }

  /** Gives the phrase with which it ended. */
  private Phrase write(int row, RowText text) {
    Phrase end = writeObject(published, row, text);
    return asCut == null ? end : writeObject(asCut, row, text);
  }

  private Phrase writeObject(Values values, int row, RowText text) {
    for (int field = 0, start = groups.start(row); field < fields.length; field++) {
      start = writeField(field, groups.buffer(), start, text) + 1;
    }
    if (fields.length == 0) {
      text.put(afterFields);
    }
    return values.write(row, text);
  }

  /** Gives where the value ends. */
  private int writeField(int field, byte[] names, int start, RowText text) {
    int end = GroupValues.end(names, start);
    int length = end + 1 - start;
    if (length > GroupValues.SHORT_BYTES) {
      writeMember(field, names, start, end, text);
      return end;
    }
    Known known =
        find(
            knownValues[field],
            GroupValues.word(names, start, length, 0),
            GroupValues.word(names, start, length, 1));
    if (!text.repeat(known)) {
      long position = text.position();
      writeMember(field, names, start, end, text);
      text.remember(known, position);
    }
    return end;
  }

  private void writeMember(int field, byte[] names, int start, int end, RowText text) {
    boolean isNull = names[end] == GroupNames.NULL;
    if (!isNull && fields[field].isText() && GroupValues.needsNoEscape(names, start, end)) {
      text.put(beforeText[field]);
      text.putValue(names, start, end - start);
      text.put(QUOTE);
    } else {
      writeOther(field, names, start, end, text);
    }
    if (field == fields.length - 1) {
      text.put(afterFields);
    }
  }

  private void writeOther(int field, byte[] names, int start, int end, RowText text) {
    boolean isNull = names[end] == GroupNames.NULL;
    text.put(beforeField[field]);
    json.clear();
    if (!isNull && isSpelledAsHeld(fields[field].type())) {
      json.raw(names, start, end - start);
    } else {
      writeUnusual(fields[field], isNull ? null : new String(names, start, end - start, UTF_8));
    }
    text.putValue(json.buffer(), 0, json.size());
  }

  private static boolean isSpelledAsHeld(Field.Type type) {
    return type == Field.Type.INTEGER || type == Field.Type.TIMESTAMP;
  }

  private void writeUnusual(Field field, String held) {
    if (held == null || field.isText()) {
      json.string(held);
    } else {
      json.raw(field.literal(held));
    }
  }
}
