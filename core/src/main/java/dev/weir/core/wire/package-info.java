/**
 * The binary encoding of the records on Weir's own topics: variable-length integers, followed by a
 * checksum. Each kind of record carries its own version.
 */
package dev.weir.core.wire;
