/**
 * Windows by arrival on Kafka: recording cuts, following them, and reading the input by them. Start
 * with {@link dev.weir.engine.arrival.ArrivalWindowInput}.
 */
package dev.weir.engine.arrival;
