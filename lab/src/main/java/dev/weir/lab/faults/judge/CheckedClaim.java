package dev.weir.lab.faults.judge;

import java.util.List;

/**
 * One claim, checked.
 *
 * @param figures what was measured
 * @param details the cases that tell against it, even if there are too few to break it
 */
public record CheckedClaim(String claim, boolean holds, String figures, List<String> details) {

  /** A claim that any one case breaks. */
  static CheckedClaim unless(List<String> breaches, String claim, String figures) {
    return new CheckedClaim(claim, breaches.isEmpty(), figures, breaches);
  }
}
