package dev.weir.engine.result;

import dev.weir.core.sample.UnusedByGroup;
import dev.weir.core.sample.UnusedByGroup.Counts;
import java.util.List;
import java.util.Map;

/** An {@link UnusedByGroup} as a window's record has it. */
public record UnusedGroupsRecord(List<Listed> listed, Counts others, long mostOfOne) {
  static final UnusedGroupsRecord NONE = new UnusedGroupsRecord(List.of(), Counts.NONE, 0);

  /** The group's values are texts, in the order of GROUP BY. */
  public record Listed(List<String> group, Counts events) {}

  /** Anybody may have written it. */
  boolean isWhole() {
    return listed != null
        && others != null
        && listed.stream()
            .allMatch(each -> each != null && each.group != null && each.events != null);
  }

  /** With the values that rows show. */
  public UnusedByGroup counts() {
    var tally = new UnusedByGroup.Tally().add(new UnusedByGroup(Map.of(), others, mostOfOne));
    listed.forEach(each -> tally.add(each.group, each.events));
    return tally.result();
  }
}
