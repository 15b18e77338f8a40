package dev.catchup.config;

/** Identifies a channel, which accepts only the certificate of {@code name} at {@code address}. */
public record NodeAddress(String name, Address address) {}
