package dev.catchup.connector.postgresql.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.postgresql.Driver;

class UrlPolicyTest {
  @Test
  void convertsConnectionUri() {
    String uri =
        "postgres://ann:a+b&c%2F@d@one:5433,two/shop?sslmode=require&channel_binding=require";

    assertThat(Driver.parseURL(UrlPolicy.convertToJdbcUrl(uri), null))
        .containsEntry("user", "ann")
        .containsEntry("password", "a+b&c/@d")
        .containsEntry("PGHOST", "one,two")
        .containsEntry("PGPORT", "5433,5432")
        .containsEntry("PGDBNAME", "shop")
        .containsEntry("sslmode", "require")
        .containsEntry("channelBinding", "require");
    assertThat(UrlPolicy.convertToJdbcUrl("postgresql://one")).isEqualTo("jdbc:postgresql://one/");
  }
}
