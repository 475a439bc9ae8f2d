package dev.weir.gateway.http;

import dev.weir.core.job.Field;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.totals.GroupTotal;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The order of a request's totals, and which of them are on its page.
 *
 * @param field the position in {@code by} of the field that orders them, or -1
 * @param measure otherwise, the measure whose estimate does
 * @param search in lower case; a total is left out unless one of its values contains this
 */
record TotalsOrder(
    List<Field> by, int field, int measure, boolean descending, String search, PageRequest page) {

  /** By the first measure. */
  static TotalsOrder largest(int top) {
    return new TotalsOrder(List.of(), -1, 0, true, "", PageRequest.first(top));
  }

  /**
   * By a field or a measure; descending if its name follows a minus sign. Pages that begin with an
   * empty {@code after} are by default in the order of their groups, which no recount changes.
   */
  static TotalsOrder of(
      Optional<String> sort, String search, PageRequest page, List<Field> by, List<String> names) {
    boolean isByGroups =
        page.begins()
            || page.after().filter(at -> !at.isNamedByCaller() && at.digest() == 0).isPresent();
    String key = sort.orElse(isByGroups && !by.isEmpty() ? by.get(0).name() : "-" + names.get(0));
    boolean descending = key.startsWith("-");
    String name = key.substring(descending ? 1 : 0);

    int field = by.stream().map(Field::name).toList().indexOf(name);
    if (field < 0 && !names.contains(name)) {
      throw ApiError.badRequest(
          "Choose 'sort' from 'by' or from: " + String.join(", ", names) + ".");
    }
    page.after().ifPresent(after -> requireFit(after, by, field));
    return new TotalsOrder(
        by,
        field,
        Math.max(0, names.indexOf(name)),
        descending,
        search.toLowerCase(Locale.ROOT),
        page);
  }

  private static void requireFit(PageCursor after, List<Field> by, int field) {
    if (field < 0 && after.isNamedByCaller()) {
      throw ApiError.badRequest(
          "A value in 'after' needs sort=%s on every page. Or give it the 'next' of the page before."
              .formatted(by.get(0).name()));
    }
    String value = field < 0 || after.isAbridged() ? null : after.group().value(field);
    if (after.windowEndMs() != 0
        || (after.digest() != 0) != (field < 0)
        || (value != null && isNumber(by.get(field)) && !value.matches("-?[0-9]+(\\.[0-9]+)?"))) {
      throw PageCursor.notThisQuestions();
    }
  }

  private static boolean isNumber(Field field) {
    return !field.isText() && field.type() != Field.Type.BOOLEAN;
  }

  TotalsOrder on(PageRequest other) {
    return new TotalsOrder(by, field, measure, descending, search, other);
  }

  Comparator<GroupTotal> ofTotals() {
    return comparator(GroupTotal::group, total -> total.bounds().get(measure).estimate());
  }

  /** Its estimate, with the sign by which the first is the least. */
  double placeOf(GroupTotal total) {
    return placeOf(total.bounds().get(measure).estimate());
  }

  private double placeOf(double value) {
    return descending ? -value : value;
  }

  /** The last place at which a bound as wide as a total's would overlap it. */
  double lastPlaceOfRival(GroupTotal total) {
    var bound = total.bounds().get(measure);
    return 2 * placeOf(descending ? bound.low() : bound.high()) - placeOf(total);
  }

  /**
   * The keys of a page.
   *
   * @param places those of all the keys that match the search, in no order
   * @param keys in order
   * @param before how many came on the pages before
   * @param digest as in {@link PageCursor}, for the page's last key
   * @param page what was asked for, with its cursor's group in full
   */
  @SuppressWarnings("ArrayRecordComponent") // It may have millions, and is never compared.
  record Leaders(
      double[] places, List<GroupKeyValues> keys, int before, long digest, PageRequest page) {

    int after() {
      return places.length - before - keys.size();
    }

    /** Empty on the last page. */
    Optional<PageCursor> next(long latestEndMs) {
      return after() == 0
          ? Optional.empty()
          : Optional.of(new PageCursor(latestEndMs, 0, digest, keys.get(keys.size() - 1)));
    }
  }

  /** Chooses among keys that are numbered from 0, and keeps an object only for those it takes. */
  Leaders leadersOf(int count, IntFunction<GroupKeyValues> keyOf, IntToDoubleFunction estimateOf) {
    Comparator<Integer> order = comparator(keyOf::apply, estimateOf::applyAsDouble);
    PageRequest asked = page.spelledOut(IntStream.range(0, count).mapToObj(keyOf));
    IntPredicate wasGiven = on(asked).givenBefore(count, keyOf, order);
    PriorityQueue<Integer> lastFirst = new PriorityQueue<>(order.reversed());
    DoubleStream.Builder places = DoubleStream.builder();
    int before = 0;
    long digest = 0;
    for (int key = 0; key < count; key++) {
      if (search.isEmpty() || matches(keyOf.apply(key))) {
        places.add(placeOf(estimateOf.applyAsDouble(key)));
        if (wasGiven.test(key)) {
          before++;
          digest += hashOf(keyOf, key);
        } else if (lastFirst.size() < page.top()) {
          lastFirst.add(key);
        } else if (order.compare(key, lastFirst.element()) < 0) {
          lastFirst.remove();
          lastFirst.add(key);
        }
      }
    }
    if (digest != page.after().map(PageCursor::digest).orElse(0L)) {
      throw PageCursor.orderChanged();
    }
    double[] all = places.build().toArray();
    page.requireRoomFor(all.length, "totals");
    return new Leaders(
        all,
        lastFirst.stream().sorted(order).map(keyOf::apply).toList(),
        before,
        digest + lastFirst.stream().mapToLong(key -> hashOf(keyOf, key)).sum(),
        asked);
  }

  private long hashOf(IntFunction<GroupKeyValues> keyOf, int key) {
    return field < 0 ? PageCursor.hashOf(keyOf.apply(key)) : 0;
  }

  /** Passed by the keys that do not come after the cursor's. */
  private IntPredicate givenBefore(
      int count, IntFunction<GroupKeyValues> keyOf, Comparator<Integer> order) {
    if (page.after().isEmpty()) {
      return key -> false;
    }
    GroupKeyValues last = page.after().get().group();
    if (field >= 0) {
      Comparator<GroupKeyValues> ofGroups = ofGroups();
      return key -> ofGroups.compare(keyOf.apply(key), last) <= 0;
    }
    int number =
        IntStream.range(0, count)
            .filter(key -> keyOf.apply(key).equals(last))
            .findAny()
            .orElseThrow(PageCursor::orderChanged);
    return key -> order.compare(key, number) <= 0;
  }

  /** Only for an order by a field. */
  Comparator<GroupKeyValues> ofGroups() {
    return comparator(key -> key, any -> 0);
  }

  private <T> Comparator<T> comparator(
      Function<T, GroupKeyValues> keyOf, ToDoubleFunction<T> estimateOf) {
    if (field < 0) {
      // An undefined estimate is NaN, which comes last with either sign.
      return Comparator.<T>comparingDouble(each -> placeOf(estimateOf.applyAsDouble(each)))
          .thenComparing(keyOf);
    }
    Comparator<String> ascending =
        isNumber(by.get(field)) ? Comparator.comparing(BigDecimal::new) : Comparator.naturalOrder();
    return Comparator.comparing(
            keyOf.andThen(key -> key.value(field)),
            Comparator.nullsLast(descending ? ascending.reversed() : ascending))
        .thenComparing(keyOf);
  }

  boolean matches(GroupKeyValues key) {
    return search.isEmpty()
        || IntStream.range(0, key.size())
            .mapToObj(key::value)
            .anyMatch(value -> value != null && value.toLowerCase(Locale.ROOT).contains(search));
  }
}
