package dev.weir.gateway.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GroupFilterTest {

  private static final int BITS = 16;

  /** Streams share events by filter. This takes a second, and a search one by one many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void filtersWithOneHashCodeAreFoundLikeAnyOthers() {
    Set<GroupFilter> filters = new HashSet<>();
    for (int n = 0; n < 2 << BITS; n++) {
      String bits = Integer.toBinaryString(n % (1 << BITS) | 1 << BITS);
      filters.add(GroupFilter.ALL.and(0, List.of(bits.replace("0", "Aa").replace("1", "BB"))));
    }

    assertThat(filters).hasSize(1 << BITS);
  }
}
