package dev.weir.query.table;

/**
 * What a record key stands for from some time on.
 *
 * @param cells null if it stands for no row
 * @param fromMs it holds in the panes that start at or after this time
 */
@SuppressWarnings("ArrayRecordComponent") // Opaque bytes, which are never compared as a record.
public record RowChange(byte[] recordKey, byte[] cells, long fromMs) {

  /** About how many bytes it takes in a step. */
  public int bytes() {
    return recordKey.length + (cells == null ? 0 : cells.length) + 10;
  }
}
