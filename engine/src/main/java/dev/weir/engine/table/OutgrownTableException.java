package dev.weir.engine.table;

import dev.weir.query.table.FollowedTable;
import org.apache.kafka.common.KafkaException;

/**
 * A table that only earlier versions of the job have does not fit this node. It may fit another.
 */
public final class OutgrownTableException extends KafkaException {

  private static final long serialVersionUID = 1;

  OutgrownTableException(FollowedTable table) {
    super(
        "Table %s, as an earlier version of the job has it, needs a node with a larger heap"
            .formatted(table.name()));
  }
}
