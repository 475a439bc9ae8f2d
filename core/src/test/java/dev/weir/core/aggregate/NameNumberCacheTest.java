package dev.weir.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameNumberCacheTest {
  private static final int COUNT = 500;
  private static final int[] ALL = IntStream.range(0, COUNT).toArray();

  private final SplittableRandom random = new SplittableRandom(1);

  /** Values of 0 to about 60 bytes. */
  private GroupNames send(int fields, int values, NameColumnReader to) {
    GroupNames names = new GroupNames();
    while (names.size() < COUNT) {
      byte[] name =
          GroupNames.spell(
              random.ints(fields, 0, values).mapToObj(v -> (v + "é").repeat(v % 13)).toList());
      names.add(name, 0, name.length);
    }
    WireWriter out = new WireWriter();
    new NameColumns.Writer(fields).write(names, ALL, out);
    to.read(COUNT, new WireReader(out.toBytes()));
    return names;
  }

  /** Gives how many names of the last message the cache did not know. */
  private int numberWithACache(int fields, int mostValues) {
    var reader = new NameColumnReader(fields);
    var cache = new NameNumberCache(fields);
    var dictionary = new GroupDictionary();
    int[] numbers = new int[COUNT];
    int[] unknown = new int[COUNT];
    int listed = 0;
    for (int message = 0; message < 200; message++) {
      if (message == 100) {
        cache.clear();
        dictionary.clear();
      }
      GroupNames sent = send(fields, Math.min(mostValues, 1 + message % 100), reader);
      listed = cache.find(reader, COUNT, numbers, unknown);
      for (int i = 0; i < listed; i++) {
        numbers[unknown[i]] = dictionary.add(sent, unknown[i]);
      }
      cache.learn(unknown, listed, numbers);
      assertThat(numbers)
          .isEqualTo(Arrays.stream(ALL).map(i -> dictionary.find(sent, i)).toArray());
    }
    return listed;
  }

  @Test
  void aCacheGivesADictionarysNumbersWhileValuesKeepComing() {
    assertThat(numberWithACache(2, 40)).isZero();
  }

  @Test
  void aCacheDeclinesNamesWhoseValuesDoNotFitInAKey() {
    assertThat(numberWithACache(12, 100)).isEqualTo(COUNT);
  }
}
