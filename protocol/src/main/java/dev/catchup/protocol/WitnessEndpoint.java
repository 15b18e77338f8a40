package dev.catchup.protocol;

import dev.catchup.core.recovery.WitnessRecord;
import dev.catchup.protocol.v1.WitnessRecordProto;
import dev.catchup.protocol.v1.WitnessServiceGrpc;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.atomic.AtomicReference;

/** Holds an agent's {@link WitnessRecord} for the monitors. */
public final class WitnessEndpoint extends WitnessServiceGrpc.WitnessServiceImplBase {
  private final AtomicReference<WitnessRecord> record = new AtomicReference<>(WitnessRecord.NONE);

  @Override
  public void mergeRecord(WitnessRecordProto request, StreamObserver<WitnessRecordProto> response) {
    WitnessRecord merged =
        record.accumulateAndGet(RecoveryCodec.decodeWitnessRecord(request), WitnessRecord::merge);
    response.onNext(RecoveryCodec.encodeWitnessRecord(merged));
    response.onCompleted();
  }
}
