package dev.catchup.connector.mysql.copy;

import com.google.common.net.HostAndPort;
import dev.catchup.connector.mysql.binlog.GtidSet;
import dev.catchup.connector.mysql.server.Session;
import dev.catchup.spi.ConfigurationMismatchException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses a replica that follows a writer which is neither the source, nor a listed host, nor a
 * replica of the source. That may be the true primary, so the copy's rows are no damage.
 */
final class UpstreamCheck {
  private static final int HOST_INDEX = 1;
  private static final int PORT_INDEX = 3;
  private static final int RECEIVER_STATE_INDEX = 10;

  private final Set<String> listedAddresses;

  /** By upstream, how many of the source's transactions the copy had at the first foreign one. */
  private Map<String, Long> sourceCountsByUuid = Map.of();

  UpstreamCheck(List<HostAndPort> listedHosts) {
    listedAddresses =
        listedHosts.stream()
            .map(host -> host.getHost() + ":" + host.getPort())
            .collect(Collectors.toSet());
  }

  /** {@code extraGtids} are those of {@code applied} that the source lacks. */
  void checkUpstream(Session copy, Session source, GtidSet applied, GtidSet extraGtids)
      throws IOException {
    List<List<String>> channels = copy.queryRows("SHOW REPLICA STATUS");
    long sourceCount = applied.countGtids() - extraGtids.countGtids();
    List<List<String>> foreignChannels =
        channels.stream().filter(channel -> hasDelivered(channel, extraGtids)).toList();
    Map<String, Long> earlierCounts = sourceCountsByUuid;
    sourceCountsByUuid =
        foreignChannels.stream()
            .map(UpstreamCheck::getUuid)
            .distinct()
            .collect(
                Collectors.toMap(
                    uuid -> uuid, uuid -> earlierCounts.getOrDefault(uuid, sourceCount)));
    // An upstream that still passes on the source's transactions is a replica with errant ones.
    if (foreignChannels.isEmpty()
        || sourceCountsByUuid.values().stream().anyMatch(count -> count < sourceCount)
        || channels.stream().map(UpstreamCheck::getAddress).anyMatch(listedAddresses::contains)) {
      return;
    }
    Set<String> connectedUuids =
        Stream.concat(
                source.queryRows("SELECT @@server_uuid").stream(),
                source.queryRows("SHOW REPLICAS").stream())
            .map(List::getLast)
            .collect(Collectors.toSet());
    if (channels.stream().map(UpstreamCheck::getUuid).noneMatch(connectedUuids::contains)) {
      throw new ConfigurationMismatchException(
          ("the copy replicates from %s, which has transactions that the source at %s lacks;"
                  + " if that host is the primary, add it to the source's url and to source_url,"
                  + " and otherwise make the copy replicate from the source")
              .formatted(getAddress(foreignChannels.getFirst()), source.getHost()));
    }
  }

  private static boolean hasDelivered(List<String> channel, GtidSet gtids) {
    GtidSet retrieved = GtidSet.parse(channel.get(RelayProgress.RETRIEVED_GTIDS_INDEX));
    return channel.get(RECEIVER_STATE_INDEX).equals("Yes")
        && !gtids.subtract(retrieved).containsAll(gtids);
  }

  private static String getUuid(List<String> channel) {
    return channel.get(RelayProgress.SOURCE_UUID_INDEX);
  }

  private static String getAddress(List<String> channel) {
    return channel.get(HOST_INDEX) + ":" + channel.get(PORT_INDEX);
  }
}
