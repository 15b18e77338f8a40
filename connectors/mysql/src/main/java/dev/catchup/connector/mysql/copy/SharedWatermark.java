package dev.catchup.connector.mysql.copy;

import dev.catchup.connector.mysql.hash.MysqlRowHashReader;
import dev.catchup.connector.mysql.server.Session;
import java.io.IOException;
import java.util.OptionalLong;

/**
 * The watermark of all tables in one verification. They share one connection to the source, and
 * what its earlier reads have shown of the order of its transactions. Thread-safe.
 */
final class SharedWatermark implements MysqlRowHashReader.PositionQuery {
  private final GtidWatermark watermark;

  SharedWatermark(GtidWatermark.Query query) {
    watermark = new GtidWatermark(query, false);
  }

  @Override
  public synchronized OptionalLong readPosition(Session session) throws IOException {
    return OptionalLong.of(watermark.readWatermark(session).position());
  }

  @Override
  public synchronized void close() {
    watermark.close();
  }
}
