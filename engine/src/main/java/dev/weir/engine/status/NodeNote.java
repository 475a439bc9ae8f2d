package dev.weir.engine.status;

import dev.weir.kafka.JsonRecords;
import java.util.Optional;

/** Something that a node says once on the status topic, between its {@link NodeStatus} reports. */
public record NodeNote(String node, Kind kind, String text) {

  public static final int LONGEST_TEXT = 400;

  /** What happened. */
  public enum Kind {
    /** It logged a warning. */
    WARN,
    /** It logged an error. */
    ERROR,
    /** It was told to stop and has handed its work over, so its silence is no fault. */
    STOPPED
  }

  /** Empty for any other record of the status topic. */
  public static Optional<NodeNote> parse(byte[] json) {
    return JsonRecords.parseVersioned(json, NodeNote.class)
        .filter(note -> note.node != null && note.kind != null && note.text != null)
        .filter(note -> note.node.length() <= LONGEST_TEXT && note.text.length() <= LONGEST_TEXT);
  }
}
