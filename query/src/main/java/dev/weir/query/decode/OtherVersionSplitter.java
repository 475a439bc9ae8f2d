package dev.weir.query.decode;

import dev.weir.core.job.ItemSplitter;

/**
 * Splits records that came while another version of the job held, whose {@code each} led elsewhere.
 * A record that had events then, and has none now, is invalid. It would otherwise pass for an empty
 * list. One thread owns an instance.
 */
final class OtherVersionSplitter implements ItemSplitter {
  private final ItemSplitter own;

  /** Null if each record was one event. */
  private final ItemSplitter ofItsTime;

  private Refused refused;

  OtherVersionSplitter(ItemSplitter own, ItemSplitter ofItsTime) {
    this.own = own;
    this.ofItsTime = ofItsTime;
  }

  @Override
  public int split(byte[] buffer, int start, int length) {
    refused = null;
    int items = own.split(buffer, start, length);
    if (items > 0) {
      return items;
    }
    int had = ofItsTime == null ? 1 : ofItsTime.split(buffer, start, length);
    refused = had == 0 ? null : new Refused("no items, though it had events when it came", had);
    return Math.min(1, had);
  }

  @Override
  public int lengthOf(int item) {
    return refused == null ? own.lengthOf(item) : 0;
  }

  @Override
  public void write(int item, byte[] into, int at) {
    if (refused == null) {
      own.write(item, into, at);
    }
  }

  @Override
  public Note noteOf(int item) {
    return refused == null ? own.noteOf(item) : refused;
  }
}
