package dev.weir.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.job.Job;
import dev.weir.gateway.auth.AccessRights;
import dev.weir.query.JobFile;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuthorizedGroupFilterTest {

  private final Job job =
      JobFile.parse(
          """
          topic: e
          fields: {rate: {type: decimal, scale: 2, min: 0, max: 9}}
          queries:
            q:
              sql: SELECT rate, COUNT(*) FROM e GROUP BY TUMBLE(INTERVAL '5' SECOND), rate
          """);

  @ParameterizedTest
  @ValueSource(strings = {"", "rate=1.5", "rate=1.50"})
  void aGrantedNumberMatchesItsGroupHoweverItIsSpelt(String asked) {
    var access = new AccessRights(true, Map.of("rate", Set.of("1.5")), false, Long.MAX_VALUE);

    var groups =
        AuthorizedGroupFilter.take(job, job.queries().get(0), new QueryParameters(asked), access);

    assertThat(groups.filter().values()).containsExactly("1.50");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "rate="})
  void anEmptyGrantCoversTheSameGroupsWhetherOrNotTheyAreAskedFor(String asked) {
    var access = new AccessRights(true, Map.of("rate", Set.of("")), false, Long.MAX_VALUE);

    var groups =
        AuthorizedGroupFilter.take(job, job.queries().get(0), new QueryParameters(asked), access);

    assertThat(groups.filter().values()).containsExactlyInAnyOrder("", null);
  }
}
