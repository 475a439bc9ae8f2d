package dev.weir.engine.warm;

import dev.weir.core.merge.Ledger;
import dev.weir.core.merge.Merger;
import dev.weir.core.sample.Partial;
import dev.weir.engine.Context;
import dev.weir.engine.merge.ResultJson;
import java.util.List;

/** Runs all that a merger does at a close, on partials of shard 0, and throws the result away. */
final class DryMerge {

  private static final Merger.Settings SETTINGS = new Merger.Settings(0, false, 20_000, 64L << 20);

  private DryMerge() {}

  /** The window is that of the last partial. */
  static void run(Context context, List<Partial> partials) {
    if (partials.isEmpty()) {
      return;
    }
    long windowMs = partials.get(partials.size() - 1).span().windowMs();
    Merger merger = new Merger(context.layout(), SETTINGS, Ledger.startingAt(0), 0, windowMs);
    partials.forEach(partial -> merger.accept(partial, 0, windowMs));
    Merger.Draft draft = merger.draft(windowMs);
    List<Boolean> late = merger.decide(draft, windowMs).late();
    var unused =
        ResultJson.records(
            context.layout().job(), context.charter().shards(), draft.result(), late);
    merger.settle(merger.ledgerWith(windowMs), windowMs);
  }
}
