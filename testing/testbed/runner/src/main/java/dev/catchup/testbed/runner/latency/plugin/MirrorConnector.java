package dev.catchup.testbed.runner.latency.plugin;

import dev.catchup.spi.Options;
import dev.catchup.spi.RowHasher;
import dev.catchup.spi.ShardId;
import dev.catchup.spi.ShardStorage;
import dev.catchup.spi.ViewDefinition;
import dev.catchup.spi.copy.Copy;
import dev.catchup.spi.copy.CopyConnector;
import dev.catchup.spi.copy.CopyReader;
import dev.catchup.spi.copy.ValueModel;
import dev.catchup.testbed.runner.cluster.LatencyStores;
import java.io.IOException;
import java.util.Set;

/**
 * A plugin for a copy that applies what the source agents have read. Unlike a replica, it stands
 * still while their readers are off, and puts no load of its own on the source.
 */
public final class MirrorConnector implements CopyConnector {
  @Override
  public String getName() {
    return LatencyStores.MIRROR;
  }

  @Override
  public ValueModel getValueModel() {
    return ValueModel.JSON;
  }

  @Override
  public ShardStorage getShardStorage(Options options, ViewDefinition view) {
    return ShardStorage.SEPARATE;
  }

  @Override
  public Copy configure(Options options, ViewDefinition view) {
    return new Mirror();
  }

  private static final class Mirror implements Copy {
    @Override
    public boolean needsLivenessSignal() {
      return false;
    }

    @Override
    public boolean hasSharedWatermark() {
      return false;
    }

    @Override
    public CopyReader openReader(Set<ShardId> shards, RowHasher hasher) throws IOException {
      return new MirrorReader(SwitchDirectory.readProperty().getMirrorFile(), shards, hasher);
    }
  }
}
