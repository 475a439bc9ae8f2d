package dev.weir.engine.merge;

import dev.weir.core.job.Field;
import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.sample.UnusedByGroup.Counts;
import dev.weir.engine.block.JsonRecordBuilder;
import java.util.List;

/** Writes whose the unused events were into a window's record. */
final class UnusedGroupsJson {
  private UnusedGroupsJson() {}

  static void write(UnusedByGroup unused, List<Field> fields, JsonRecordBuilder json) {
    json.raw("{\"listed\":[");
    String comma = "";
    for (var each : unused.listed().entrySet()) {
      json.raw(comma).raw("{\"group\":[");
      for (int at = 0; at < each.getKey().size(); at++) {
        json.raw(at == 0 ? "" : ",").string(fields.get(at).literal(each.getKey().get(at)));
      }
      write(each.getValue(), json.raw("],\"events\":")).raw("}");
      comma = ",";
    }
    write(unused.dropped(), json.raw("],\"others\":"))
        .raw(",\"most_of_one\":")
        .number(unused.slack())
        .raw("}");
  }

  private static JsonRecordBuilder write(Counts counts, JsonRecordBuilder json) {
    json.raw("{\"invalid\":").number(counts.invalid()).raw(",\"late\":").number(counts.late());
    return json.raw(",\"wild\":").number(counts.wild()).raw("}");
  }
}
