package dev.catchup.core.finding;

import java.util.List;
import java.util.stream.Stream;

/**
 * What is recorded about a finding besides its evidence. It has no effect on any verdict. Times are
 * of the leader's wall clock.
 *
 * @param grewAtMillis when the finding's record count last rose, or -1
 * @param notes one for each acknowledgement, from the oldest to the newest
 */
public record Annotation(long grewAtMillis, List<Note> notes) {
  public static final Annotation EMPTY = new Annotation(-1, List.of());

  /** The text of one acknowledgement. {@code author} is empty if it is unknown. */
  public record Note(long timeMillis, String author, String text) {
    public boolean hasSameContent(Note other) {
      return author.equals(other.author) && text.equals(other.text);
    }
  }

  public Annotation {
    notes = List.copyOf(notes);
  }

  /** Ignores a repetition of the newest note, so that a client may retry its request. */
  public Annotation appendNote(Note note) {
    boolean isRepeated = !notes.isEmpty() && notes.getLast().hasSameContent(note);
    return isRepeated
        ? this
        : new Annotation(grewAtMillis, Stream.concat(notes.stream(), Stream.of(note)).toList());
  }
}
