package dev.weir.core.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.exchange.RunBlock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamedRowsTest {

  private final SplittableRandom random = new SplittableRandom(1);
  private final RunBlock block = new RunBlock(List.of());
  private final int[] found = new int[RunBlock.MOST_CELLS];

  /** How often each name has come, in the order in which they first did. */
  private final Map<String, Long> counts = new LinkedHashMap<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 12, 40, 90})
  void itAgreesWithAMapAsNamesComeGrowLongerAndAreForgotten(int longestPrefix) {
    NamedRows rows = new NamedRows(1);
    for (int window = 0; window < 3; window++) {
      for (int step = 0; step < 120; step++) {
        add(rows, 1 + longestPrefix * step / 120, 5000);
        if (step % 50 == 49) {
          List<String> before = new ArrayList<>(counts.keySet());
          rows.retain(row -> before.get(row).hashCode() % 3 != 0);
          counts.keySet().removeIf(name -> name.hashCode() % 3 == 0);
        }
      }
      assertAgrees(rows);
      rows.clear();
      counts.clear();
    }
  }

  @Test
  void namesWithOneHashHaveTheirOwnRows() {
    NamedRows rows = new NamedRows(1, 0);
    for (int step = 0; step < 10; step++) {
      add(rows, 80, 10);
    }
    assertAgrees(rows);
  }

  private void add(NamedRows rows, int prefixes, int suffixes) {
    List<String> names =
        Stream.generate(
                () -> "\0".repeat(random.nextInt(prefixes)) + random.nextInt(suffixes) + "\u00FF")
            .limit(1 + random.nextInt(RunBlock.MOST_CELLS))
            .toList();
    boolean singly = random.nextInt(4) == 0;
    block.begin(names.size());
    for (int cell = 0; cell < names.size(); cell++) {
      byte[] name = names.get(cell).getBytes(ISO_8859_1);
      block.setName(cell, name, 0, name.length);
      found[cell] = singly ? rows.add(name) : -1;
      counts.merge(names.get(cell), 1L, Long::sum);
    }
    if (!singly) {
      rows.addAll(block, found);
    }
    for (int cell = 0; cell < names.size(); cell++) {
      rows.words()[rows.cellsOf(found[cell])]++;
    }
  }

  private void assertAgrees(NamedRows rows) {
    assertThat(rows.size()).isEqualTo(counts.size());
    int row = 0;
    for (Map.Entry<String, Long> count : counts.entrySet()) {
      byte[] name = count.getKey().getBytes(ISO_8859_1);
      assertThat(rows.name(row)).isEqualTo(name);
      assertThat(rows.find(name)).isEqualTo(row);
      assertThat(rows.words()[rows.cellsOf(row++)]).isEqualTo(count.getValue());
    }
    assertThat(rows.find("y".repeat(60).getBytes(ISO_8859_1))).isEqualTo(NamedRows.ABSENT);
    assertThat(rows.find("y".repeat(99).getBytes(ISO_8859_1))).isEqualTo(NamedRows.ABSENT);
  }
}
