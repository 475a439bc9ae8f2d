package dev.weir.gateway.budget;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.weir.core.job.Budget;
import dev.weir.core.job.Field;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.kafka.JsonRecords;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;

/**
 * Says that a group's total has reached a share of its limit.
 *
 * @param isSure whether its lower bound has, and not only its pace
 * @param toMs the end of the last window that was counted
 * @param cutFromMs if the limit was a cut, when the higher one had been set; or else 0
 * @param round how often this limit has been alerted on in this period, and raised and cut back
 */
public record Alert(
    Budget budget,
    List<Field> fields,
    GroupKeyValues group,
    double limit,
    double threshold,
    boolean isSure,
    Spending spending,
    long toMs,
    long cutFromMs,
    int round) {

  Alert inRound(int other) {
    return new Alert(
        budget, fields, group, limit, threshold, isSure, spending, toMs, cutFromMs, other);
  }

  /** The same on every gateway, whenever it finds this alert. No later build may change it. */
  public long id() {
    return idIfSure() - (isSure ? 0 : 1);
  }

  /** That of the alert which makes this one needless. */
  public long idIfSure() {
    var hash = Hashing.komihash5_0().hashStream().putString(budget.name());
    group.asList().forEach(hash::putString);
    hash.putLong(spending.period().startMs()).putDouble(limit).putDouble(threshold);
    return (round == 0 ? hash : hash.putInt(round)).getAsLong() | 1;
  }

  /**
   * Compaction keeps the last alert of each key. That may be a later day's, since only two days are
   * ever judged. Any other alert must be remembered for longer than compaction waits.
   */
  public byte[] key() {
    ObjectNode key = heading().put("certainty", certainty());
    return JsonRecords.write(budget.period() == Budget.Period.DAY ? key : key.put("id", idText()));
  }

  public byte[] toJson() {
    BudgetPeriod period = spending.period();
    ObjectNode alert = JsonNodeFactory.instance.objectNode().put("kind", "alert");
    alert.setAll(heading());
    alert.put("certainty", certainty()).put("period_start", period.startMs());
    alert.put("period_end", period.ends() ? (Long) period.endMs() : null);
    put(alert, "limit", limit);
    ObjectNode spent = alert.putObject("spent");
    put(spent, "estimate", spending.spent().estimate());
    put(spent, "low", spending.spent().low());
    put(spent, "high", spending.spent().high());
    return JsonRecords.write(alert.put("to", toMs).put("id", idText()));
  }

  private ObjectNode heading() {
    ObjectNode heading = JsonNodeFactory.instance.objectNode().put("budget", budget.name());
    ObjectNode values = heading.putObject("group");
    for (int at = 0; at < fields.size(); at++) {
      if (fields.get(at).isText()) {
        values.put(fields.get(at).name(), group.value(at));
      } else {
        values.putRawValue(fields.get(at).name(), new RawValue(group.value(at)));
      }
    }
    return heading.put("threshold", threshold);
  }

  private String certainty() {
    return isSure ? "surely" : "maybe";
  }

  private String idText() {
    return HexFormat.of().toHexDigits(id());
  }

  private static void put(ObjectNode object, String name, double value) {
    String digits =
        Double.isFinite(value)
            ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
            : "null";
    object.putRawValue(name, new RawValue(digits));
  }
}
