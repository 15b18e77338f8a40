package dev.catchup.spi;

/** The seeded 128-bit hash that stands for a record's key, or a row's storage key. */
public record KeyId(long high, long low) {}
