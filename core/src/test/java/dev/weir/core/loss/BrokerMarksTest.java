package dev.weir.core.loss;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.loss.BrokerMarks.Mark;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Brokers 1 to 3 were marked, each with the session of its own number. */
class BrokerMarksTest {

  private static final long MADE_MS = 1000;
  private static final Map<Integer, Mark> MARKS =
      Map.of(1, new Mark(1, MADE_MS), 2, new Mark(2, MADE_MS), 3, new Mark(3, MADE_MS));

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # what happened,                    were in sync, are, found, stayed up
          an election,                                   3, 123, 123, true
          two of three restart,                          3, 123, 3,   true
          one is still down,                             3, 23,  23,  true
          all restart,                                   3, 123, '',  false
          the one that stayed up may have been behind,   2, 123, 3,   false
          the one that stayed up has fallen behind,      3, 12,  3,   false
          a lone replica moves,                          1, 2,   123, true
          it moves after a restart,                      1, 23,  23,  false
          it moves to a broker that has no mark,         1, 4,   123, false
          """)
  void aReplicaStayedUpIfFewerCanHaveRestartedThanWereInSync(
      String what, int fewestInSync, String inSync, String found, boolean stayedUp) {
    assertThat(
            new BrokerMarks(MARKS, fewestInSync)
                .showThatAReplicaStayedUp(
                    MADE_MS, digits(inSync), mark -> digits(found).contains(mark.session())))
        .as(what)
        .isEqualTo(stayedUp);
  }

  @Test
  void aMarkSaysNothingOfTheTimeBeforeIt() {
    var marks = new BrokerMarks(MARKS, 3);

    assertThat(marks.showThatAReplicaStayedUp(MADE_MS - 1, digits("123"), mark -> true)).isFalse();
  }

  @Test
  void itsRecordIsReadBackAndIsTakenForNoGap() {
    var marks = new BrokerMarks(Map.of(7, new Mark(-5, MADE_MS)), 1);
    var gaps = new RecordedGaps();
    gaps.take(marks.toBytes());

    assertThat(BrokerMarks.parse(marks.toBytes())).contains(marks);
    assertThat(gaps.gaps()).isEqualTo(InputGaps.NONE);
  }

  private static List<Integer> digits(String text) {
    return text.chars().mapToObj(digit -> digit - '0').toList();
  }
}
