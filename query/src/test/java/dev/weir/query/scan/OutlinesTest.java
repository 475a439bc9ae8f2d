package dev.weir.query.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.digest.Digest;
import dev.weir.core.digest.Draft;
import dev.weir.core.digest.Terms;
import dev.weir.core.job.Layout;
import dev.weir.core.sample.Scanner;
import dev.weir.core.sample.Span;
import dev.weir.query.JobFile;
import dev.weir.query.JsonDecoder;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutlinesTest {

  private static final int EVENTS = 12_000;
  private static final int EVENTS_FOR_EACH_NEW_KEY = 40;
  private static final long SEED = 1;

  /** So small that no event is drawn, since these digests hold none whole. */
  private static final float CAPACITY = 1e-9f;

  private final Layout layout = new Layout(JobFile.parse(JobFile.defaultText()));

  @Test
  void outlinesStayWithTheirKeysWhileNewKeysMakeTheTableGrow() {
    Digest.Run run = digestOfEverMoreKeys().runs().get(0);

    assertThat(partial(run, EVENTS)).isEqualTo(partial(run, 1));
  }

  private Digest digestOfEverMoreKeys() {
    Terms terms = Terms.of(layout.job(), SEED);
    Draft draft = new Draft(terms, 0, 0);
    draft.moveTo(0, 0);
    Random random = new Random(SEED);
    int keys = 0;
    for (int offset = 0; offset < EVENTS; offset++) {
      if (offset % EVENTS_FOR_EACH_NEW_KEY == 0) {
        draft.key(("c" + keys++ + "|eu|impression").getBytes(UTF_8));
      }
      draft.add(random.nextInt(keys), new double[] {1, random.nextInt(1000)});
    }
    return Digest.parse(draft.seal(), terms).orElseThrow();
  }

  private byte[] partial(Digest.Run run, int eventsAtOnce) {
    var setup =
        new Scanner.Setup(layout, new JsonDecoder(layout.job()), SEED, 1, (part, at, why) -> {});
    Scanner scanner = new Scanner(setup, 0);
    scanner.begin(
        0,
        0,
        EVENTS,
        (reservoir, stratum, shard, channel, keyed) ->
            reservoir.resize(CAPACITY, Float.POSITIVE_INFINITY, 1));
    for (int from = 0; from < EVENTS; from += eventsAtOnce) {
      assertThat(scanner.offer(run.events(from, from + eventsAtOnce), from, 1))
          .isEqualTo(eventsAtOnce);
    }
    return scanner
        .finish(new Span(1, 0, 0, 0, EVENTS, true, true, false))
        .partials()
        .get(0)
        .toBytes();
  }
}
