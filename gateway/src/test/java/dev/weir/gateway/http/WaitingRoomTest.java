package dev.weir.gateway.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class WaitingRoomTest {
  private final WaitingRoom room = new WaitingRoom(100);

  @Test
  void oneCallersManyQuestionsLeaveRoomForOthers() {
    for (int nth = 0; nth < 5; nth++) {
      room.take("greedy", 0, 10);
    }

    assertThatThrownBy(() -> room.take("greedy", 0, 10)).hasMessageContaining("Too many");
    assertThatCode(() -> room.take("other", 0, 50)).doesNotThrowAnyException();
  }

  @Test
  void aCallersOnlyQuestionMayTakeAllAndNoMore() {
    room.take("one", 0, 60);
    room.take("one", 60, 40);
    assertThatThrownBy(() -> room.take("other", 0, 1)).hasMessageContaining("Too many");

    room.giveBack("one", 100);

    assertThatCode(() -> room.take("one", 0, 100)).doesNotThrowAnyException();
  }
}
