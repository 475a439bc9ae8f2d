package dev.weir.gateway.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GroupKeyValuesTest {

  private static final int NAMES = 1 << 18;

  /** Totals keep groups in such maps. Searching the names one by one takes over ten minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void namesWithOneHashCodeDoNotHangAMap() {
    Map<GroupKeyValues, Integer> numbers = new HashMap<>();
    IntStream.range(0, NAMES).forEach(n -> numbers.put(colliding(n), n));

    assertThat(colliding(0)).hasSameHashCodeAs(colliding(NAMES - 1));
    assertThat(IntStream.range(0, NAMES)).allMatch(n -> n.equals(numbers.get(colliding(n))));
  }

  private static GroupKeyValues colliding(int number) {
    String bits = Integer.toBinaryString(number | NAMES);
    return new GroupKeyValues(bits.replace("0", "Aa").replace("1", "BB"), null);
  }
}
