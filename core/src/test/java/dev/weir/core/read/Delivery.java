package dev.weir.core.read;

import dev.weir.core.sample.Block;
import java.util.List;

/** Hands a cursor the blocks of one response, as the fetch scheduler does. */
final class Delivery {

  private Delivery() {}

  static void to(Reader reader, Cursor cursor, List<? extends Block> blocks, long nowMs) {
    Bundle bundle = reader.bundles().stream().filter(b -> b.owns(cursor)).findAny().orElseThrow();
    for (Block block : blocks) {
      if (!bundle.take(cursor, block, nowMs)) {
        break;
      }
    }
    bundle.sendDue(nowMs);
  }
}
