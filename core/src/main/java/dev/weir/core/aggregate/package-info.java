/**
 * Groups as numbers, and their aggregates as flat columns. A {@link
 * dev.weir.core.aggregate.GroupDictionary} gives each name a dense number, and an {@link
 * dev.weir.core.aggregate.AggregateFunction} makes the columns that those numbers index. Nothing
 * here keeps an object for a group, and nothing is thread safe.
 */
package dev.weir.core.aggregate;
