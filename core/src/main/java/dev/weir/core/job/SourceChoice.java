package dev.weir.core.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The formula of a column of a {@code UNION ALL}, whose value each source gives in its own way.
 *
 * @param bySource a field of the job, or a constant, for each source that the union reads
 */
public record SourceChoice(Map<Integer, JobSource.Value> bySource) implements FieldFormula {
  @Override
  public List<Integer> inputs() {
    Stream<Integer> chosen =
        bySource.values().stream().filter(value -> !value.isConstant()).map(JobSource.Value::field);
    return Stream.concat(Stream.of(Sources.FIELD), chosen).distinct().sorted().toList();
  }

  @Override
  public Object evaluate(Object[] fields) {
    JobSource.Value value = bySource.get(((Long) fields[Sources.FIELD]).intValue());
    if (value == null) {
      return null;
    }
    return value.isConstant() ? value.constant() : fields[value.field()];
  }

  @Override
  public boolean mayFail() {
    return false;
  }

  @Override
  public Optional<String> meaning(IntFunction<String> ofField) {
    Map<Integer, String> parts = new TreeMap<>();
    bySource.forEach(
        (source, value) ->
            parts.put(
                source,
                value.isConstant() ? "=" + value.constant() : ofField.apply(value.field())));
    return Optional.of(parts.toString());
  }
}
