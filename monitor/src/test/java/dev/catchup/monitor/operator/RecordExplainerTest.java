package dev.catchup.monitor.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.catchup.protocol.v1.KeyForm;
import dev.catchup.protocol.v1.NormalizeKeyResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordExplainerTest {
  @Test
  void appliesKeyOfReleasedAgentToAllShards() throws InvalidProtocolBufferException {
    // Field 1 with the bytes "ab", as an agent of 73584b5f sends it.
    NormalizeKeyResponse response = NormalizeKeyResponse.parseFrom(new byte[] {10, 2, 'a', 'b'});

    assertThat(RecordExplainer.listKeyForms(response, List.of(0, 3)))
        .containsExactly(
            KeyForm.newBuilder()
                .setKey(ByteString.copyFromUtf8("ab"))
                .addAllShards(List.of(0, 3))
                .build());
  }
}
