/** Reads a lookup table from CSV. */
package dev.weir.query.table;
