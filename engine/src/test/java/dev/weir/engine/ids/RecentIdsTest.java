package dev.weir.engine.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentIdsTest {
  private final Random random = new Random(81);
  private final PartitionIds.Workspace space = new PartitionIds.Workspace();

  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(longs = {0, 8 << 20, 1 << 30})
  void itFindsTheCopiesThatAMapOfWholeIdsFindsInAnyShareOfHeapAndDisk(long heapBytes) {
    try (PagePool pool = new PagePool(heapBytes, folder)) {
      RecentIds recent = new RecentIds(pool, 1);
      Map<String, Long> lastMs = new HashMap<>();
      List<String> sent = new ArrayList<>(List.of("first"));
      for (long timeMs = 0; timeMs < 900; timeMs++) {
        List<String> ids = new ArrayList<>();
        List<Long> expected = new ArrayList<>();
        for (long offset = 0; offset < 1000; offset++) {
          String id = random.nextInt(10) == 0 ? likeOneOf(sent) : anyId();
          Long beforeMs = lastMs.put(id, timeMs);
          if (beforeMs != null && beforeMs >= timeMs - 400) {
            expected.add(offset);
          }
          ids.add(id);
          sent.add(id);
        }
        assertThat(copiesAmong(ids, timeMs, 400, recent, pool)).isEqualTo(expected);
      }
      assertThat(pool.diskBytes() > 0).isEqualTo(heapBytes < 1 << 30);
      recent.release();
      assertThat(pool.lentBytes()).isZero();
    }
  }

  private String anyId() {
    String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
    return switch (random.nextInt(8)) {
      case 0 -> uuid.replace("-", "");
      case 1 -> uuid.substring(random.nextInt(uuid.length()));
      case 2 -> uuid.repeat(random.nextInt(2000) == 0 ? 1000 : 4);
      case 3 -> uuid.replaceAll("[a-f]", "7");
      default -> uuid;
    };
  }

  /** An earlier id, or one that differs from it only where packing might lose the difference. */
  private String likeOneOf(List<String> sent) {
    String id = sent.get(random.nextInt(sent.size()));
    return switch (random.nextInt(8)) {
      case 0 -> id.toUpperCase(Locale.ROOT);
      case 1 -> id.replace('a', 'A');
      case 2 -> id.length() > 1 ? id.replace("-", "") : id;
      case 3 -> id.replace('-', '0');
      case 4 -> id.replace('0', 'g');
      default -> id;
    };
  }

  @Test
  void idsWithTheSameHashAreNotTakenForOne() {
    try (PagePool pool = new PagePool(1 << 30, folder)) {
      RecentIds recent = new RecentIds(pool, 1);
      recent.advanceTo(0, 0);
      for (boolean isNew : List.of(true, false)) {
        for (long id = 0; id < 2000; id++) {
          ByteBuffer spelling = ByteBuffer.allocate(16);
          IdSpelling.write(id, spelling);
          assertThat(recent.add(0, spelling.array(), 0, spelling.position())).isEqualTo(isNew);
        }
      }
    }
  }

  @Test
  void aUuidTakesUnderThirtyBytesHoweverLongItRuns() {
    try (PagePool pool = new PagePool(1 << 30, folder)) {
      RecentIds recent = new RecentIds(pool, 1);
      for (long timeMs = 0; timeMs < 300; timeMs++) {
        List<String> ids =
            IntStream.range(0, 10_000)
                .mapToObj(i -> new UUID(random.nextLong(), random.nextLong()).toString())
                .toList();
        assertThat(copiesAmong(ids, timeMs, 199, recent, pool)).isEmpty();
      }
      assertThat(pool.lentBytes()).isLessThan(30 * 2_000_000);
    }
  }

  @Test
  void aFolderThatCannotBeWrittenIsNamed() {
    try (PagePool pool = new PagePool(0, folder.resolve("absent"))) {
      assertThatThrownBy(pool::take)
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContainingAll("absent", "java.io.tmpdir");
    }
  }

  private List<Long> copiesAmong(
      List<String> ids, long timeMs, long withinMs, RecentIds recent, PagePool pool) {
    PartitionIds waiting = new PartitionIds(pool, 0);
    for (int offset = 0; offset < ids.size(); offset++) {
      byte[] id = ids.get(offset).getBytes(UTF_8);
      waiting.add(timeMs, offset, id, 0, id.length, space);
    }
    waiting.endRun(space);
    List<Long> copies = new ArrayList<>();
    while (waiting.nextRun(space)) {
      waiting.moveRunTo(recent, timeMs - withinMs, (offset, isSame) -> copies.add(offset), space);
    }
    waiting.release();
    return copies;
  }
}
