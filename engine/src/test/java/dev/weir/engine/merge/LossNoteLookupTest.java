package dev.weir.engine.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.sample.LossNote;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class LossNoteLookupTest {

  private static final LossNote NOTE = new LossNote(1, 0, List.of());

  private final List<CompletableFuture<List<LossNote>>> searches = new ArrayList<>();
  private final List<LossNote> heard = new ArrayList<>();
  private final LossNoteLookup lookup =
      new LossNoteLookup(
          () -> {
            searches.add(new CompletableFuture<>());
            return searches.get(searches.size() - 1);
          });

  @Test
  void aSearchThatBeganBeforeThePartialsWereMissedDoesNotCount() {
    lookup.want();
    lookup.step(heard::add);
    lookup.want();
    searches.get(0).complete(List.of());
    lookup.step(heard::add);
    assertThat(lookup.isPending()).isTrue();

    searches.get(1).complete(List.of(NOTE));
    assertThat(lookup.isPending()).as("until it is handed over").isTrue();
    lookup.step(heard::add);

    assertThat(lookup.isPending()).isFalse();
    assertThat(heard).containsExactly(NOTE);
  }

  @Test
  void aFailedSearchIsReportedAndMadeAgain() {
    lookup.want();
    lookup.step(heard::add);
    searches.get(0).completeExceptionally(new TimeoutException("no leader"));

    assertThatThrownBy(() -> lookup.step(heard::add)).isInstanceOf(TimeoutException.class);
    assertThat(lookup.isPending()).isTrue();
    lookup.step(heard::add);
    assertThat(searches).hasSize(2);
  }
}
