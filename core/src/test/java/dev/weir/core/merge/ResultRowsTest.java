package dev.weir.core.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.estimate.Bound;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ResultRowsTest {
  @Test
  void anInexactRowLeavesTheExactOnesBeforeItAsTheyWere() {
    var exact =
        new Result.Row(
            Arrays.asList("a", null),
            List.of(Bound.exact(7), Bound.UNDEFINED),
            Result.Basis.EXACT,
            Set.of());
    var estimated =
        new Result.Row(
            List.of("b", ""),
            List.of(new Bound(5, 4, 9, 2), Bound.exact(1)),
            Result.Basis.EXTRAPOLATED,
            Set.of(Result.Reason.ACCURACY));
    ResultRows rows = new ResultRows(2, 2);
    byte[] name = GroupNames.spell(exact.group());

    rows.append(name, 0, name.length, rows.codeOf(new ResultRows.Flags(exact.basis(), Set.of())));
    rows.setExact(0, 0, 7);
    rows.setExact(0, 1, Double.NaN);
    rows.append(estimated);

    assertThat(rows).containsExactly(exact, estimated);
    assertThat(rows.isExact(0)).isFalse();
    assertThat(rows.isExact(1)).isTrue();
  }
}
