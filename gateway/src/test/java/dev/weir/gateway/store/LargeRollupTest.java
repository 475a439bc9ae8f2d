package dev.weir.gateway.store;

import static dev.weir.gateway.Log.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.Log;
import dev.weir.gateway.MemoryRollupLog;
import dev.weir.gateway.row.ResultsCursor;
import dev.weir.gateway.row.ShardResult;
import dev.weir.gateway.table.DiskCache;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeRollupTest {
  private static final long MIDNIGHT = Log.START - 8 * 3_600_000;
  private static final int WINDOWS = 10;
  private static final int GROUPS = 2000;

  @TempDir private Path folder;
  private final MemoryRollupLog rollups = new MemoryRollupLog();

  @Test
  void aQuarterAndADayThatOutgrowTheHeapsRoomAreSavedThroughTheDisk() {
    Log log = new Log(1, MIDNIGHT);
    List<ShardResult> kafka = new ArrayList<>();
    for (int nth = 0; nth < WINDOWS; nth++) {
      Log.Draft draft = log.window(nth, 0);
      for (int group = 0; group < GROUPS; group++) {
        draft.row(nth + "-" + group + "x".repeat(900), "east", 1);
      }
      kafka.add(draft.commit());
    }
    ResultStore writer = gateway();
    writer.readOldRowsFrom((wanted, found) -> kafka.forEach(found));
    kafka.forEach(writer::add);
    writer.tidy();
    writer.advanceTo(MIDNIGHT + SavedPeriod.DAY_MS + 9 * WINDOW);
    rollups.save(writer);

    assertThat(bill()).isEqualTo(WINDOWS * GROUPS);
    rollups.expire(SavedPart.Tier.QUARTERS);
    assertThat(bill()).isEqualTo(WINDOWS * GROUPS);
  }

  private double bill() {
    return SimulatedGateway.bill(gateway(), MIDNIGHT, MIDNIGHT + WINDOWS * WINDOW);
  }

  private ResultStore gateway() {
    var room = new StoreRoom(8 << 20, new DiskCache(folder, 1 << 30));
    ResultStore store = new ResultStore(Log.JOB, 1, MIDNIGHT, room);
    store.loaded(ResultsCursor.start(1), 0);
    return rollups.attach(store);
  }
}
