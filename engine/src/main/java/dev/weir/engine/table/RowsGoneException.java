package dev.weir.engine.table;

import dev.weir.query.table.FollowedTable;
import java.time.Instant;
import org.apache.kafka.common.KafkaException;

/** The rows that a table had in some pane can never be known again. */
public final class RowsGoneException extends KafkaException {

  private static final long serialVersionUID = 1;

  RowsGoneException(FollowedTable table, long paneMs) {
    super(
        ("Topic %s no longer has the rows that table %s had at %s. 'weir bill' needs none where"
                + " results give exact totals.")
            .formatted(HistoryTopic.nameOf(table), table.name(), Instant.ofEpochMilli(paneMs)));
  }
}
