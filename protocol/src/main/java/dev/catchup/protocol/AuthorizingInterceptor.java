package dev.catchup.protocol;

import dev.catchup.protocol.tls.NodeIdentity;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Refuses a call by the identity in its certificate, before the request is read. */
record AuthorizingInterceptor(Transport.Authorizer authorizer) implements ServerInterceptor {
  static final Context.Key<NodeIdentity> CALLER = Context.key("caller");

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    SSLSession session =
        Objects.requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
    NodeIdentity caller;
    try {
      caller = NodeIdentity.parseCertificate((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException | CertificateException e) {
      return refuseCall(call, Status.UNAUTHENTICATED.withDescription(e.getMessage()));
    }
    String serviceName = Objects.requireNonNull(call.getMethodDescriptor().getServiceName());
    if (!authorizer.permitsCall(caller, serviceName)) {
      return refuseCall(
          call,
          Status.PERMISSION_DENIED.withDescription(
              "the configuration does not permit " + caller + " to call " + serviceName));
    }
    return Contexts.interceptCall(Context.current().withValue(CALLER, caller), call, headers, next);
  }

  private static <Q, R> ServerCall.Listener<Q> refuseCall(ServerCall<Q, R> call, Status status) {
    call.close(status, new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
