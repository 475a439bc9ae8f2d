package dev.weir.query;

import dev.weir.core.job.Field;
import dev.weir.query.sql.SqlTableSchema;
import java.util.List;

/** Reads the {@code fields} of a job file. */
final class FieldSettingsParser {

  private static final int MAX_FIELDS = 64;
  private static final int MAX_SCALE = 18;

  private FieldSettingsParser() {}

  static List<Field> read(JobFileYamlNode fields) {
    if (fields.entries().size() > MAX_FIELDS) {
      throw fields.wrong("a job reads at most %d. List only those that it needs.", MAX_FIELDS);
    }
    return fields.entries().stream().map(FieldSettingsParser::field).toList();
  }

  private static Field field(JobFileYamlNode entry) {
    if (entry.name().equals(SqlTableSchema.LOG_TIME)) {
      throw entry.wrong("%s names the log's clock, so no field can have that name.", entry.name());
    }
    if (SqlTableSchema.isReserved(entry.name())) {
      throw entry.wrong(
          "in SQL that is an edge of the query's window. Give the field another name, and `path: %s`.",
          entry.name());
    }
    entry.allowOnly("type", "optional", "path", "values", "scale", "min", "max");
    JobFileYamlNode type = entry.require("type", "text");
    Field typed =
        switch (type.text()) {
          case "text" -> text(entry);
          case "integer" -> number(entry, false);
          case "decimal" -> number(entry, true);
          case "boolean" -> Field.bool(plainName(entry));
          case "timestamp" -> Field.timestamp(plainName(entry));
          default ->
              throw type.wrong(
                  "there is no type '%s'. Use text, integer, decimal, boolean or timestamp.",
                  type.text());
        };
    Field field = entry.find("path").map(path -> typed.at(path(path))).orElse(typed);
    return entry.find("optional").map(JobFileYamlNode::flag).orElse(false)
        ? field.asOptional()
        : field;
  }

  private static String plainName(JobFileYamlNode entry) {
    entry.allowOnly("type", "optional", "path");
    return JobFile.name(entry);
  }

  private static List<String> path(JobFileYamlNode path) {
    List<String> names = List.of(path.text().split("\\.", -1));
    if (!names.stream().allMatch(JobFile::isName)) {
      throw path.wrong(
          "join members' names with dots, as in user.address.city. Each may use ASCII letters,"
              + " digits and the signs _ @ $ -");
    }
    return names;
  }

  private static Field text(JobFileYamlNode entry) {
    entry.allowOnly("type", "optional", "path", "values");
    List<JobFileYamlNode> values =
        entry.find("values").map(JobFileYamlNode::items).orElse(List.of());
    return Field.text(
        JobFile.name(entry), values.stream().map(JobFileYamlNode::text).toArray(String[]::new));
  }

  private static Field number(JobFileYamlNode entry, boolean decimal) {
    if (!decimal) {
      entry.allowOnly("type", "optional", "path", "min", "max");
    } else {
      entry.allowOnly("type", "optional", "path", "scale", "min", "max");
    }
    int scale = decimal ? entry.require("scale", "2").whole(0, MAX_SCALE) : 0;
    long min = entry.find("min").map(limit -> limit.units(scale)).orElse(Long.MIN_VALUE);
    long max = entry.find("max").map(limit -> limit.units(scale)).orElse(Long.MAX_VALUE);
    if (min > max) {
      throw entry.wrong("min is above max. Swap them.");
    }
    String name = JobFile.name(entry);
    return decimal ? Field.decimal(name, scale, min, max) : Field.integer(name, min, max);
  }
}
