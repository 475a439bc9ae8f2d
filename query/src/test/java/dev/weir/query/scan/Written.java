package dev.weir.query.scan;

/** An event as a producer writes it. An empty key is none. */
interface Written {

  byte[] key();

  byte[] value();

  default boolean isTombstone() {
    return false;
  }
}
