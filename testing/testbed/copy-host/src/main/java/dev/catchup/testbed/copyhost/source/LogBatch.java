package dev.catchup.testbed.copyhost.source;

import java.util.List;

/** All entries that remain in a shard's log from {@code startOffset} until {@code endOffset}. */
public record LogBatch(int shard, long startOffset, long endOffset, List<LogEntry> entries) {}
