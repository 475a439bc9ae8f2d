package dev.weir.gateway.http;

import dev.weir.core.job.Field;
import dev.weir.gateway.row.GroupKeyValues;
import dev.weir.gateway.totals.GroupTotal;
import dev.weir.gateway.totals.KeyEstimates;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Which of a request's totals come first.
 *
 * @param field the position in {@code by} of the field that orders them, or -1
 * @param measure otherwise, the measure whose estimate does
 * @param search in lower case; a total is left out unless one of its values contains this
 */
record TotalsOrder(
    List<Field> by, int field, int measure, boolean descending, String search, int top) {

  /** By the first measure. */
  static TotalsOrder largest(int top) {
    return new TotalsOrder(List.of(), -1, 0, true, "", top);
  }

  /** By a field or a measure; descending if its name follows a minus sign. */
  static TotalsOrder of(
      Optional<String> sort, String search, int top, List<Field> by, List<String> names) {
    String key = sort.orElse("-" + names.get(0));
    boolean descending = key.startsWith("-");
    String name = key.substring(descending ? 1 : 0);

    int field = by.stream().map(Field::name).toList().indexOf(name);
    if (field < 0 && !names.contains(name)) {
      throw ApiError.badRequest(
          "Choose 'sort' from 'by' or from: " + String.join(", ", names) + ".");
    }
    return new TotalsOrder(
        by,
        field,
        Math.max(0, names.indexOf(name)),
        descending,
        search.toLowerCase(Locale.ROOT),
        top);
  }

  /** Those that match the search, in order. */
  List<GroupTotal> arrange(List<GroupTotal> totals) {
    return totals.stream().filter(total -> matches(total.group())).sorted(ofTotals()).toList();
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

  /** The places of the keys that match the search, and the first of those keys, in no order. */
  @SuppressWarnings("ArrayRecordComponent") // It may have millions, and is never compared.
  record Leaders(double[] places, Set<GroupKeyValues> keys) {}

  Leaders leadersOf(KeyEstimates all) {
    Comparator<Integer> order = comparator(all::key, all::estimate);
    PriorityQueue<Integer> lastFirst = new PriorityQueue<>(order.reversed());
    DoubleStream.Builder places = DoubleStream.builder();
    for (int key = 0; key < all.size(); key++) {
      if (search.isEmpty() || matches(all.key(key))) {
        places.add(placeOf(all.estimate(key)));
        if (lastFirst.size() < top) {
          lastFirst.add(key);
        } else if (order.compare(key, lastFirst.element()) < 0) {
          lastFirst.remove();
          lastFirst.add(key);
        }
      }
    }
    return new Leaders(
        places.build().toArray(), lastFirst.stream().map(all::key).collect(Collectors.toSet()));
  }

  private <T> Comparator<T> comparator(
      Function<T, GroupKeyValues> keyOf, ToDoubleFunction<T> estimateOf) {
    if (field < 0) {
      // An undefined estimate is NaN, which comes last with either sign.
      return Comparator.<T>comparingDouble(each -> placeOf(estimateOf.applyAsDouble(each)))
          .thenComparing(keyOf);
    }
    Comparator<String> ascending =
        by.get(field).isText() || by.get(field).type() == Field.Type.BOOLEAN
            ? Comparator.naturalOrder()
            : Comparator.comparing(BigDecimal::new);
    return Comparator.comparing(
            keyOf.andThen(key -> key.value(field)),
            Comparator.nullsLast(descending ? ascending.reversed() : ascending))
        .thenComparing(keyOf);
  }

  private boolean matches(GroupKeyValues key) {
    return search.isEmpty()
        || IntStream.range(0, key.size())
            .mapToObj(key::value)
            .anyMatch(value -> value != null && value.toLowerCase(Locale.ROOT).contains(search));
  }
}
