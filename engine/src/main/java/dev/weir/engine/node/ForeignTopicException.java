package dev.weir.engine.node;

import dev.weir.core.job.SetupException;
import java.util.List;

/**
 * Another program's topics have names that a job needs. No node may go on, since it would write to
 * them.
 */
final class ForeignTopicException extends SetupException {

  private static final long serialVersionUID = 1L;

  ForeignTopicException(List<String> taken) {
    super(
        ("The job would take over %s, which something other than this job has written to or set up."
                + " Give it another `namespace:`, or delete what nobody needs.")
            .formatted(String.join(", ", taken)));
  }
}
