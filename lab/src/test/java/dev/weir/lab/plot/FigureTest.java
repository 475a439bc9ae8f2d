package dev.weir.lab.plot;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.weir.lab.plot.Series.Point;
import java.io.ByteArrayInputStream;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;

class FigureTest {

  @Test
  void ticksFallOnRoundNumbers() {
    Axis axis = Axis.linear("share", "%", 0.05, 0.62);
    assertThat(axis.ticks().stream().map(axis::tickText))
        .containsExactly("0.1%", "0.2%", "0.3%", "0.4%", "0.5%", "0.6%");
  }

  @Test
  void aLogAxisSpacesRatiosEvenlyAndHoldsOutliersAtItsEdge() {
    Axis axis = Axis.log("delay", " s", 0.1, 10);
    assertThat(axis.position(1)).isCloseTo(0.5, within(1e-9));
    assertThat(axis.position(0)).isZero();
    assertThat(axis.position(99)).isOne();
  }

  @Test
  void anUnknownValueIsLeftOutOfAWellFormedPicture() throws Exception {
    var points = List.of(new Point(0, 0), new Point(0.5, Double.NaN), new Point(1, 1));
    Axis unit = Axis.linear("a < b & c", "", 0, 1);
    Chart chart = new Chart("title", unit, unit, List.of(Series.lineWithDots("s", points)));
    String svg = new Figure("caption", 1, List.of(chart)).svg();

    var parser = DocumentBuilderFactory.newInstance().newDocumentBuilder();
    var document = parser.parse(new ByteArrayInputStream(svg.getBytes(UTF_8)));
    int legendDots = 1;
    assertThat(document.getElementsByTagName("circle").getLength()).isEqualTo(2 + legendDots);
    assertThat(svg).doesNotContain("NaN");
  }
}
