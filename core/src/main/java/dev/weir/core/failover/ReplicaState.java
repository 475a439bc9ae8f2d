package dev.weir.core.failover;

/**
 * The states of a replica's {@link Leadership}, and the transitions that are allowed between them.
 */
public enum ReplicaState {
  /** It is reading the ledger, to learn which windows are published. */
  CATCHING_UP,
  /** It works as the leader does, and claims the lead if the leader fails. */
  STANDBY,
  /** It is fencing the last leader, and then reading the ledger up to its own claim. */
  CLAIMING,
  /** It holds the claim, and has no transaction open. */
  LEADER,
  /** A result is on its way to the log, in an open transaction. */
  WRITING,
  /** It has asked for the transaction to be committed. */
  COMMITTING,
  /** It has asked for the transaction to be aborted, since writing took too long. */
  ABORTING,
  /** A standby that may not claim yet, because another has just claimed or a request failed. */
  BACKING_OFF;

  boolean mayBecome(ReplicaState next) {
    return switch (this) {
      case CATCHING_UP -> next == STANDBY;
      case STANDBY -> next == CLAIMING || next == BACKING_OFF;
      case CLAIMING, COMMITTING, ABORTING -> next == LEADER || next == BACKING_OFF;
      case LEADER -> next == WRITING || next == CLAIMING || next == BACKING_OFF;
      case WRITING -> next == COMMITTING || next == ABORTING || next == BACKING_OFF;
      case BACKING_OFF -> next == STANDBY || next == BACKING_OFF;
    };
  }

  /** Whether a replica in this state holds the claim or is taking it, as far as it knows. */
  public boolean leads() {
    return this != CATCHING_UP && this != STANDBY && this != BACKING_OFF;
  }
}
