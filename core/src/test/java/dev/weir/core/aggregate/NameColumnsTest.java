package dev.weir.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NameColumnsTest {
  private final Random random = new Random(1);

  @Test
  void namesOfAnyLengthComeBackAndEachValueIsWrittenOnce() {
    NameColumns.Writer writer = new NameColumns.Writer(2);
    var reader = new NameColumnReader(2);
    for (int count : new int[] {20_000, 1, 300}) {
      GroupNames names = new GroupNames();
      Set<String> firstValues = new LinkedHashSet<>();
      for (int i = 0; i < count; i++) {
        List<String> values = List.of(value(300), value(3));
        byte[] name = GroupNames.spell(values);
        names.add(name, 0, name.length);
        firstValues.add(values.get(0));
      }
      WireWriter out = new WireWriter();
      writer.write(names, IntStream.range(0, count).toArray(), out);

      assertThat(new WireReader(out.toBytes()).bytes())
          .isEqualTo(GroupNames.spell(List.copyOf(firstValues)));
      reader.read(count, new WireReader(out.toBytes()));
      int[] start = {0};
      int[] length = {0};
      for (int i = 0; i < count; i++) {
        byte[] spelt = reader.spell(new int[] {i}, 0, 1, start, length);
        assertThat(Arrays.copyOfRange(spelt, start[0], start[0] + length[0]))
            .isEqualTo(names.copyOf(i));
      }
    }
  }

  @Test
  void aCodeForAValueThatHasNotComeIsRejected() {
    for (byte[] codes : new byte[][] {{0, 2}, {0, 0}, {1, 0}}) {
      WireWriter out = new WireWriter().bytes(new byte[] {'a', GroupNames.END}).bytes(codes);
      assertThatThrownBy(() -> new NameColumnReader(1).read(2, new WireReader(out.toBytes())))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  private String value(int ids) {
    String id = random.nextInt(20) == 0 ? "" : Integer.toString(random.nextInt(ids));
    return id + (random.nextBoolean() ? "\0" : "é").repeat(random.nextInt(20));
  }
}
