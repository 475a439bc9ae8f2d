package dev.weir.core.merge;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.job.Stratum;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Some of one query's groups, chosen by hash, for exact sums that do not fit in memory together. It
 * also folds the strata that this query cannot tell apart into one, so that a query with few groups
 * is small however many strata there are. Such sums are right for no other query.
 */
public final class QueryGroupShare {

  /** The names whose hash leaves a remainder. */
  public record Residue(int remainder, int divisor) {
    public static final Residue ALL = new Residue(0, 1);

    public List<Residue> halves() {
      return List.of(
          new Residue(remainder, 2 * divisor), new Residue(remainder + divisor, 2 * divisor));
    }

    boolean has(List<String> values) {
      // Not the hash that chose the shard, which could put all its groups in one share.
      long hash = Hashing.komihash5_0().hashCharsToLong(String.join(SEPARATOR, values));
      return Math.floorMod(hash, divisor) == remainder;
    }
  }

  /** Half a surrogate pair, which no name has. */
  private static final String SEPARATOR = "\uD800";

  private final int query;
  private final Residue ofWholes;
  private final Residue ofLabels;
  private final Map<String, Stratum> representatives = new HashMap<>();

  /**
   * An instance serves one {@link WindowSums}.
   *
   * @param ofWholes chooses by a group's values that are part of the stratum
   * @param ofLabels chooses by its other values, which only a breakdown has
   */
  public QueryGroupShare(int query, Residue ofWholes, Residue ofLabels) {
    this.query = query;
    this.ofWholes = ofWholes;
    this.ofLabels = ofLabels;
  }

  /** What has no labels might be any group's, and so is in every share. */
  boolean hasLabels(List<String> labels) {
    return labels.isEmpty() || ofLabels.has(labels);
  }

  boolean has(StratumToGroupCache.Member member) {
    return has(query, member.key(query));
  }

  /** The same for a group of any query, given with null for each field outside the stratum. */
  boolean has(int ofQuery, List<String> group) {
    return ofQuery == query && ofWholes.has(group);
  }

  /** The stratum that has the sums for this one and its like, which is the first of them. */
  Stratum representativeOf(StratumToGroupCache.Member member) {
    return representatives.computeIfAbsent(likenessOf(member), first -> member.stratum());
  }

  void forgetRepresentatives() {
    representatives.clear();
  }

  /** All that the query sees of a stratum. */
  private String likenessOf(StratumToGroupCache.Member member) {
    return Arrays.toString(member.addsTo()[query]) + groupOf(member);
  }

  private String groupOf(StratumToGroupCache.Member member) {
    return String.join(SEPARATOR, member.key(query));
  }
}
