/**
 * Avro and Protobuf, with a schema from the job or from a registry. See docs/reference/formats.md.
 */
package dev.weir.query.binary;
