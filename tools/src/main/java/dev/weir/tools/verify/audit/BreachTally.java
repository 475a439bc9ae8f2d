package dev.weir.tools.verify.audit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts the breaches of each kind, and keeps the first few as examples. */
final class BreachTally {

  private static final int EXAMPLES = 5;

  private final Map<ContractBreachKind, Long> counts = new EnumMap<>(ContractBreachKind.class);
  private final Map<ContractBreachKind, List<String>> examples =
      new EnumMap<>(ContractBreachKind.class);

  void add(ContractBreachKind breach, String example) {
    if (counts.merge(breach, 1L, Long::sum) <= EXAMPLES) {
      examples.computeIfAbsent(breach, unused -> new ArrayList<>()).add(example);
    }
  }

  List<AuditReport.Violation> violations() {
    return counts.keySet().stream()
        .map(breach -> new AuditReport.Violation(breach, counts.get(breach), examples.get(breach)))
        .toList();
  }
}
