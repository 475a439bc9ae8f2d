package dev.weir.lab.sim.study;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A Markdown table that also reads well on a terminal. */
final class MarkdownTable {

  private final List<List<String>> rows = new ArrayList<>();

  MarkdownTable(List<String> header) {
    rows.add(header);
    rows.add(header.stream().map(any -> "---").toList());
  }

  MarkdownTable(String... header) {
    this(List.of(header));
  }

  void add(Object... cells) {
    rows.add(Arrays.stream(cells).map(String::valueOf).toList());
  }

  @Override
  public String toString() {
    String format =
        IntStream.range(0, rows.get(0).size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(1))
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining(" | ", "| ", " |%n"));
    return rows.stream().map(row -> format.formatted(row.toArray())).collect(Collectors.joining());
  }
}
