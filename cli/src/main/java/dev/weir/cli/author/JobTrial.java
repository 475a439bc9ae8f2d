package dev.weir.cli.author;

import dev.weir.core.job.ComposedQuery;
import dev.weir.core.job.Condition;
import dev.weir.core.job.Decoder;
import dev.weir.core.job.Encoding;
import dev.weir.core.job.Event;
import dev.weir.core.job.EventTime;
import dev.weir.core.job.EventTimeSlotFormula;
import dev.weir.core.job.ItemSplitter;
import dev.weir.core.job.Job;
import dev.weir.core.job.LateAge;
import dev.weir.core.job.Query;
import dev.weir.core.job.SourceJobs;
import dev.weir.core.job.Sources;
import dev.weir.core.job.Validity;
import dev.weir.query.binary.RegistryPatience;
import dev.weir.query.binary.SavedSchema;
import dev.weir.query.decode.CutItem;
import dev.weir.query.decode.Decoders;
import dev.weir.query.format.FieldPaths;
import dev.weir.query.message.InvalidEventMessages;
import dev.weir.query.table.FollowedRowProbe;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a sample of events with a job's own decoder, and finds what each query would leave out. An
 * event is taken to have arrived at its record's timestamp.
 */
public final class JobTrial {

  private static final double MOST_LEFT_OUT = 0.01;

  private final Job job;
  private final TopicSample sample;
  private final Validity validity;
  private final int source;

  /** Those that read the sample's source. */
  private final List<Query> queries;

  /** Of one of several sources, it judges the fields under the names that they have there. */
  private final JobTrial ofOwnFields;

  private final List<FieldTrial> fields;

  /** By query, how many of each record's events it does not leave out. */
  private final Map<String, int[]> usedByQuery = new HashMap<>();

  /** By query, how many events each group has had. */
  private final Map<String, Map<List<String>, Integer>> eventsByGroup = new HashMap<>();

  /** A decoder gives only its first reason, so each bad field has one that judges it alone. */
  private final Map<Integer, Decoder> decoderByField = new HashMap<>();

  private final Map<List<String>, UnreadItems> unreadByLists = new LinkedHashMap<>();

  private int events;
  private int illFormed;
  private String whyIllFormed;

  public JobTrial(Job job, TopicSample sample) {
    this.job = job;
    this.sample = sample;
    validity = new Validity(job);
    source = Math.max(0, job.topics().indexOf(sample.topic()));
    queries =
        job.queries().stream().filter(query -> Sources.has(job.sourcesOf(query), source)).toList();
    ofOwnFields =
        job.sources().areSeveral() ? new JobTrial(SourceJobs.of(job, source), sample) : this;
    fields = job.fields().stream().map(FieldTrial::new).toList();
    job.encoding()
        .registry()
        .ifPresent(address -> SavedSchema.setPatience(address, RegistryPatience.OF_COMMAND));
    Query ofAll = reading(IntStream.range(0, job.members().size()).boxed().toList());
    Decoder decoder = decoderFor(Stream.concat(job.queries().stream(), Stream.of(ofAll)).toList());
    Encoding encoding = job.encodings().get(source);
    if (encoding.kind() == Encoding.Kind.JSON || encoding.each().isEmpty()) {
      job.members().stream()
          .flatMap(field -> UnreadItems.listsOf(field).stream())
          .forEach(lists -> unreadByLists.put(lists, new UnreadItems(encoding, lists)));
    }
    queries.forEach(query -> usedByQuery.put(query.name(), new int[sample.entries().size()]));
    for (int at = 0; at < sample.entries().size(); at++) {
      int record = at;
      TopicSample.Entry entry = sample.entries().get(record);
      CutItem.allOf(decoder.splitter(), entry, entry.value(), 0, entry.value().length)
          .forEach(event -> add(record, event, decoder));
    }
  }

  /** A query whose only purpose is that some fields are judged. */
  private Query reading(List<Integer> some) {
    Query like = job.queries().get(0);
    return new Query(
        "", some, Condition.ALWAYS, List.of(), like.target(), like.confidence(), like.deadlineMs());
  }

  private Decoder decoderFor(List<Query> some) {
    Decoder decoder = Decoders.of(job.with(some, job.labelsPerStratum()));
    decoder.beginSource(source);
    return decoder;
  }

  private long arrivalMs(CutItem entry) {
    return entry.timestampMs() < 0 ? sample.takenMs() : entry.timestampMs();
  }

  private String decode(Decoder decoder, CutItem entry, Event into) {
    return entry.decode(decoder, job.windowOf(arrivalMs(entry)), into);
  }

  private void add(int record, CutItem entry, Decoder decoder) {
    int weight = ItemSplitter.eventsOf(entry.itemNote());
    events += weight;
    unreadByLists.values().forEach(lists -> lists.add(entry));
    Event event = new Event(fields.size());
    String problem = decode(decoder, entry, event);
    if (problem != null && !event.hasBadFields()) {
      whyIllFormed = illFormed == 0 ? problem : whyIllFormed;
      illFormed += weight;
    } else {
      IntStream.range(0, fields.size()).forEach(field -> addField(field, event, entry));
    }
    Set<Integer> lateSlots = new HashSet<>();
    for (Query query : queries) {
      boolean isValid = problem == null || validity.passes(validity.ruleOf(query), event);
      Optional<Integer> lateSlot =
          query
              .composition()
              .flatMap(ComposedQuery::eventTime)
              .map(EventTime::slotField)
              .filter(slot -> isValid && query.where().test(event))
              .filter(
                  slot ->
                      LateAge.isLate(event.number(slot)) || event.number(slot) == EventTime.WILD);
      lateSlot.ifPresent(lateSlots::add);
      if (isValid && query.where().test(event)) {
        List<String> group = query.stated().groupBy().stream().map(event::text).toList();
        eventsByGroup
            .computeIfAbsent(query.name(), any -> new HashMap<>())
            .merge(group, 1, Integer::sum);
      }
      usedByQuery.get(query.name())[record] += isValid && lateSlot.isEmpty() ? 1 : 0;
    }
    lateSlots.stream()
        .flatMap(
            slot -> EventTimeSlotFormula.of(job.fields().get(slot)).orElseThrow().inputs().stream())
        .distinct()
        .filter(event::has)
        .forEach(
            time ->
                fields
                    .get(time)
                    .late(
                        "%s came at %s. See `zone`, `lateness` and `earliness`"
                            .formatted(
                                Instant.ofEpochMilli(event.number(time)),
                                Instant.ofEpochMilli(arrivalMs(entry)))));
  }

  private void addField(int index, Event event, CutItem entry) {
    FieldTrial trial = fields.get(index);
    if (!event.isBad(index)) {
      if (event.has(index)) {
        trial.found(InvalidEventMessages.value(event.text(index)));
      } else {
        trial.absent++;
      }
    } else if (trial.field.computation().stream()
        .flatMap(how -> how.formula().inputs().stream())
        .noneMatch(event::isBad)) {
      Decoder alone =
          decoderByField.computeIfAbsent(index, i -> decoderFor(List.of(reading(List.of(i)))));
      String reason = decode(alone, entry, new Event(fields.size()));
      if (InvalidEventMessages.missing(trial.field).equals(reason)) {
        trial.absent++;
      } else {
        trial.invalid(reason, alone.illegalValue());
      }
    }
  }

  /** A table of the fields, and of any expression that failed, and then a line for each query. */
  public String report() {
    List<FieldTrial> shown =
        Stream.concat(
                ofOwnFields.fields.stream().filter(each -> each.field.computation().isEmpty()),
                fields.stream()
                    .filter(
                        each ->
                            each.field.computation().isEmpty()
                                ? job.sources().areSeveral() && each.late > 0
                                : each.invalid + each.late > 0))
            .toList();
    int width = shown.stream().mapToInt(each -> each.field.name().length()).reduce(5, Math::max);
    String row = "  %-" + width + "s  %7s  %7s  %7s  %s";
    List<String> lines = new ArrayList<>();
    lines.add(
        job.hasItems(source)
            ? "Tried on the %d events in the last %d records of %s:"
                .formatted(events, sample.entries().size(), sample.topic())
            : "Tried on the last %d events of %s:".formatted(events, sample.topic()));
    lines.add(row.formatted("field", "invalid", "absent", "late", "example"));
    for (FieldTrial each : shown) {
      lines.add(
          row.formatted(
              each.field.name(),
              share(each.invalid),
              share(each.absent),
              share(each.late),
              each.example()));
    }
    if (illFormed > 0) {
      lines.add("%s cannot be read at all: %s.".formatted(share(illFormed), whyIllFormed));
    }
    fields.stream()
        .filter(JobTrial::isFollowedRow)
        .map(each -> "%s of the events find %s.".formatted(share(each.found), each.field.name()))
        .forEach(lines::add);
    for (Query query : queries) {
      List<String> ofItems = leavesItemsOut(query);
      if (!isTooMany(leftOut(query)) && (leftOut(query) > 0 || ofItems.isEmpty())) {
        lines.add(leavesOut(query));
      }
      lines.addAll(ofItems);
    }
    return String.join(
        "\n",
        lines.stream().map(line -> line.replaceAll("\\p{Cntrl}", "?").stripTrailing()).toList());
  }

  private static boolean isFollowedRow(FieldTrial each) {
    return each.field.computation().stream()
        .anyMatch(how -> how.formula() instanceof FollowedRowProbe);
  }

  /** Empty if the job suits these events. */
  public List<String> faults() {
    return Stream.concat(
            queries.stream().filter(query -> isTooMany(leftOut(query))).map(this::leavesOut),
            ofOwnFields.fields.stream()
                .filter(
                    each -> each.field.computation().isEmpty() && each.found + each.invalid == 0)
                .map(
                    each ->
                        "The field %s is never found. Check its name, `path` or `header`."
                            .formatted(each.field.name())))
        .toList();
  }

  /**
   * The queries that leave out many of the events which they use in another version. It compares
   * record by record, since the versions may find different events in one.
   */
  public List<String> queriesWorseThanIn(JobTrial other) {
    return queries.stream()
        .map(Query::name)
        .filter(other.usedByQuery::containsKey)
        .filter(
            query -> other.isTooMany(lost(other.usedByQuery.get(query), usedByQuery.get(query))))
        .toList();
  }

  private static int lost(int[] before, int[] after) {
    return IntStream.range(0, before.length).map(at -> Math.max(0, before[at] - after[at])).sum();
  }

  /**
   * About the fewest groups that the whole topic has for a query. It is Chao's estimate, which adds
   * those not met by comparing the groups that were met once with those that were met twice.
   */
  long leastGroups(Query query) {
    var counts = eventsByGroup.getOrDefault(query.name(), Map.of()).values();
    long once = Collections.frequency(counts, 1);
    long twice = Collections.frequency(counts, 2);
    return counts.size() + once * (once - 1) / (2 * (twice + 1));
  }

  /**
   * About how many groups a query has among more events than these. It takes groups to go on
   * growing as the same power of events, which errs on the high side.
   */
  long groupsAmong(long allEvents, Query query) {
    var counts = eventsByGroup.getOrDefault(query.name(), Map.of()).values();
    double power = (double) Collections.frequency(counts, 1) / Math.max(1, counts.size());
    return Math.round(counts.size() * Math.pow((double) allEvents / Math.max(1, events), power));
  }

  private int leftOut(Query query) {
    return events - IntStream.of(usedByQuery.get(query.name())).sum();
  }

  private String leavesOut(Query query) {
    return "The query %s would leave out %s of the events."
        .formatted(query.name(), share(leftOut(query)));
  }

  /** An index may be meant, so this is no fault. */
  private List<String> leavesItemsOut(Query query) {
    Query own = ofOwnFields == this ? query : ofOwnFields.queries.get(0);
    List<List<String>> read =
        ofOwnFields
            .validity
            .fieldsReadBy(own)
            .flatMap(field -> UnreadItems.listsOf(field).stream())
            .toList();
    return ofOwnFields.unreadByLists.values().stream()
        .filter(its -> its.unread > 0 && read.contains(its.lists))
        .map(
            its ->
                "The query %s would leave out %s of the items of %s, since an index reads only one. To make each an event, see `each` and `max_items`."
                    .formatted(
                        query.name(), share(its.unread, its.items), FieldPaths.spell(its.lists)))
        .toList();
  }

  private boolean isTooMany(int some) {
    return some > MOST_LEFT_OUT * events;
  }

  private String share(int some) {
    return share(some, events);
  }

  private static String share(int some, int all) {
    double percent = 100.0 * some / Math.max(1, all);
    return some > 0 && percent < 0.1 ? "<0.1%" : String.format(Locale.ROOT, "%.1f%%", percent);
  }
}
