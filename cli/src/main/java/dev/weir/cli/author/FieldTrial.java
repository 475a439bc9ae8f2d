package dev.weir.cli.author;

import dev.weir.core.job.EpochUnit;
import dev.weir.core.job.Field;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Optional;

/** What became of one field in a {@link JobTrial}. */
final class FieldTrial {

  final Field field;
  int found;
  int invalid;
  int absent;
  int late;
  private String value = "";
  private String fault;

  FieldTrial(Field field) {
    this.field = field;
  }

  /** Notes a legal value, as an event holds it. */
  void found(String held) {
    boolean isTime = field.type() == Field.Type.TIMESTAMP;
    if (found++ == 0) {
      value = isTime ? Instant.ofEpochMilli(Long.parseLong(held)).toString() : field.literal(held);
      value += field.reading().unit() == EpochUnit.MILLISECONDS ? unitHint(held) : "";
    }
  }

  void invalid(String reason, String illegal) {
    if (invalid++ == 0) {
      fault =
          reason + (illegal == null ? "" : ". Found: " + illegal + hint(illegal.replace("\"", "")));
    }
  }

  void late(String why) {
    if (late++ == 0 && fault == null && !value.contains("unit:")) {
      fault = why;
    }
  }

  /** The first fault, or else the first value. */
  String example() {
    return fault != null ? fault : found > 0 && value.isEmpty() ? "\"\"" : value;
  }

  private String hint(String illegal) {
    if (field.type() == Field.Type.INTEGER && illegal.matches("-?\\d+\\.\\d+")) {
      return ". Try `type: decimal`";
    }
    if (!field.isText()
        && !illegal.isEmpty()
        && !illegal.equals("null")
        && illegal.matches("[^\\d\\[{]+")) {
      return ". If that means no value, add `null_if: [\"" + illegal + "\"], optional: true`";
    }
    return illegal.isEmpty() || illegal.equals("null")
        ? ". Try `optional: true`"
        : unitHint(illegal);
  }

  private String unitHint(String number) {
    return Optional.of(number)
        .filter(text -> field.type() == Field.Type.TIMESTAMP && text.matches("\\d+(\\.\\d+)?"))
        .flatMap(text -> EpochUnit.likelyFor(new BigDecimal(text)))
        .filter(unit -> unit != field.reading().unit())
        .map(unit -> ". It seems to need `unit: " + unit.word() + "`")
        .orElse("");
  }
}
