package dev.catchup.testbed.checker.truth;

import dev.catchup.testbed.checker.RunSpec;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** Sends requests to one broker. Kafka's clients cannot, because they only ask leaders. */
final class BrokerConnection implements Closeable {
  private static final int TIMEOUT_MILLIS = 10_000;

  private final String address;
  private final Socket socket = new Socket();

  BrokerConnection(RunSpec spec, int brokerIndex) {
    address = List.of(spec.bootstrapServers().split(",")).get(brokerIndex);
  }

  AbstractResponse sendRequest(AbstractRequest request) throws IOException {
    if (!socket.isConnected()) {
      socket.connect(
          new InetSocketAddress(Utils.getHost(address), Utils.getPort(address)), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
    }
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "checker", 0);
    ByteBuffer payload = request.serializeWithHeader(header);
    ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + payload.remaining());
    socket.getOutputStream().write(frame.putInt(payload.remaining()).put(payload).array());
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] response = new byte[input.readInt()];
    input.readFully(response);
    return AbstractResponse.parseResponse(ByteBuffer.wrap(response), header);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
