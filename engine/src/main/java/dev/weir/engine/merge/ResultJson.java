package dev.weir.engine.merge;

import dev.weir.core.compose.ComposedWindow;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import dev.weir.engine.block.JsonRows;
import java.util.List;

/** The {@link ResultParts} of a result as the JSON that a consumer of rows would read. */
public final class ResultJson {
  private ResultJson() {}

  public static List<byte[]> records(Job job, int shards, Result result, List<Boolean> late) {
    return JsonRows.ofParts(ResultParts.of(job, shards, result, late));
  }

  public static List<byte[]> composed(Job job, ComposedWindow window, boolean late) {
    return JsonRows.ofParts(ResultParts.composed(job, window, late));
  }

  public static List<byte[]> composedRecount(Job job, ComposedWindow window) {
    return JsonRows.ofParts(ResultParts.composedRecount(job, window));
  }
}
