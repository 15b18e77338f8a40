package dev.catchup.spi.source;

import dev.catchup.spi.ShardId;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Like {@link CommitProbe}, for a {@link Source} whose shards each have their own positions. */
public interface ShardCommitProbe {
  /** Omits each shard whose store does not answer. */
  Map<ShardId, Long> readCommitBounds(Set<ShardId> shards) throws IOException;
}
