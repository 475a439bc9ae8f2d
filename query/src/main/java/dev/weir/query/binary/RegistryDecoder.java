package dev.weir.query.binary;

import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Event;
import dev.weir.core.job.ItemSplitter;
import java.util.Map;
import java.util.Set;

/**
 * Finds out whether an event has a schema before another decoder reads it. So that one never waits
 * for the registry, as it must not while it has its turn at a large event. One thread owns an
 * instance.
 */
public final class RegistryDecoder implements Decoder {

  private static final int MOST_IDS = 10_000;

  private final SchemaCache schemas;
  private final Decoder values;
  private final Encoding encoding;
  private final ItemSplitter splitter;

  /** Null if no verdicts are held. */
  private Set<Integer> unknown;

  /** Null if none are noted. */
  private Map<Integer, Integer> editions;

  /** Most batches have a single id. */
  private int lastKnownId = ConfluentFormatReader.NO_ID;

  public RegistryDecoder(Encoding encoding, Decoder values) {
    schemas = SchemaCache.of(encoding);
    this.encoding = encoding;
    this.values = values;
    splitter = values.splitter() == null ? null : new OfKnownSchemas(values.splitter());
  }

  @Override
  public ItemSplitter splitter() {
    return splitter;
  }

  @Override
  public void holdUnknownSchemasIn(Set<Integer> ids) {
    unknown = ids;
  }

  @Override
  public void noteSchemasIn(Map<Integer, Integer> editions) {
    this.editions = editions;
    lastKnownId = ConfluentFormatReader.NO_ID;
  }

  @Override
  public boolean isRegistrySilent() {
    return schemas.isSilent();
  }

  /** An event with no schema is passed on with no bytes, which makes it invalid. */
  private int readableLength(byte[] buffer, int start, int length) {
    int id = ConfluentFormatReader.idOf(buffer, start, length);
    return id < 0 || hasSchema(id) ? length : 0;
  }

  private boolean hasSchema(int id) {
    if (unknown != null && !unknown.isEmpty() && unknown.contains(id)) {
      return false;
    }
    if (id == lastKnownId) {
      return true;
    }
    if (!schemas.hasSchema(id) && schemas.find(id).isEmpty()) {
      if (unknown != null && unknown.size() < MOST_IDS) {
        unknown.add(id);
      }
      return false;
    }
    if (editions != null) {
      editions.putIfAbsent(id, schemas.edition());
    }
    lastKnownId = id;
    return true;
  }

  @Override
  public void beginBatch(long paneStartMs, KafkaRecord inHand) {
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
    values.peekSizes(buffer, start, readableLength(buffer, start, length), into);
  }

  @Override
  public boolean peek(byte[] buffer, int start, int length, Event into) {
    return values.peek(buffer, start, readableLength(buffer, start, length), into);
  }

  @Override
  public String decode(byte[] buffer, int start, int length, Event into) {
    int readable = readableLength(buffer, start, length);
    String problem = values.decode(buffer, start, readable, into);
    return readable == length
        ? problem
        : schemas.whyNone(ConfluentFormatReader.idOf(buffer, start, length));
  }

  @Override
  public String illegalValue() {
    return values.illegalValue();
  }

  /** Refuses a record that has no schema. Items have no bytes, and so no id to look up again. */
  private final class OfKnownSchemas implements ItemSplitter {
    private final ItemSplitter items;
    private Refused refused;

    OfKnownSchemas(ItemSplitter items) {
      this.items = items;
    }

    @Override
    public int split(byte[] buffer, int start, int length) {
      refused =
          readableLength(buffer, start, length) == length
              ? null
              : new Refused(
                  schemas.whyNone(ConfluentFormatReader.idOf(buffer, start, length)),
                  encoding.each().orElseThrow().maxItems());
      return refused == null ? items.split(buffer, start, length) : 1;
    }

    @Override
    public int lengthOf(int item) {
      return 0;
    }

    @Override
    public void write(int item, byte[] into, int at) {}

    @Override
    public Note noteOf(int item) {
      return refused == null ? items.noteOf(item) : refused;
    }
  }
}
