/** Reading Weir's own topics: a range once, or each record as it comes. */
package dev.weir.kafka.follow;
