package dev.catchup.monitor.raft;

import dev.catchup.protocol.v1.PeerServiceGrpc;
import dev.catchup.protocol.v1.PeerStatus;
import dev.catchup.protocol.v1.PeerStatusRequest;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/**
 * Serves {@code catchup.v1.PeerService} from the gRPC server of Ratis, which has relocated classes.
 */
final class PeerService {
  private final PeerStatusRequest identity;
  private final Supplier<Optional<PeerStatus>> localStatus;

  /**
   * Creates the service.
   *
   * @param identity the only request that is answered, so no other node counts toward a majority
   * @param localStatus empty while the local log is unavailable
   */
  PeerService(PeerStatusRequest identity, Supplier<Optional<PeerStatus>> localStatus) {
    this.identity = identity;
    this.localStatus = localStatus;
  }

  ServerServiceDefinition createDefinition() {
    io.grpc.MethodDescriptor<PeerStatusRequest, PeerStatus> method =
        PeerServiceGrpc.getGetStatusMethod();
    return ServerServiceDefinition.builder(PeerServiceGrpc.SERVICE_NAME)
        .addMethod(
            MethodDescriptor.newBuilder(
                    new RelocatedMarshaller<>(method.getRequestMarshaller()),
                    new RelocatedMarshaller<>(method.getResponseMarshaller()))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName(method.getFullMethodName())
                .build(),
            ServerCalls.asyncUnaryCall(this::sendStatus))
        .build();
  }

  private void sendStatus(PeerStatusRequest request, StreamObserver<PeerStatus> response) {
    if (!request.equals(identity)) {
      String description =
          "this is monitor " + identity.getMonitorName() + " of group " + identity.getGroupId();
      response.onError(Status.FAILED_PRECONDITION.withDescription(description).asException());
      return;
    }
    Optional<PeerStatus> status = localStatus.get();
    if (status.isEmpty()) {
      response.onError(Status.UNAVAILABLE.withDescription("the log is not open").asException());
      return;
    }
    response.onNext(status.get());
    response.onCompleted();
  }

  private record RelocatedMarshaller<T>(io.grpc.MethodDescriptor.Marshaller<T> delegate)
      implements MethodDescriptor.Marshaller<T> {
    @Override
    public InputStream stream(T message) {
      return delegate.stream(message);
    }

    @Override
    public T parse(InputStream input) {
      return delegate.parse(input);
    }
  }
}
