package dev.weir.query.binary;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.query.json.SwarBytes;
import dev.weir.query.message.InvalidEventMessages;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * Reads Confluent's wire format: a zero byte, the schema's id in four, and then the event. Each
 * event is read by its own schema, so schemas can change while a job runs.
 */
final class ConfluentFormatReader implements RecordReader {

  static final int NO_ID = -1;

  private static final int HEADER_BYTES = 5;
  private static final int MOST_SCHEMAS = 1000;

  private final Encoding.Kind kind;
  private final SchemaCache registry;
  private final List<Field> members;

  private final Map<Integer, Chooser> byId = new HashMap<>();
  private int editionSeen;

  // The last event: its first bytes, how many of them came before its record, and its reader.
  private long lastHead;
  private int passed;
  private RecordReader last;

  /** Whether that reader was chosen by more than those first bytes. */
  private boolean isForOneEvent;

  /** The same reader, even where the next event may not be given to it unasked. */
  private RecordReader chosen;

  /** Finds the reader for what follows the id of one schema. */
  private interface Chooser {
    RecordReader readerOf(byte[] buffer, int start, int length);
  }

  ConfluentFormatReader(Encoding.Kind kind, SchemaCache registry, List<Field> members) {
    this.kind = kind;
    this.registry = registry;
    this.members = members;
  }

  /** The id that an event begins with, which is negative if it has none that a registry could. */
  static int idOf(byte[] buffer, int start, int length) {
    return length < HEADER_BYTES || buffer[start] != 0
        ? NO_ID
        : Integer.reverseBytes(SwarBytes.loadInt(buffer, start + 1));
  }

  @Override
  public String read(byte[] buffer, int start, int length, Object[] into) {
    chosen = readerOf(buffer, start, length);
    return chosen.read(buffer, start + passed, length - passed, into);
  }

  @Override
  public String read(byte[] buffer, int start, int length, FoundValues into) {
    chosen = readerOf(buffer, start, length);
    return chosen.read(buffer, start + passed, length - passed, into);
  }

  @Override
  public boolean declares(List<String> path) {
    return chosen.declares(path);
  }

  @Override
  public boolean lacksNull(List<String> path) {
    return chosen.lacksNull(path);
  }

  /** Most events begin as the last one did. */
  private RecordReader readerOf(byte[] buffer, int start, int length) {
    long head = SwarBytes.load(buffer, start);
    if (last != null
        && length >= passed
        && (head ^ lastHead) << (Long.SIZE - Byte.SIZE * passed) == 0
        && editionSeen == registry.edition()) {
      return last;
    }
    last = null;
    passed = HEADER_BYTES;
    int id = idOf(buffer, start, length);
    if (id < 0) {
      return refusing("no schema id at the start");
    }
    if (editionSeen != registry.edition()) {
      editionSeen = registry.edition();
      byId.clear();
    }
    Chooser chooser = byId.get(id);
    if (chooser == null) {
      Optional<SchemaRegistry.Registered> schema = registry.find(id);
      if (schema.isEmpty()) {
        return refusing(registry.whyNone(id));
      }
      if (byId.size() >= MOST_SCHEMAS) {
        byId.clear();
      }
      var all = Stream.concat(schema.stream(), registry.copiesOf(id).stream()).distinct().toList();
      chooser =
          SchemaRegistry.Registered.areAlike(all)
              ? chooserOf(
                  id,
                  all.stream()
                      .filter(each -> !each.rules().isEmpty())
                      .findFirst()
                      .orElse(schema.get()))
              : unreadable(id, "the registry has given its id to two schemas");
      byId.put(id, chooser);
    }
    isForOneEvent = false;
    RecordReader reader = chooser.readerOf(buffer, start + HEADER_BYTES, length - HEADER_BYTES);
    last = passed <= Long.BYTES && !isForOneEvent ? reader : null;
    lastHead = head;
    return reader;
  }

  private Chooser chooserOf(int id, SchemaRegistry.Registered schema) {
    if (!schema.kind().equals(kind.name())) {
      return always(refusing("schema " + id + " is " + schema.kind() + ", and not " + kind));
    }
    try {
      ReadingRules rules = new ReadingRules(schema.rules());
      Optional<String> ofAll = rules.ofWholeEvent();
      if (ofAll.isPresent()) {
        return unreadable(
            id, "Weir cannot run its rule " + InvalidEventMessages.value(ofAll.get()));
      }
      if (kind == Encoding.Kind.AVRO) {
        Schema type = AvroReader.parse(schema.references().values(), schema.text());
        return always(rules.avro(type, members));
      }
      ProtobufScanner scanner = new ProtobufScanner();
      FileDescriptor file = ProtoSchemaParser.parse(schema.references(), schema.text());
      Map<Descriptor, RecordReader> byType = new HashMap<>();
      return (buffer, start, length) ->
          chooseMessage(
              file,
              () -> CodedInputStream.newInstance(buffer, start, length),
              type ->
                  byType.computeIfAbsent(type, first -> rules.protobuf(type, members, scanner)));
    } catch (RuntimeException e) {
      return unreadable(id, InvalidEventMessages.value("" + e.getMessage()));
    }
  }

  private static Chooser always(RecordReader reader) {
    return (buffer, start, length) -> reader;
  }

  private static Chooser unreadable(int id, String why) {
    return always(refusing("schema " + id + Decoder.UNREADABLE_SCHEMA + why));
  }

  private static RecordReader refusing(String reason) {
    return (buffer, start, length, into) -> reason;
  }

  /**
   * A list of indexes says which of the file's messages follows. An empty one means the first. Some
   * clients count the types that are made for maps among nested messages, and some do not.
   *
   * <p>The numbers are zigzag varints, but older Python and .NET clients write plain ones. An odd
   * count shows that, since it would be negative. After an even one, half of the indexes are left
   * over, and any below 8 makes the message malformed. An event that is well formed both ways is
   * refused.
   */
  private RecordReader chooseMessage(
      FileDescriptor file,
      Supplier<CodedInputStream> event,
      Function<Descriptor, RecordReader> readers) {
    CodedInputStream in = event.get();
    List<Descriptor> types;
    try {
      int count = in.readRawVarint32();
      boolean isPlain = (count & 1) != 0;
      int indexes = isPlain ? count : count >>> 1;
      types =
          indexes < 0
              ? List.of()
              : List.of(file.getMessageTypes().get(indexes == 0 ? 0 : index(in, isPlain)));
      if (indexes > 1) {
        types = nestedTypes(types.get(0), in, indexes - 1, isPlain);
      }
    } catch (IOException | IndexOutOfBoundsException e) {
      types = List.of();
    }
    if (types.size() != 1) {
      passed = Integer.MAX_VALUE; // So that it is not remembered.
      return refusing(
          types.isEmpty()
              ? "no such message in the schema"
              : "the message"
                  + Decoder.UNREADABLE_SCHEMA
                  + "it is %s or %s, as clients differ on counting maps. Declare maps last"
                      .formatted(types.get(0).getName(), types.get(1).getName()));
    }
    passed += in.getTotalBytesRead();
    Descriptor named = types.get(0);
    RecordReader standard = readers.apply(named);
    if (!PlainIndexes.mayBeIn(file, event.get())) {
      return standard;
    }
    isForOneEvent = true;
    return PlainIndexes.messageOf(file, event.get())
        .map(
            other ->
                refusing(
                    "the message"
                        + Decoder.UNREADABLE_SCHEMA
                        + "it is %s, or %s from an older client"
                            .formatted(named.getName(), other.getName())))
        .orElse(standard);
  }

  private static int index(CodedInputStream in, boolean isPlain) throws IOException {
    return isPlain ? in.readRawVarint32() : in.readSInt32();
  }

  /** The messages that some further indexes name, by either way of counting. */
  static List<Descriptor> nestedTypes(
      Descriptor outermost, CodedInputStream in, int indexes, boolean isPlain) throws IOException {
    Descriptor withoutMaps = outermost;
    Descriptor withMaps = outermost;
    for (int i = 0; i < indexes; i++) {
      int index = index(in, isPlain);
      withoutMaps = nestedType(withoutMaps, index, false);
      withMaps = nestedType(withMaps, index, true);
    }
    return Stream.of(withoutMaps, withMaps).filter(Objects::nonNull).distinct().toList();
  }

  /** Null if there is none that an event could be. */
  private static Descriptor nestedType(Descriptor outer, int index, boolean countsMaps) {
    return outer == null || index < 0
        ? null
        : outer.getNestedTypes().stream()
            .filter(type -> countsMaps || !type.getOptions().getMapEntry())
            .skip(index)
            .findFirst()
            .filter(type -> !type.getOptions().getMapEntry())
            .orElse(null);
  }
}
