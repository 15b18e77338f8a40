package dev.catchup.connector.lucene;

import dev.catchup.connector.contract.CopyConnectorContract;
import dev.catchup.connector.contract.CopyFixture;
import java.io.IOException;
import java.nio.file.Path;

class LuceneContractTest extends CopyConnectorContract {
  @Override
  protected CopyFixture createFixture(Path directory) throws IOException {
    return new IndexFixture(directory, _ -> {});
  }
}
