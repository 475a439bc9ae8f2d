/**
 * Windows by arrival on Kafka, with only its public clients: recording cuts, following them, and
 * reading the input with a {@code KafkaConsumer}. Start with {@link
 * dev.weir.engine.arrival.ArrivalWindowInput}.
 */
package dev.weir.engine.arrival;
