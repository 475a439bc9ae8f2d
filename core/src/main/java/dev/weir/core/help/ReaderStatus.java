package dev.weir.core.help;

import static java.util.Objects.requireNonNull;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.read.ReaderLoad;
import dev.weir.core.read.SaveDelay;
import dev.weir.core.slice.HelpTask;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A node's report of how far it has read. It is also the node's sign of life.
 *
 * @param cpus what it offers for helping others; 0 if it must not be asked
 * @param checkpoints for each of its partitions, the last one that is saved. It means to read on
 *     from there.
 * @param zone empty if it names none
 */
public record ReaderStatus(
    String node,
    double cpus,
    Map<Integer, Checkpoint> checkpoints,
    Work work,
    String zone,
    SaveDelay saves) {

  private static final int VERSION = 5;

  /**
   * The node's part in sharing work.
   *
   * @param reportsEveryRound whether it will from now on, and not only near a close
   * @param lent what it has passed unread for others, and no orders have named yet
   * @param tasks how far the saved partials of each of its tasks reach
   */
  public record Work(
      ReaderLoad workload,
      boolean reportsEveryRound,
      List<HelpTask> lent,
      List<HelpTask.Progress> tasks) {

    public static final Work NONE = new Work(ReaderLoad.NONE, false, List.of(), List.of());
  }

  /** Of a node that names no zone, and neither gives nor takes help. */
  public ReaderStatus(String node, double cpus, Map<Integer, Checkpoint> checkpoints) {
    this(node, cpus, checkpoints, Work.NONE, SaveDelay.NONE);
  }

  /** Of a node that names no zone. */
  public ReaderStatus(
      String node, double cpus, Map<Integer, Checkpoint> checkpoints, Work work, SaveDelay saves) {
    this(node, cpus, checkpoints, work, "", saves);
  }

  public ReaderStatus in(String newZone) {
    return new ReaderStatus(node, cpus, checkpoints, work, newZone, saves);
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter().number(VERSION).text(node).real(cpus);
    out.number(checkpoints.size());
    checkpoints.forEach((partition, at) -> at.write(out.number(partition)));
    work.workload().write(out);
    out.flag(work.reportsEveryRound());
    out.list(work.lent(), HelpTask::write).list(work.tasks(), HelpTask.Progress::write);
    saves.write(out.text(zone));
    return out.seal();
  }

  /** Empty if it is corrupt, or of another version. */
  public static Optional<ReaderStatus> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static ReaderStatus read(WireReader in) {
    return new ReaderStatus(
        requireNonNull(in.text()),
        in.real(),
        checkpoints(in),
        new Work(
            ReaderLoad.read(in),
            in.flag(),
            in.list(HelpTask::read),
            in.list(HelpTask.Progress::read)),
        requireNonNull(in.text()),
        SaveDelay.read(in));
  }

  private static Map<Integer, Checkpoint> checkpoints(WireReader in) {
    Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
    for (int left = in.integer(); left > 0; left--) {
      int partition = in.integer();
      checkpoints.put(partition, Checkpoint.read(in));
    }
    return checkpoints;
  }
}
