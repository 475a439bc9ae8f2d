package dev.weir.query.binary;

import dev.weir.core.job.Decoder;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the events of an id that has stood for several schemas, as after a registry was restored
 * from a backup. Nothing says which of them wrote an event, so it is read by all, and those that it
 * fits must agree. Nearly any bytes parse as any Protobuf message, so a schema fits only if it also
 * gives the fields that the job requires.
 */
record ReusedIdReader(int id, List<RecordReader> readers, FieldPathNode top)
    implements RecordReader {

  @Override
  public String read(byte[] buffer, int start, int length, Object[] into) {
    Object[] agreed = null;
    String misfit = null;
    for (RecordReader reader : readers) {
      Object[] values = new Object[into.length];
      String problem = reader.read(buffer, start, length, values);
      if (problem != null && problem.contains(Decoder.UNREADABLE_SCHEMA)) {
        return problem;
      } else if (problem != null) {
        misfit = problem;
      } else if (top.lacksRequiredField(values)) {
        misfit = "a required field is missing by a schema with the id " + id;
      } else if (agreed == null || Arrays.equals(agreed, values)) {
        agreed = values;
      } else {
        return "schema "
            + id
            + Decoder.UNREADABLE_SCHEMA
            + "the registry has given its id to two schemas, which read an event differently";
      }
    }
    if (agreed == null) {
      return misfit;
    }
    System.arraycopy(agreed, 0, into, 0, into.length);
    return null;
  }
}
