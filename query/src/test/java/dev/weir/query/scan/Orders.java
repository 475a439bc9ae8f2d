package dev.weir.query.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Random events with a field of every type, as JSON for Weir and as a table in DuckDB. */
final class Orders implements AutoCloseable {

  private record Order(String json, String csv) implements Written {
    @Override
    public byte[] key() {
      return new byte[0];
    }

    @Override
    public byte[] value() {
      return json.getBytes(UTF_8);
    }
  }

  private static final String JOB =
      """
      topic: orders
      labels_per_stratum: 100000
      fields:
        qty: {type: integer, min: 0, max: 9}
        value: {type: integer, min: 0, optional: true}
        delta: {type: integer}
        price: {type: decimal, scale: 2, min: 0, max: 500}
        rate: {type: decimal, scale: 3, min: -1, max: 1, optional: true}
        site: {type: text}
        url: {type: text}
        user: {type: text, optional: true}
        paid: {type: boolean}
        gift: {type: boolean, optional: true}
        seen: {type: timestamp}
        shipped: {type: timestamp, optional: true}
      queries:
        q:
          sql: |
            %s
      """;

  private static final String TABLE =
      """
      CREATE TABLE orders (qty BIGINT, value BIGINT, delta BIGINT, price DECIMAL(18, 2),
        rate DECIMAL(18, 3), site TEXT, url TEXT, "user" TEXT, paid BOOLEAN, gift BOOLEAN,
        seen TIMESTAMP, shipped TIMESTAMP)""";

  private static final String JSON =
      """
      {"qty":%s,"value":%s,"delta":%s,"price":%s,"rate":%s,"site":%s,"url":%s,"user":%s,\
      "paid":%s,"gift":%s,"seen":%s,"shipped":%s}""";

  private final Random random;
  private final List<Order> orders;
  private final Connection duck = DriverManager.getConnection("jdbc:duckdb:");

  Orders(Random random, int count, Path folder) throws SQLException, IOException {
    this.random = random;
    orders = Stream.generate(this::order).limit(count).toList();
    Path csv = Files.write(folder.resolve("orders.csv"), orders.stream().map(Order::csv).toList());
    try (Statement statement = duck.createStatement()) {
      statement.execute(TABLE);
      statement.execute("COPY orders FROM '" + csv + "' (HEADER false, NULLSTR 'null')");
    }
  }

  private Order order() {
    Object[] values = {
      random.nextInt(10),
      orNull((int) Math.exp(7 * random.nextDouble())),
      random.nextInt(41) - 20,
      BigDecimal.valueOf((long) Math.exp(10 * random.nextDouble()), 2),
      orNull(BigDecimal.valueOf(random.nextInt(2001) - 1000L, 3)),
      quoted("a", "b", "ü", "Ab"),
      quoted("/a/b?id=" + random.nextInt(30), "/b/", " a b ", "17", "/c/é/aab", "-4"),
      orNull(quoted("ann", "Bob ", "a", "名前")),
      random.nextBoolean(),
      orNull(random.nextBoolean()),
      time(),
      orNull(time())
    };
    List<String> cells = Stream.of(values).map(String::valueOf).toList();
    return new Order(JSON.formatted(values), String.join(",", cells));
  }

  private Object orNull(Object value) {
    return random.nextInt(4) == 0 ? null : value;
  }

  private String quoted(String... choices) {
    return '"' + choices[random.nextInt(choices.length)] + '"';
  }

  /** In the two years around the start of 2027. */
  private String time() {
    return "\"" + Instant.ofEpochMilli(1_767_225_600_000L + random.nextLong(63_072_000_000L)) + '"';
  }

  static Job job(String sql) {
    return JobFile.parse(JOB.formatted(sql));
  }

  List<? extends Written> events() {
    return orders;
  }

  /** DuckDB's rows, with each value spelt by {@link #spelt}. */
  List<List<String>> ask(String sql) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = duck.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          boolean isTime = result.getMetaData().getColumnTypeName(column).startsWith("TIMESTAMP");
          row.add(
              spelt(
                  isTime
                      ? result.getObject(column, LocalDateTime.class)
                      : result.getObject(column)));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  /** A number without final zeros, a time in milliseconds, and anything else as it is. */
  static String spelt(Object value) {
    if (value instanceof Number) {
      return new BigDecimal(value.toString()).stripTrailingZeros().toPlainString();
    }
    if (value instanceof LocalDateTime time) {
      return Long.toString(time.toInstant(ZoneOffset.UTC).toEpochMilli());
    }
    return value == null ? null : value.toString();
  }

  @Override
  public void close() throws SQLException {
    duck.close();
  }
}
