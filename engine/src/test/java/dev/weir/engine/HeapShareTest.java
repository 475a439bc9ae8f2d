package dev.weir.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapShareTest {

  @Test
  @ExpectedToFail(
      value = "Known issue: KNOWN-13, the shares of the heap add up to more than one heap",
      withExceptions = AssertionError.class)
  void aNodeWithEveryRoleCanHoldAllItsSharesAtOnce() {
    assertThat(Stream.of(HeapShare.values()).mapToLong(HeapShare::bytes).sum())
        .isLessThan(Runtime.getRuntime().maxMemory());
  }
}
