package dev.weir.core.rescue;

import dev.weir.core.read.LentRange;
import dev.weir.core.rescue.RescuePlan.Loan;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** A planner's record of the ranges that have been lent, how far each is read, and by whom. */
final class LoanBook {

  /** Finished ones stay until their window is over, since a slow lender may name them again. */
  private final Map<LentRange.Id, LentRange> ranges = new LinkedHashMap<>();

  private final Map<LentRange.Id, String> borrowers = new HashMap<>();
  private final Map<LentRange.Id, String> lenders = new HashMap<>();

  /** Takes a report, and says whether it names a range that was not known. */
  boolean hear(ReadProgress progress) {
    int known = ranges.size();
    for (LentRange range : progress.loans().lent()) {
      ranges.putIfAbsent(range.id(), range);
      lenders.put(range.id(), progress.node());
    }
    for (LentRange range : progress.loans().borrowed()) {
      ranges.merge(range.id(), range, LentRange::orFurther);
      borrowers.putIfAbsent(range.id(), progress.node()); // A lender may have taken it back.
    }
    return ranges.size() > known;
  }

  void forgetWindows(LongPredicate isOver) {
    ranges.keySet().removeIf(id -> isOver.test(id.windowMs()));
    borrowers.keySet().retainAll(ranges.keySet());
    lenders.keySet().retainAll(ranges.keySet());
  }

  /** The nodes that have lent from a window that is not over. */
  Set<String> lenders() {
    return Set.copyOf(lenders.values());
  }

  /** Finds a borrower for each unfinished range that has none, or a silent one. */
  void assign(Predicate<String> isAlive, Function<LentRange, Optional<String>> chooser) {
    borrowers.values().removeIf(isAlive.negate());
    for (LentRange range : ranges.values()) {
      if (range.offsets() > 0 && !borrowers.containsKey(range.id())) {
        chooser.apply(range).ifPresent(node -> borrowers.put(range.id(), node));
      }
    }
  }

  /** The unfinished ranges that have a borrower. */
  List<Loan> loans() {
    return ranges.values().stream()
        .filter(range -> range.offsets() > 0 && borrowers.containsKey(range.id()))
        .map(range -> new Loan(borrowers.get(range.id()), range))
        .toList();
  }
}
