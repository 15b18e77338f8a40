package dev.catchup.projection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.spi.FieldType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProjectionTest {
  @Test
  void listsTopLevelSourceMembers() {
    List<FieldDeclaration> fields =
        List.of(
            new FieldDeclaration("principal", FieldType.STRING, "row.principal", null, null, null),
            new FieldDeclaration("city", FieldType.STRING, "address.city", null, null, null));

    assertThat(new Projection(null, "access.acl", fields).listSourceMembers())
        .containsExactly("access", "address");
    assertThat(new Projection(null, null, fields).listSourceMembers())
        .containsExactly("row", "address");
  }
}
