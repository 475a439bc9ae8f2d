package dev.weir.query.table;

/**
 * What a record key stands for from some time on.
 *
 * @param cells null if it stands for no row
 * @param fromMs it holds in the panes that start at or after this time
 * @param foundMs if that time is only a producer's stamp, one by which the change had surely been
 *     made; or else 0. Only a budget's table has one
 */
@SuppressWarnings("ArrayRecordComponent") // Opaque bytes, which are never compared as a record.
public record RowChange(byte[] recordKey, byte[] cells, long fromMs, long foundMs) {

  public RowChange(byte[] recordKey, byte[] cells, long fromMs) {
    this(recordKey, cells, fromMs, 0);
  }

  /** About how many bytes it takes in a step. */
  public int bytes() {
    return recordKey.length + (cells == null ? 0 : cells.length) + 10;
  }
}
