/**
 * Apache Arrow's IPC stream format, for the few types that results have. Arrow's own classes write
 * and read the metadata. Its Java vectors are not used, since they live outside the heap and need
 * the JDK's internals opened.
 */
package dev.weir.engine.arrow;
