package dev.weir.gateway.health;

import dev.weir.kafka.JsonRecords;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A record of the dead-letter topic: where an invalid event is, and what is wrong with it.
 *
 * @param topic null in those of releases that had only one source
 */
public record DeadLetter(String topic, int partition, long offset, String reason, String value) {

  private static final Pattern TOPIC = Pattern.compile("[\\w.-]{1,249}");
  private static final int LONGEST_REASON = 300;
  private static final int LONGEST_VALUE = 1000;

  public DeadLetter(int partition, long offset, String reason) {
    this(null, partition, offset, reason, null);
  }

  /** Empty for junk. */
  public static Optional<DeadLetter> parse(byte[] json) {
    return JsonRecords.parseVersioned(json, DeadLetter.class)
        .filter(letter -> letter.reason != null && letter.reason.length() <= LONGEST_REASON)
        .filter(letter -> letter.topic == null || TOPIC.matcher(letter.topic).matches())
        .filter(letter -> letter.value == null || letter.value.length() <= LONGEST_VALUE);
  }
}
