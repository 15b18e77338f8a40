package dev.catchup.connector.mysql;

class RandomizedMysqlPeersTest extends RandomizedMysqlSourceTest {
  @Override
  protected boolean hasPeer() {
    return true;
  }
}
