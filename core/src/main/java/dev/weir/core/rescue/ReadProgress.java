package dev.weir.core.rescue;

import static java.util.Objects.requireNonNull;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A node's report of how far it has read. It is also the node's sign of life.
 *
 * @param cpus what it offers for rescuing others; 0 if it must not be asked
 * @param checkpoints for each of its partitions, the last one that is saved
 */
public record ReadProgress(String node, double cpus, Map<Integer, Checkpoint> checkpoints) {

  private static final int VERSION = 1;

  public byte[] toBytes() {
    WireWriter out =
        new WireWriter().number(VERSION).text(node).real(cpus).number(checkpoints.size());
    checkpoints.forEach((partition, at) -> out.number(partition).text(at.toText()));
    return out.seal();
  }

  /** Empty if it is corrupt, or of another version. */
  public static Optional<ReadProgress> parse(byte[] bytes) {
    return WireReader.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static ReadProgress read(WireReader in) {
    return new ReadProgress(requireNonNull(in.text()), in.real(), checkpoints(in));
  }

  private static Map<Integer, Checkpoint> checkpoints(WireReader in) {
    Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
    for (int left = in.integer(); left > 0; left--) {
      int partition = in.integer();
      Checkpoint.parse(in.text()).ifPresent(at -> checkpoints.put(partition, at));
    }
    return checkpoints;
  }
}
