package dev.catchup.testbed.common.copyhost;

import java.util.List;

/** Asks a host to rewrite {@code keys} of one view-shard from the source, damaged or not. */
public record ResyncRequest(View view, int shard, List<String> keys) {}
