package dev.weir.core.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.weir.core.sample.Budget;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionBudgetsTest {

  private static final List<Double> RATES = List.of(0.0, 30e3, 40e3, 50e3, 200e3, 380e3);

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.1, 0.3, 0.6, 0.95})
  void readsAsManyEventsAsALevelBudgetWould(double keep) {
    PartitionBudgets budgets =
        PartitionBudgets.favouringLight(new Budget(keep, 1), RATES, keep / 3);

    double read = RATES.stream().mapToDouble(rate -> rate * budgets.at(rate).blockKeep()).sum();

    assertThat(read).isCloseTo(keep * 700e3, withinPercentage(0.1));
  }

  @Test
  void readsLightPartitionsInFullAndHeavyOnesAtNoLessThanTheFloor() {
    PartitionBudgets budgets = PartitionBudgets.favouringLight(new Budget(0.27, 1), RATES, 0.1);

    assertThat(budgets.at(50e3).blockKeep()).isEqualTo(1);
    assertThat(budgets.at(380e3).blockKeep()).isEqualTo(0.1);
  }
}
