package dev.weir.engine.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.query.JobFile;
import java.util.List;
import org.junit.jupiter.api.Test;

class SettlingScheduleTest {

  @Test
  void shorterPanesBeginOnlyAfterAllThatLongerOnesMayHaveSettled() {
    assertThat(SettlingSchedule.noticeMs(job(30), job(2)))
        .isEqualTo(new SettlingSchedule(List.of(30_000L)).leadMs());
    assertThat(SettlingSchedule.noticeMs(job(2), job(30))).isZero();
  }

  @Test
  void changesShareATimeOnlyIfNoPaneOfAnyVersionStartsBetweenThem() {
    assertThat(List.of(2000L, 2001L, 3000L, 3999L))
        .map(new SettlingSchedule(List.of(2000L, 3000L))::earliestLike)
        .containsExactly(1L, 2001L, 2001L, 3001L);
  }

  private static Job job(int seconds) {
    return JobFile.parse(
        """
        topic: ads
        fields: {c: {type: text}}
        tables: {t: {topic: t, columns: {id: {type: text}}}}
        queries:
          q:
            sql: SELECT COUNT(*) FROM ads JOIN t ON c = id GROUP BY TUMBLE(INTERVAL '%d' SECOND)
        """
            .formatted(seconds));
  }
}
