package dev.weir.core.compose;

import dev.weir.core.estimate.BoundAccumulator.Kind;
import dev.weir.core.job.Job;
import dev.weir.core.merge.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** One shard's answer for one pane, and what it says of its errors and of groups without a row. */
final class PaneAnswer {

  private final PaneShape shape;
  private final Result.Answer answer;
  private final int shard;
  private final boolean skipped;

  /** Whether it allows for anything that no draw left out. */
  private final boolean hasWorstCase;

  private final Absence ofAnyGroup;

  /** For a breakdown: by whole, what a part without a row may have. */
  private final Map<List<String>, List<Absence>> ofParts = new LinkedHashMap<>();

  PaneAnswer(PaneShape shape, Result result, Result.Answer answer) {
    this.shape = shape;
    this.answer = answer;
    shard = result.shard();
    skipped = result.eventsUnopened() > 0;
    hasWorstCase =
        answer.reasons().contains(Result.Reason.MISSING_INPUT)
            || (skipped && shape.job.bounds() == Job.Bounds.WORST_CASE)
            || (unlisted(0).together() > 0 && unlisted(0).likely() >= unlisted(0).together());
    ofAnyGroup =
        new Absence(
            shape, m -> hasWorstCase ? unlisted(m).each() : unlisted(m).likely(), !hasWorstCase);
    for (Result.Row part : answer.absentParts()) {
      List<Absence> absences =
          ofParts.computeIfAbsent(shape.wholeOf(part.group()), whole -> newAbsences());
      absences.add(Absence.upTo(shape, part.measures(), !hasWorstCase));
      absences.removeIf(Absence::isNone);
    }
  }

  /** A whole that is known in some slots may still have been missed altogether in others. */
  private List<Absence> newAbsences() {
    return new ArrayList<>(shape.hasSlotInStratum() ? List.of(ofAnyGroup) : List.of());
  }

  int shard() {
    return shard;
  }

  List<Result.Row> rows() {
    return answer.rows();
  }

  Result.Unlisted unlisted(int measure) {
    return answer.unlisted().get(shape.nameOf(measure));
  }

  boolean listsEveryGroup() {
    return IntStream.of(shape.sums).allMatch(measure -> unlisted(measure).together() == 0);
  }

  Kind kindOf(Result.Row row) {
    boolean troubled = hasWorstCase || row.reasons().contains(Result.Reason.INVALID_INPUT);
    return Kind.ofRow(shape.breakdown, skipped, troubled, !troubled && row.reasons().isEmpty());
  }

  /** The wholes of a breakdown of whose absent parts it has more to say than of any group. */
  Iterable<List<String>> wholes() {
    return ofParts.keySet();
  }

  /**
   * Allows for a group of this shard that has no row.
   *
   * @param whole null unless it is a part of a breakdown, whose whole is known
   */
  void allowForAbsent(List<String> whole, GroupTotal total) {
    List<Absence> ofPart = ofParts.get(whole);
    if (ofPart != null) {
      ofPart.forEach(total::allowFor);
    } else {
      total.allowFor(ofAnyGroup);
    }
  }
}
