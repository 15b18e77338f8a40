package dev.catchup.agent.migration;

import dev.catchup.agent.checkpoint.StateIdentity;
import dev.catchup.agent.checkpoint.StateIdentity.Scope;
import dev.catchup.agent.checkpoint.StateIdentity.Setting;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lists the bindings with which a checkpoint is read: the present one, and then those of releases.
 */
public final class ReleasedBindings {
  private ReleasedBindings() {}

  /** 73584b5f included the shard count, and so did the transfers of 499bfd9b. */
  public static List<String> listSourceBindings(StateIdentity source, int shard) {
    StateIdentity counted =
        source.withSetting(
            Setting.CONTENT,
            source.getSetting(Setting.CONTENT) + source.getSetting(Setting.SHARD_COUNT));
    return Stream.of(source, counted)
        .map(identity -> identity.selectShard(shard).formatBinding(Scope.SOURCE_SHARD))
        .toList();
  }
}
