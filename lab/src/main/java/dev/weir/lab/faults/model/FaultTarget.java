package dev.weir.lab.faults.model;

/** Whom a fault is for. The host is looked up just before it strikes. */
public enum FaultTarget {
  /** A node that publishes nothing and, if there is such a one, merges nothing. */
  READER,
  PUBLISHER,
  STANDBY,
  /** A broker that is not the active controller. */
  BROKER,
  CONTROLLER,
  GROUP_COORDINATOR,
  TRANSACTION_COORDINATOR,
  /** No one host. */
  CLUSTER
}
