package dev.weir.lab.differential;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** A job of random queries over {@link RandomSale}s, with or without keys. */
public final class RandomJob {

  /** One shop has no row, and one has no tax. */
  static final List<String> SHOPS =
      List.of(
          "'s0', 'Oslo', 0.25",
          "'s1', 'Rome', 0.22",
          "'s2', 'Oslo', 0.25",
          "'s3', 'Bern', null",
          "'s5', 'Lima', 0.18",
          "'s6', 'Rome', 0.10",
          "'s7', 'Kyiv', 0.20");

  private static final String TEMPLATE =
      """
      topic: sales
      shards: %d
      lateness: %ds
      earliness: %ds
      %s
      fields:
        shop: {type: text}
        region: {type: text, values: [north, south]}
        paid: {type: boolean}
        qty: {type: integer, min: 0, max: 9}
        price: {type: decimal, scale: 2, min: 0, max: 500}
        delta: {type: integer, min: -100, max: 100}
        tip: {type: integer, min: 0, max: 1000, optional: true}
        sold: {type: timestamp, optional: true}
      tables:
        shops:
          columns: {id: {type: text}, city: {type: text}, tax: {type: decimal, scale: 2, min: 0, optional: true}}
          rows: [%s]
      queries:
      %s""";

  final List<RandomQuery> queries;
  final int shards;
  final int latenessS;
  final int earlinessS;
  final boolean keyed;

  /**
   * Draws a job.
   *
   * @param unitS every window and the lateness are multiples of this
   */
  public RandomJob(Random random, int queryCount, int unitS, int eventsPerSecond) {
    shards = 1 + random.nextInt(3);
    latenessS = unitS * random.nextInt(4);
    earlinessS = 1 + random.nextInt(10);
    keyed = random.nextBoolean();
    int firstTurn = random.nextInt(8);
    queries =
        IntStream.range(0, queryCount)
            .mapToObj(
                i -> RandomQuery.draw(random, "q" + i, firstTurn + 3 * i, unitS, eventsPerSecond))
            .toList();
  }

  /** The job file. */
  @Override
  public String toString() {
    return TEMPLATE.formatted(
        shards,
        latenessS,
        earlinessS,
        keyed ? "key: shop|region" : "",
        SHOPS.stream().collect(joining("], [", "[", "]")),
        queries.stream()
            .map(
                query ->
                    "  %s:\n    target: 5%%\n    deadline: 2s\n    sql: >\n      %s\n"
                        .formatted(query.name(), query.sql()))
            .collect(joining()));
  }
}
