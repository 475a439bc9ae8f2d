/** The files in which {@code weir totals save} keeps a job. Nothing here touches Kafka. */
package dev.weir.gateway.backup;
