package dev.weir.lab.sim.cluster;

/**
 * What a node is started with. A fraction of a core goes with a load that is scaled down.
 *
 * @param room how many strata its memory holds, in a partial or in a window
 */
public record MachineSpec(double cores, int room, boolean reads, boolean merges) {

  private static final int AMPLE_ROOM = 1 << 16;

  public static MachineSpec of(double cores) {
    return new MachineSpec(cores, AMPLE_ROOM, true, true);
  }

  public static MachineSpec reader(double cores) {
    return new MachineSpec(cores, AMPLE_ROOM, true, false);
  }

  public static MachineSpec merger(double cores) {
    return new MachineSpec(cores, AMPLE_ROOM, false, true);
  }
}
