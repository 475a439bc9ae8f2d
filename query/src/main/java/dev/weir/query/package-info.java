/**
 * Reading a {@link dev.weir.query.JobFile}, and choosing the decoder for its events ({@link
 * dev.weir.query.Decoders}). To add an input format, implement {@link dev.weir.query.Format} and
 * name it there.
 */
package dev.weir.query;
