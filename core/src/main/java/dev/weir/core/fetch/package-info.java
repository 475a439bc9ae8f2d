/** What a reader asks of the input log and when, and the proofs on which it closes a window. */
package dev.weir.core.fetch;
