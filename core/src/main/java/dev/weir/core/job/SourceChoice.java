package dev.weir.core.job;

import java.util.List;
import java.util.Map;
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
  public List<Integer> inputsIn(int source) {
    JobSource.Value value = bySource.get(source);
    return value == null || value.isConstant()
        ? List.of(Sources.FIELD)
        : List.of(Sources.FIELD, value.field());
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
}
