package dev.weir.core.loss;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Adds up the records of losses, doubts and acceptances, in any order. For one thread. */
public final class RecordedGaps {

  private final Set<InputLoss> losses = new HashSet<>();
  private final Map<InputDoubt, Boolean> isAccepted = new HashMap<>();
  private final Set<InputDoubt.AcceptedPart> parts = new HashSet<>();

  /** Passes over any other record. */
  public void take(byte[] record) {
    InputLoss.parse(record).ifPresent(losses::add);
    InputDoubt.AcceptedPart.parse(record).ifPresent(parts::add);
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

  public Set<InputDoubt.AcceptedPart> acceptedParts() {
    return Set.copyOf(parts);
  }

  /** What accepts all that is in doubt in [fromMs, toMs). */
  public List<InputDoubt.AcceptedPart> accepting(long fromMs, long toMs) {
    return isAccepted.keySet().stream()
        .filter(doubt -> leftOf(doubt).anyMatch(left -> left.touches(fromMs, toMs)))
        .map(doubt -> new InputDoubt.AcceptedPart(doubt, doubt.within(fromMs, toMs).orElseThrow()))
        .toList();
  }

  private Stream<InputDoubt> leftOf(InputDoubt doubt) {
    List<InputDoubt> left = isAccepted.get(doubt) ? List.of() : List.of(doubt);
    for (InputDoubt.AcceptedPart accepted : parts) {
      if (accepted.doubt().equals(doubt)) {
        left = left.stream().flatMap(each -> each.without(accepted.part())).toList();
      }
    }
    return left.stream();
  }

  /** Its doubts come oldest first. */
  public InputGaps gaps() {
    return new InputGaps(
        Set.copyOf(losses),
        isAccepted.keySet().stream()
            .flatMap(this::leftOf)
            .sorted(Comparator.comparingLong(InputDoubt::fromMs))
            .toList());
  }
}
