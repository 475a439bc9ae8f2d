package dev.weir.lab.sim.cluster;

/**
 * What a node is started with. A fraction of a core goes with a load that is scaled down.
 *
 * @param room how many strata its memory holds, in a partial or in a window
 */
public record SimulatedNodeSpec(double cores, int room, boolean reads, boolean merges) {

  private static final int AMPLE_ROOM = 1 << 16;

  public static SimulatedNodeSpec of(double cores) {
    return new SimulatedNodeSpec(cores, AMPLE_ROOM, true, true);
  }

  public static SimulatedNodeSpec reader(double cores) {
    return new SimulatedNodeSpec(cores, AMPLE_ROOM, true, false);
  }

  public static SimulatedNodeSpec merger(double cores) {
    return new SimulatedNodeSpec(cores, AMPLE_ROOM, false, true);
  }
}
