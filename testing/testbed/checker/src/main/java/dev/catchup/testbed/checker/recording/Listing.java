package dev.catchup.testbed.checker.recording;

import java.util.List;

/** The open findings of one view-shard, according to one reply. */
public record Listing(Exchange exchange, List<Finding> findings) {}
