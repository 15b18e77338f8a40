package dev.catchup.connector.kafka.source;

import dev.catchup.connector.contract.ServerProbe;
import dev.catchup.connector.contract.StoreProxy;
import java.util.Optional;
import java.util.OptionalLong;

/** A broker holds nothing for a reader but its connections, and sheds load by closing them. */
record BrokerProbe(StoreProxy proxy) implements ServerProbe {
  @Override
  public int countHeldResources() {
    return proxy.countOpenConnections();
  }

  @Override
  public Optional<Fault> stallRequests() {
    return Optional.of(proxy.stallRequests());
  }

  @Override
  public Optional<Fault> rejectRequests() {
    return Optional.of(proxy.rejectRequests(new byte[0]));
  }

  @Override
  public OptionalLong findMaxResponseByteCount() {
    return OptionalLong.of(proxy.getMaxResponseByteCount());
  }
}
