/** The names and settings of a job's topics, and the making of stock Kafka clients. */
package dev.weir.kafka;
