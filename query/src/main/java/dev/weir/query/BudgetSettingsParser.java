package dev.weir.query;

import dev.weir.core.job.Budget;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Field;
import dev.weir.core.job.Job;
import dev.weir.core.job.JobTrait;
import dev.weir.core.job.Query;
import dev.weir.core.job.ResultColumn;
import dev.weir.core.job.ResultSchedule;
import dev.weir.query.message.InvalidEventMessages;
import dev.weir.query.message.SpellingSuggestions;
import dev.weir.query.sql.LookupTable;
import dev.weir.query.table.FollowedTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Reads one of the {@code budgets} of a job file. */
record BudgetSettingsParser(JobFileYamlNode entry, Job job, Query query, LookupTable table) {

  static final String BUDGETS = "budgets";

  private static final long LONGEST_WINDOW_MS = 3_600_000;

  static List<Budget> read(JobFileYamlNode file, Job job, List<LookupTable> tables) {
    return file.find(BUDGETS).stream()
        .flatMap(budgets -> budgets.entries().stream())
        .map(entry -> of(entry, job, tables).checkedBudget())
        .toList();
  }

  private static BudgetSettingsParser of(JobFileYamlNode entry, Job job, List<LookupTable> tables) {
    entry.allowOnly(
        "query", "measure", "table", "by", "limit", "period", "zone", "since", "notify_at");
    if (tables.isEmpty()) {
      throw entry.wrong("a budget's limits are in a table. Declare one under `tables`.");
    }
    JobFileYamlNode query = entry.require("query", job.queries().get(0).name());
    JobFileYamlNode table = entry.require("table", tables.get(0).name());
    return new BudgetSettingsParser(
        entry,
        job,
        choose(query, "the job has no query", job.queries(), Query::name),
        choose(table, "the job has no table", tables, LookupTable::name));
  }

  private static <T> T choose(
      JobFileYamlNode setting, String lack, List<T> choices, Function<T, String> nameOf) {
    List<String> names = choices.stream().map(nameOf).toList();
    String name = setting.text();
    if (!names.contains(name)) {
      throw setting.wrong("%s '%s'. %s", lack, name, SpellingSuggestions.hint(name, names));
    }
    return choices.get(names.indexOf(name));
  }

  private Budget checkedBudget() {
    Budget budget = budget();
    if (!job.has(JobTrait.UNCHECKED)) { // A stored job must open.
      checkRows(budget);
    }
    return budget;
  }

  /** Each row that the job lists must be the only one of some group, as for a join. */
  private void checkRows(Budget budget) {
    List<Field> all = job.groupFields(query.stated());
    List<Field> fields =
        budget.byNames().stream()
            .flatMap(name -> all.stream().filter(field -> field.name().equals(name)).limit(1))
            .toList();
    String by = String.join(" and ", budget.byNames());
    Map<List<String>, Integer> numberByGroup = new HashMap<>();
    for (List<String> cells : budget.table().cells()) {
      int number = numberByGroup.size() + 1;
      Optional<List<String>> group = budget.groupOf(cells, fields);
      if (group.isEmpty()) {
        throw entry.wrong(
            "row %d of %s is no group's, since its %s is empty or has more digits than the query's."
                + " Mend it, or remove it.",
            number, table.name(), by);
      }
      Integer earlier = numberByGroup.put(group.get(), number);
      if (earlier != null) {
        throw entry.wrong(
            "rows %d and %d of %s have the same %s, and a group can have only one limit. Remove"
                + " one, or add a column to `by`.",
            earlier, number, table.name(), by);
      } else if (budget.zoneOf(cells).isEmpty()) {
        throw entry.wrong(
            "in row %d of %s, '%s' is no time zone. Write one such as Europe/Oslo or +05:30.",
            number,
            table.name(),
            InvalidEventMessages.value(cells.get(budget.zone().orElseThrow())));
      }
    }
  }

  private Budget budget() {
    requireTotals();
    Optional<FollowedTable> followed = table.followed();
    return new Budget(
        JobFile.name(entry),
        query.name(),
        measure(),
        new Budget.Table(
            table.name(),
            table.columns(),
            table.rows(),
            followed.map(FollowedTable::topic),
            followed.map(FollowedTable::encoding).orElse(Encoding.JSON)),
        by(),
        column(entry.require("limit", "daily_budget"), Field.Type.INTEGER, Field.Type.DECIMAL),
        period(),
        entry.find("zone").map(zone -> column(zone, Field.Type.TEXT)),
        entry.find("since").map(since -> column(since, Field.Type.TIMESTAMP)),
        entry.find("notify_at").stream()
            .flatMap(shares -> shares.items().stream())
            .map(share -> share.percentage(0, 1000))
            .distinct()
            .sorted()
            .toList());
  }

  private void requireTotals() {
    ResultSchedule schedule = ResultSchedule.of(job, query);
    if (schedule.overlaps() || query.isSelective()) {
      throw entry.wrong(
          "query %s has no totals, since %s. Use a query with TUMBLE, and no HAVING or top-N.",
          query.name(), schedule.overlaps() ? "its windows overlap" : "it leaves groups out");
    } else if (schedule.slideMs() > LONGEST_WINDOW_MS) {
      throw entry.wrong(
          "a budget learns of spend only as windows close. Give query %s windows of an hour at"
              + " most.",
          query.name());
    } else if (query.stated().groupBy().isEmpty()) {
      throw entry.wrong(
          "query %s has only one group. Group it by the column that names the table's rows.",
          query.name());
    }
  }

  private String measure() {
    JobFileYamlNode setting = entry.require("measure", "spend");
    ResultColumn column =
        choose(setting, "the query has no measure", query.columns(), ResultColumn::name);
    if (!column.isAdditive()) {
      throw setting.wrong("%s does not add up over time. Choose a sum or a count.", column.name());
    } else if (job.isSigned(column.measure().orElseThrow())) {
      throw setting.wrong(
          "%s may be negative, so its total may fall. Give the field that it sums `min: 0`.",
          column.name());
    }
    return column.name();
  }

  private List<Integer> by() {
    JobFileYamlNode by = entry.require("by", job.groupFields(query.stated()).get(0).name());
    return (by.node().isArray() ? by.items() : List.of(by))
        .stream().map(this::keyColumn).distinct().toList();
  }

  private int keyColumn(JobFileYamlNode name) {
    List<Field> fields = job.groupFields(query.stated());
    return column(name, choose(name, "the query does not group by", fields, Field::name).type());
  }

  private int column(JobFileYamlNode name, Field.Type... types) {
    Field column =
        choose(
            name, "table %s has no column".formatted(table.name()), table.columns(), Field::name);
    if (!List.of(types).contains(column.type())) {
      throw name.wrong(
          "column %s is of type %s. Declare it as %s, or name another.",
          column.name(), column.type().word(), types[0].word());
    }
    return table.columns().indexOf(column);
  }

  private Budget.Period period() {
    Optional<JobFileYamlNode> period = entry.find("period");
    if (period.isPresent() == entry.find("since").isPresent()) {
      throw entry.wrong("give either `period: day` or `month`, or `since` and a timestamp column.");
    } else if (period.isEmpty() && entry.find("zone").isPresent()) {
      throw entry.wrong("`zone` says where a `period` begins. Remove it, since this has `since`.");
    } else if (period.isEmpty()) {
      return Budget.Period.LIFETIME;
    }
    return switch (period.get().text()) {
      case "day" -> Budget.Period.DAY;
      case "month" -> Budget.Period.MONTH;
      default -> throw period.get().wrong("use day or month.");
    };
  }
}
