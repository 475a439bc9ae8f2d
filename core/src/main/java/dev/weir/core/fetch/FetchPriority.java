package dev.weir.core.fetch;

/** What a fetch of input is for, which decides its turn under a quota or on a slow link. */
public enum FetchPriority {
  /** The rest of a live window that is overdue. It may borrow from the quota's next moment. */
  CLOSING,

  /** An open window. */
  LIVE,

  /** A merger's count of unread input. It is urgent, but gets only a small share of a quota. */
  COUNTING,

  /** Work with no deadline. It waits some seconds for room that others leave. */
  SPARE
}
