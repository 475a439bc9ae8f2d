package dev.weir.core.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class GroupDictionaryTest {
  private final GroupDictionary dictionary = new GroupDictionary();

  @Property(tries = 100)
  void behavesAsAListOfDistinctNamesWhateverSurroundsThem(@ForAll long seed) {
    Random random = new Random(seed);
    GroupDictionary subject = new GroupDictionary();
    List<ByteBuffer> model = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      byte[] name = nearlyAllZeros(random);
      int start = random.nextInt(9);
      byte[] buffer = new byte[start + name.length + random.nextInt(40)];
      random.nextBytes(buffer);
      System.arraycopy(name, 0, buffer, start, name.length);

      int known = model.indexOf(ByteBuffer.wrap(name));
      assertThat(subject.find(buffer, start, name.length)).isEqualTo(known);
      assertThat(subject.add(buffer, start, name.length))
          .isEqualTo(known < 0 ? model.size() : known);
      if (known < 0) {
        model.add(ByteBuffer.wrap(name));
      }
      if (random.nextInt(300) == 0) {
        int[] kept = subject.retain(number -> random.nextBoolean());
        model = new ArrayList<>(IntStream.of(kept).mapToObj(model::get).toList());
      }
      assertThat(subject.size()).isEqualTo(model.size());
    }
  }

  @Test
  void namesThatWereChosenToShareASlotDoNotShareOneInAnotherDictionary() {
    GroupDictionary other = new GroupDictionary();

    IntStream slots =
        IntStream.range(0, 20_000)
            .mapToObj(n -> "%032d".formatted(n).getBytes(UTF_8))
            .filter(name -> (dictionary.hash(name, 0, 32) & 63) == 0)
            .mapToInt(name -> other.hash(name, 0, 32) & 63);

    assertThat(slots.distinct().count()).isGreaterThan(50);
  }

  @Test
  void longNamesThatDifferOnlyInTheirTailsAreToldApart() {
    IntFunction<byte[]> name = n -> "%050d".formatted(n).getBytes(UTF_8);
    IntStream.range(0, 5000).forEach(n -> dictionary.add(name.apply(n)));

    assertThat(IntStream.range(0, 5000)).allMatch(n -> dictionary.find(name.apply(n)) == n);
  }

  @Test
  void aBlockOfNamesGetsTheNumbersThatTheyWouldGetOneByOne() {
    byte[] buffer = "abcabxab".getBytes(UTF_8);
    int[] starts = {0, 2, 3, 5, 6, 8};
    int[] lengths = {2, 1, 2, 1, 2, 0};
    int[] numbers = new int[starts.length];

    dictionary.addAll(buffer, starts, lengths, 3, numbers);
    assertThat(numbers).startsWith(0, 1, 0);
    dictionary.findAll(buffer, starts, lengths, starts.length, numbers);
    assertThat(numbers).containsExactly(0, 1, 0, GroupDictionary.ABSENT, 0, GroupDictionary.ABSENT);
  }

  @Test
  void namesThatComeAndGoTakeNoMoreMemoryAsTimePasses() {
    long[] bytes = new long[20];
    for (int round = 0; round < bytes.length; round++) {
      int old = dictionary.size();
      for (int n = 0; n < 1000; n++) {
        dictionary.add("%02d-%04d".formatted(round, n).getBytes(UTF_8));
      }
      dictionary.retain(number -> number >= old);
      bytes[round] = dictionary.bytes();
    }

    assertThat(bytes[19]).isEqualTo(bytes[1]);
  }

  @Test
  void aGroupsValuesSurviveSpelling() {
    List<String> values = Arrays.asList("", null, "Zürich", null, "-12");

    assertThat(dictionary.names().values(dictionary.add(GroupNames.spell(values))).toArray())
        .isEqualTo(values.toArray());
  }

  /** Zeros are what masks and empty slots hold, so these names are the easiest to confuse. */
  private static byte[] nearlyAllZeros(Random random) {
    byte[] name = new byte[random.nextInt(50)];
    if (name.length > 0) {
      name[random.nextInt(name.length)] = (byte) -random.nextInt(2);
    }
    return name;
  }
}
