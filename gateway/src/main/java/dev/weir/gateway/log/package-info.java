/** Fills a gateway's store from Kafka, and saves snapshots of it there. */
package dev.weir.gateway.log;
