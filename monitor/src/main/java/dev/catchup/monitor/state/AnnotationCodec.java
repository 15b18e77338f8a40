package dev.catchup.monitor.state;

import dev.catchup.core.finding.Annotation;
import dev.catchup.protocol.v1.AnnotationProto;
import dev.catchup.protocol.v1.NoteProto;
import java.util.ArrayList;
import java.util.List;

/** Converts the annotations of a snapshot to and from their stored form. */
final class AnnotationCodec {
  private AnnotationCodec() {}

  static AnnotationProto encodeAnnotation(Annotation annotation) {
    AnnotationProto.Builder proto =
        AnnotationProto.newBuilder().setGrewAtMillis(annotation.grewAtMillis());
    for (Annotation.Note note : annotation.notes()) {
      proto.addNotes(
          NoteProto.newBuilder()
              .setTimeMillis(note.timeMillis())
              .setAuthor(note.author())
              .setText(note.text()));
    }
    return proto.build();
  }

  static Annotation decodeAnnotation(AnnotationProto proto) {
    List<Annotation.Note> notes = new ArrayList<>();
    if (proto.getAcknowledgedAtMillis() > 0) {
      notes.add(new Annotation.Note(proto.getAcknowledgedAtMillis(), "", proto.getNote()));
    }
    for (NoteProto note : proto.getNotesList()) {
      notes.add(new Annotation.Note(note.getTimeMillis(), note.getAuthor(), note.getText()));
    }
    return new Annotation(proto.getGrewAtMillis(), notes);
  }
}
