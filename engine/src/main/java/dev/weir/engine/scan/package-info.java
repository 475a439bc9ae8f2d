/**
 * The one way to read a past range of the input with proof that it is whole. A {@link
 * dev.weir.engine.scan.RangeScan} says what to read, and each thread's {@link
 * dev.weir.engine.scan.RangeScanner} gives its share of that to a sink. Reads of offsets that need
 * no such proof share its threads, through {@link dev.weir.engine.scan.RangeQueue}.
 */
package dev.weir.engine.scan;
