/**
 * A reader's logic, without I/O. A {@link dev.weir.core.read.Reader} has a {@link
 * dev.weir.core.read.PartitionCursor} for each partition, and the {@link
 * dev.weir.core.read.LoadShedder} decides how much of each is read, so that every window is
 * finished on time.
 */
package dev.weir.core.read;
