package dev.weir.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.aggregate.GroupNames;
import dev.weir.core.job.CompiledJob;
import dev.weir.core.job.ShardChooser;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardChooserTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void aShardIsTheHashOfTheGroupsValuesAsStrings(int shards) {
    CompiledJob compiled = new CompiledJob(JobFile.parse(JobFile.defaultText()));
    ShardChooser chooser = new ShardChooser(compiled, shards);
    List<Integer> strata = compiled.job().strata();
    GroupNames names = new GroupNames();
    int[] expected = new int[2000];
    int[] starts = new int[expected.length];
    for (int i = 0; i < expected.length; i++) {
      List<String> values = Stream.generate(this::value).limit(strata.size()).toList();
      var hash = Hashing.komihash5_0().hashStream();
      for (int field = 0; field < strata.size(); field++) {
        if (compiled.job().queries().get(0).groupBy().contains(strata.get(field))) {
          hash.putString(values.get(field));
        }
      }
      expected[i] = Math.floorMod(hash.getAsLong(), shards);
      byte[] name = GroupNames.spell(values);
      assertThat(chooser.shardOf(name, 0)).isEqualTo(expected[i]);
      starts[i] = names.start(names.add(name, 0, name.length));
    }
    chooser.shardsOf(names.buffer(), starts, 0, starts.length);
    assertThat(starts).isEqualTo(expected);
  }

  private String value() {
    StringBuilder value = new StringBuilder();
    for (int length = random.nextInt(20); length > 0; length--) {
      value.appendCodePoint(random.nextInt(50) == 0 ? 0x1F30A : random.nextInt(130));
    }
    return value.toString();
  }
}
