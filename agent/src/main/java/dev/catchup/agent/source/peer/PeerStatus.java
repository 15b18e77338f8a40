package dev.catchup.agent.source.peer;

import dev.catchup.config.NodeAddress;

/** What one peer has answered about one shard. */
public record PeerStatus(NodeAddress peer, ShardStatus status) {}
