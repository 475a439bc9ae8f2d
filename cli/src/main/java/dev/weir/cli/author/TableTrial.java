package dev.weir.cli.author;

import dev.weir.core.job.Job;
import dev.weir.engine.table.TableSnapshot;
import dev.weir.kafka.KafkaFutures;
import dev.weir.kafka.KafkaSettings;
import dev.weir.kafka.probe.ProvenAdmin;
import dev.weir.query.table.FollowedTable;
import dev.weir.query.table.RowsOfPanes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;

/** Gives a {@link JobTrial} the rows that a job's followed tables have now, until it is closed. */
public final class TableTrial implements AutoCloseable {

  private final KafkaSettings kafka;
  private final Map<String, TableSnapshot> byId = new LinkedHashMap<>();
  private final List<String> lines = new ArrayList<>();
  private final RowsOfPanes.Offer offer;

  /** It throws as {@link TableSnapshot#take} does. Another job's tables are read when needed. */
  public TableTrial(KafkaSettings kafka, Job job) {
    this.kafka = kafka;
    FollowedTable.readBy(job).stream()
        .map(table -> table.by(table.keyColumns())) // A budget has the rows that such a join has.
        .distinct()
        .forEach(table -> describe(snapshotOf(table)));
    offer = RowsOfPanes.offer(job.namespace(), (table, paneMs) -> snapshotOf(table).rows());
  }

  private TableSnapshot snapshotOf(FollowedTable table) {
    return byId.computeIfAbsent(table.id(), any -> TableSnapshot.take(kafka, table));
  }

  private void describe(TableSnapshot snapshot) {
    FollowedTable table = snapshot.table();
    lines.add(
        String.format(
            Locale.ROOT,
            "Table %s has %,d rows in topic %s, which take %d MiB of each node's heap.",
            table.name(),
            snapshot.rows().rows(),
            table.topic(),
            1 + (snapshot.rows().bytes() >> 20)));
    snapshot
        .badRow()
        .ifPresent(
            example ->
                lines.add(
                    "%d of them are bad, such as %s."
                        .formatted(snapshot.rows().badRows(), example)
                        .replaceAll("\\p{Cntrl}", "?")));
    if (expires(table.topic())) {
      lines.add(
          "Retention deletes that topic's old records. Nodes keep the rows that they have read,"
              + " but miss any that expire first. Give it cleanup.policy=compact.");
    }
  }

  private boolean expires(String topic) {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try (Admin admin = ProvenAdmin.of(kafka)) {
      var policy =
          KafkaFutures.await(admin.describeConfigs(List.of(resource)).values().get(resource))
              .get("cleanup.policy");
      return policy != null && policy.value().contains("delete");
    } catch (KafkaException mayNotAsk) {
      return false;
    }
  }

  /** Some lines about each table. */
  public List<String> report() {
    return List.copyOf(lines);
  }

  @Override
  public void close() {
    offer.close();
  }
}
