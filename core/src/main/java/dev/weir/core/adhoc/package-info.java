/** Answers one query over a past range from a seeded sample that grows until it is everything. */
package dev.weir.core.adhoc;
