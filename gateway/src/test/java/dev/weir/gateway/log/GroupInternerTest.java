package dev.weir.gateway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.gateway.store.GroupKeyValues;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GroupInternerTest {

  private static final int BITS = 18;

  private final GroupInterner interner = new GroupInterner();

  /** This takes a second, and searching the names one by one takes over ten minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void namesWithOneHashCodeAreSharedLikeAnyOthers() {
    List<GroupKeyValues> first =
        IntStream.range(0, 1 << BITS).mapToObj(n -> interner.intern(colliding(n))).toList();

    assertThat(IntStream.range(0, first.size()))
        .allSatisfy(n -> assertThat(interner.intern(colliding(n))).isSameAs(first.get(n)));
  }

  private static GroupKeyValues colliding(int number) {
    String bits = Integer.toBinaryString(number | 1 << BITS);
    return new GroupKeyValues(bits.replace("0", "Aa").replace("1", "BB"), null);
  }
}
