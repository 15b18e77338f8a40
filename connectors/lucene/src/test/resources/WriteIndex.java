import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.document.Field.Store;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.NIOFSDirectory;

/** Writes three documents and deletes one, with whichever Lucene is on the class path. */
public class WriteIndex {
  public static void main(String[] arguments) throws Exception {
    String word = Files.readString(Path.of(arguments[1]));
    IndexWriterConfig config = new IndexWriterConfig().setMergePolicy(NoMergePolicy.INSTANCE);
    try (IndexWriter writer = new IndexWriter(new NIOFSDirectory(Path.of(arguments[0])), config)) {
      for (int i = 0; i < 3; i++) {
        writer.addDocument(
            List.of(
                new StringField("id", "key-" + i, Store.YES),
                new NumericDocValuesField("shard", i),
                new NumericDocValuesField("position", i),
                new TextField("body", word + " " + i, Store.YES)));
      }
      writer.deleteDocuments(new Term("id", "key-1"));
    }
  }
}
