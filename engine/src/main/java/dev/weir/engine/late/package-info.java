/** Receipts for the results that could be read by their deadline, and marks for the others. */
package dev.weir.engine.late;
