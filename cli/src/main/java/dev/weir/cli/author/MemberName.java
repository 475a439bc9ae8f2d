package dev.weir.cli.author;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * What a member's name suggests that it is.
 *
 * @param words those of its whole path, in lower case and without indexes
 */
record MemberName(List<String> words) {

  private static final List<String> LABELS =
      listOf(
          "id cid crid impid uid pid uuid code status port version zip seq asn year month day hour lat lon type ts timestamp");
  private static final List<String> TIMES =
      listOf("ts at time timestamp date datetime epoch created updated");
  private static final List<String> DURATIONS = listOf("time duration latency ms");
  private static final List<String> MONEY =
      listOf("cost price spend revenue amount value cpm cpc micros cents payout fee total usd eur");
  private static final List<String> SIZES = listOf("bytes size quantity");
  private static final List<String> OWNERS = listOf("campaign cid advertiser");

  static MemberName of(List<String> path) {
    String parted = String.join(" ", path).replaceAll("(?<=[a-z])(?=[A-Z])", " ");
    return new MemberName(
        listOf(parted.toLowerCase(Locale.ROOT).replaceAll("[^a-z]+", " ").strip()));
  }

  private static List<String> listOf(String words) {
    return Arrays.asList(words.split(" ", -1));
  }

  private String last() {
    return words.get(words.size() - 1);
  }

  /** Whether it names something, so that its sum would mean nothing. */
  boolean isLabel() {
    return LABELS.contains(last()) || OWNERS.contains(last());
  }

  boolean isTime() {
    return !Collections.disjoint(words, TIMES) || last().endsWith("time");
  }

  boolean isDuration() {
    return DURATIONS.contains(last());
  }

  /** Whether it says who pays for an event. */
  boolean isOwner() {
    return isLabel() && !Collections.disjoint(words, OWNERS);
  }

  /** Amounts with lower ranks are likelier to be what a user wants added up. */
  int rank() {
    return !Collections.disjoint(words, MONEY) ? 0 : !Collections.disjoint(words, SIZES) ? 1 : 2;
  }
}
