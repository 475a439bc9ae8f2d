package dev.weir.engine.cluster;

/** What the group told one node to read and merge, and in which of its generations. */
record Assignment(WorkPlacement.Share share, int generation) {

  static final Assignment NONE =
      new Assignment(WorkPlacement.Share.NOTHING, WorkPlacement.Member.NEVER_ASSIGNED);
}
