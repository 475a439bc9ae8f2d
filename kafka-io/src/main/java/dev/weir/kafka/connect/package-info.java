/** How every Kafka client of the process makes its connections. */
package dev.weir.kafka.connect;
