package dev.weir.engine.bill;

import dev.weir.core.compose.ComposedWindowBill.LaterVersion;
import dev.weir.core.compose.ComposedWindowBill.Reading;
import dev.weir.core.job.Job;
import dev.weir.core.recount.Shortfall;
import dev.weir.engine.job.UnverifiedWindows;
import dev.weir.query.decode.ReadingChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The forms in which a bill's late events may be written, besides its own. A record that two
 * searches both read is counted twice, which can only refuse a bill.
 */
final class LaterForms {

  /** The bill's own comes first. */
  private final List<Reading> searched = new ArrayList<>();

  private final List<LaterVersion> versions;

  LaterForms(Reading own, List<LaterVersion> versions) {
    this.versions = versions;
    searched.add(own);
    for (LaterVersion version : versions) {
      if (searched.stream().allMatch(known -> findsMore(version.job(), known))) {
        version.reading().ifPresent(searched::add);
      }
    }
  }

  private static boolean findsMore(Job later, Reading known) {
    return ReadingChange.changesForm(known.job(), known.query(), later)
        || ReadingChange.movesAField(known.job(), known.query(), later)
        || ReadingChange.takesMoreItems(known.job(), known.query(), later);
  }

  /** One for each form, and for each limit on items that is higher than those before. */
  List<Reading> toSearch() {
    return searched.subList(1, searched.size());
  }

  /** For a form or a higher limit on items that only versions without the query have. */
  Optional<Shortfall> unsearchable(UnverifiedWindows accepted) {
    return versions.stream()
        .filter(version -> version.reading().isEmpty())
        .filter(version -> searched.stream().allMatch(known -> findsMore(version.job(), known)))
        .findFirst()
        .map(LaterVersion::firstMs)
        .filter(firstMs -> !accepted.acceptsLateInput(firstMs, firstMs + 1))
        .map(
            firstMs ->
                Shortfall.ofUnseenInput(
                    Shortfall.UNKNOWN,
                    ("from %s the job reads its input in another form or with a higher max_items,"
                            + " and has no such query")
                        .formatted(Instant.ofEpochMilli(firstMs))));
  }
}
