package dev.weir.tools.traffic;

/** Turns each event of some {@link Traffic} into a Kafka record. One thread owns an instance. */
public interface TrafficRecordEncoder {

  /** The record's key, or null. The array may be shared, and must not be changed. */
  default byte[] key(GeneratedAdEvent event) {
    return null;
  }

  /** The record's value in a new array, or null. */
  byte[] value(GeneratedAdEvent event);
}
