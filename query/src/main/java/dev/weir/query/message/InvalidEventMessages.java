package dev.weir.query.message;

import dev.weir.core.job.Each;
import dev.weir.core.job.Field;
import dev.weir.query.format.FieldPaths;
import java.util.List;
import java.util.Locale;

/** Words for dead letters: which field is wrong, the rule that it breaks, and what was found. */
public final class InvalidEventMessages {

  /** How much of a value is shown. */
  public static final int LONGEST_VALUE = 80;

  private static final int LONGEST_RULE = 200;

  private InvalidEventMessages() {}

  public static String missing(Field field) {
    return field.name() + " is missing";
  }

  public static String lacksIndex(Field field) {
    return "the path of "
        + field.name()
        + " meets an array. Say which item, as in bids[0].price, or see `each`";
  }

  /** For a record in which a mark, or a text that may have members, hides the items. */
  public static String hiddenItems() {
    return "what `each` leads through was not sent, or is within text or bytes";
  }

  public static String tooManyItems(Each each) {
    return "more items than max_items, which is " + each.maxItems();
  }

  /** Of a member on the way to a record's items, or of the record itself. */
  public static String notOfKind(List<String> path, boolean mustBeList) {
    String what = path.isEmpty() ? "the record" : FieldPaths.spell(path);
    return what + " is not " + (mustBeList ? "a list" : "an object") + ", as `each` needs";
  }

  public static String meetsText(Field field) {
    return "the path of "
        + field.name()
        + " meets text, into which no path can lead. Parse that JSON upstream";
  }

  /** What every value of a field must be. */
  public static String rule(Field field) {
    String kind =
        switch (field.type()) {
          case TEXT ->
              field.values().isEmpty()
                  ? "text"
                      + (field.optional() && !field.reading().strict() ? "" : " that is not empty")
                  : "one of " + String.join(", ", field.values());
          case INTEGER -> "an integer" + limits(field);
          case DECIMAL -> "a decimal of scale " + field.scale() + limits(field);
          case BOOLEAN -> "true or false";
          case TIMESTAMP ->
              "a time, in epoch "
                  + field.reading().unit().name().toLowerCase(Locale.ROOT)
                  + (field.reading().strict() ? "" : " (see `unit`)")
                  + " or as in 2027-01-08T05:00:00Z";
        };
    return clipped(field.name() + " must be " + kind, LONGEST_RULE);
  }

  private static String limits(Field field) {
    String min = field.literal(Long.toString(field.min()));
    String max = field.literal(Long.toString(field.max()));
    if (field.min() == Long.MIN_VALUE) {
      return field.hasMax() ? ", at most " + max : " that fits in 64 bits";
    }
    return field.hasMax() ? " from " + min + " to " + max : ", at least " + min;
  }

  /** Why an event on which a computed field's formula fails is invalid. */
  public static String uncomputable(Field field) {
    return clipped(field.name(), LONGEST_RULE) + " cannot be computed";
  }

  /** As much of a value as a dead letter quotes. */
  public static String value(String found) {
    return clipped(found, LONGEST_VALUE);
  }

  /** As much of a value as a message would show, so that a huge text need not be kept for one. */
  public static Object clippedIfText(Object value) {
    return value instanceof String text ? value(text) : value;
  }

  private static String clipped(String text, int most) {
    if (text.length() <= most) {
      return text;
    }
    int end = Character.isLowSurrogate(text.charAt(most)) ? most - 1 : most;
    return text.substring(0, end) + "...";
  }
}
