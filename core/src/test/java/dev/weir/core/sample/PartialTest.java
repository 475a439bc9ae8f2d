package dev.weir.core.sample;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Toy;
import dev.weir.core.wire.WireReader;
import dev.weir.core.wire.WireWriter;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PartialTest {

  @Test
  void aBuildThatWouldMisreadALargeSumRejectsItsPartialAndNoOther() {
    assertThat(readAsOlderBuild(withSum(0x1p62))).isPresent();
    assertThat(readAsOlderBuild(withSum(0x1p63))).isEmpty();
    assertThat(Partial.parse(withSum(0x1p63))).isPresent();
  }

  private static byte[] withSum(double sum) {
    Partial like = Toy.partial(1, Toy.window(0), new OffsetSpan(0, 0, 1, true, true, false));
    var share = new Partial.Share(InvalidEvents.NONE, 1, new WireWriter().whole(sum));
    return new Partial(like.header(), like.counts(), List.of(), share).toBytes();
  }

  private static Optional<byte[]> readAsOlderBuild(byte[] bytes) {
    return WireReader.parse(
        bytes,
        in -> {
          in.number();
          Partial.Header.read(in);
          EventCounts.read(in);
          in.list(SampledRange::read);
          in.number();
          in.integer();
          return in.last(in.compressed());
        });
  }
}
