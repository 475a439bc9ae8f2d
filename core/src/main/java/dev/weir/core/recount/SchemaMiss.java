package dev.weir.core.recount;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Says that a result or a recount took events of a window for invalid, since the registry had no
 * schema with their id. If it ever has one, the window must be read again.
 */
public record SchemaMiss(long windowMs, int id) {

  /** Junk ids are endless. Registries count up from 1, so the lowest are the likeliest to come. */
  public static final int MOST_IN_A_WINDOW = 16;

  private static final int VERSION = 1;
  private static final String KEY_PREFIX = "no schema ";

  /** Those that are worth recording. */
  public static List<SchemaMiss> of(long windowMs, Collection<Integer> ids) {
    return ids.stream()
        .sorted()
        .limit(MOST_IN_A_WINDOW)
        .map(id -> new SchemaMiss(windowMs, id))
        .toList();
  }

  /** Its key in the recount ledger. */
  public String key() {
    return KEY_PREFIX + windowMs + " " + id;
  }

  public static boolean isKey(String key) {
    return key.startsWith(KEY_PREFIX);
  }

  public byte[] toBytes() {
    return new WireWriter().number(VERSION).number(windowMs).number(id).seal();
  }

  public static Optional<SchemaMiss> parse(byte[] bytes) {
    return WireReader.parse(
        bytes, in -> in.number() == VERSION ? new SchemaMiss(in.number(), in.integer()) : null);
  }
}
