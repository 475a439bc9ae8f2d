package dev.weir.core.job;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Makes a query drop an event if one with the same id came in the same source at most so long
 * before it. That one may have been dropped itself, or be of no use to the query.
 *
 * @param field the name that the id has in each source that the query reads
 */
public record Unique(String field, long withinMs) {

  /** The id as one of a job's sources declares it. */
  public Optional<Field> idIn(Job job, int source) {
    List<Field> declared =
        job.sources().areSeveral() ? job.sources().list().get(source).fields() : job.members();
    return declared.stream().filter(each -> each.name().equals(field)).findFirst();
  }

  /** One source as a job that reads only its ids, which are its one field. */
  public Job jobOfIds(Job job, int source) {
    Field id = idIn(job, source).orElseThrow();
    Query reading =
        new Query(field, List.of(0), Condition.ALWAYS, List.of(), 0.01, 0.95, job.deadlineMs());
    return new Job(
        job.namespace(),
        job.topics().get(source),
        List.of(id.asOptional().readAs(id.reading().asId())),
        List.of(),
        Optional.empty(),
        job.windowLengthMs(),
        List.of(reading),
        1,
        job.labelsPerStratum(),
        job.rowsPerStratum(),
        job.peek(),
        job.recounts(),
        job.bounds(),
        job.encodings().get(source),
        job.tolerance(),
        job.output(),
        job.traits(),
        Sources.ONE,
        Map.of(),
        List.of(),
        List.of());
  }
}
