package dev.catchup.config;

import java.nio.file.Path;

/**
 * One monitor node. Other nodes connect to an address; the node binds the matching listen address.
 *
 * @param dataDirectory absolute, and used by this node alone
 */
public record MonitorConfig(
    String name,
    Address httpAddress,
    Address httpListenAddress,
    Address raftAddress,
    Address raftListenAddress,
    Path dataDirectory) {}
