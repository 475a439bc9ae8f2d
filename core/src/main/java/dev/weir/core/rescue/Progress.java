package dev.weir.core.rescue;

import static java.util.Objects.requireNonNull;

import dev.weir.core.read.Checkpoint;
import dev.weir.core.wire.In;
import dev.weir.core.wire.Out;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A node's report of how far it has read. It is also the node's sign of life.
 *
 * @param cpus what it offers for rescuing others; 0 if it must not be asked
 * @param checkpoints for each of its partitions, the last one that is saved
 */
public record Progress(String node, double cpus, Map<Integer, Checkpoint> checkpoints) {

  private static final int VERSION = 1;

  public byte[] toBytes() {
    Out out = new Out().number(VERSION).text(node).real(cpus).number(checkpoints.size());
    checkpoints.forEach((partition, at) -> out.number(partition).text(at.toText()));
    return out.seal();
  }

  /** Empty if it is corrupt, or of another version. */
  public static Optional<Progress> parse(byte[] bytes) {
    return In.parse(bytes, in -> in.number() == VERSION ? read(in) : null);
  }

  private static Progress read(In in) {
    return new Progress(requireNonNull(in.text()), in.real(), checkpoints(in));
  }

  private static Map<Integer, Checkpoint> checkpoints(In in) {
    Map<Integer, Checkpoint> checkpoints = new TreeMap<>();
    for (int left = in.integer(); left > 0; left--) {
      int partition = in.integer();
      Checkpoint.parse(in.text()).ifPresent(at -> checkpoints.put(partition, at));
    }
    return checkpoints;
  }
}
