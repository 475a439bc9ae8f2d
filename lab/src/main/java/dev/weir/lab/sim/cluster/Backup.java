package dev.weir.lab.sim.cluster;

/**
 * What covers for a reader that fails near a close.
 *
 * @param standingKeep the keep probability of a {@link StandingReader}; 0 for none
 */
public record Backup(boolean rescues, double standingKeep) {

  public static final Backup NONE = new Backup(false, 0);
  public static final Backup RESCUE = new Backup(true, 0);

  public static Backup standingReader(double keep) {
    return new Backup(false, keep);
  }

  @Override
  public String toString() {
    return rescues ? "rescue" : standingKeep > 0 ? "second reader at " + standingKeep : "none";
  }
}
