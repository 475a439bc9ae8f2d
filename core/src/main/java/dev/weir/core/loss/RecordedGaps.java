package dev.weir.core.loss;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Adds up the records of losses, doubts and acceptances, in any order. For one thread. */
public final class RecordedGaps {

  private final Set<InputLoss> losses = new HashSet<>();
  private final Map<InputDoubt, Boolean> isAccepted = new HashMap<>();

  /** Passes over any other record. */
  public void take(byte[] record) {
    InputLoss.parse(record).ifPresent(losses::add);
    InputDoubt.Entry.parse(record)
        .ifPresent(
            entry -> isAccepted.merge(entry.doubt(), entry.isAccepted(), Boolean::logicalOr));
  }

  /** How many losses and doubts it has, accepted or not. */
  public int size() {
    return losses.size() + isAccepted.size();
  }

  /** Each doubt, accepted or not. */
  public List<InputDoubt.Entry> entries() {
    return isAccepted.entrySet().stream()
        .map(each -> new InputDoubt.Entry(each.getKey(), each.getValue()))
        .toList();
  }

  /** Its doubts come oldest first. */
  public InputGaps gaps() {
    return new InputGaps(
        Set.copyOf(losses),
        isAccepted.keySet().stream()
            .filter(doubt -> !isAccepted.get(doubt))
            .sorted(Comparator.comparingLong(InputDoubt::fromMs))
            .toList());
  }
}
