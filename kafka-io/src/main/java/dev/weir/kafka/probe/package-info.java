/**
 * Small questions to a broker of the caller's choosing. Kafka's own clients ask any broker, which
 * may be frozen or out of date.
 */
package dev.weir.kafka.probe;
