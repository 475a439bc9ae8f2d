package dev.weir.core.rescue;

import static java.util.Objects.requireNonNull;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Who rescues which partitions of one window. It replaces every earlier plan.
 *
 * @param madeMs the log's time of the report that led to it
 * @param tasks by partition
 */
public record RescuePlan(long madeMs, Map<Integer, Task> tasks) {

  private static final int VERSION = 1;

  public static final RescuePlan NONE = new RescuePlan(0, Map.of());

  /** A plan that seems older than the last by more than this shows that a clock was set back. */
  private static final long MOST_BEHIND_MS = 2000;

  /** A node is to read a partition from a checkpoint to the end of that checkpoint's window. */
  public record Task(String node, Checkpoint from) {}

  /** Two planners write each plan, and one may be behind the other. */
  public boolean replaces(RescuePlan last) {
    return madeMs > last.madeMs || madeMs < last.madeMs - MOST_BEHIND_MS;
  }

  /** One node's part, by partition. */
  public Map<Integer, Checkpoint> tasksOf(String node) {
    Map<Integer, Checkpoint> own = new TreeMap<>();
    tasks.forEach(
        (partition, task) -> {
          if (task.node().equals(node)) {
            own.put(partition, task.from());
          }
        });
    return own;
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).number(madeMs).number(tasks.size());
    tasks.forEach(
        (partition, task) -> out.number(partition).text(task.node()).text(task.from().toText()));
    return out.seal();
  }

  /** Empty if it is corrupt, or of another version. */
  public static Optional<RescuePlan> parse(byte[] bytes) {
    return WireReader.parse(
        bytes, in -> in.number() == VERSION ? new RescuePlan(in.number(), tasks(in)) : null);
  }

  private static Map<Integer, Task> tasks(WireReader in) {
    Map<Integer, Task> tasks = new TreeMap<>();
    for (int left = in.integer(); left > 0; left--) {
      int partition = in.integer();
      String node = requireNonNull(in.text());
      Checkpoint.parse(in.text()).ifPresent(from -> tasks.put(partition, new Task(node, from)));
    }
    return tasks;
  }
}
