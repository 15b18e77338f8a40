package dev.catchup.connector.lucene.file;

/** One bit of an index file; {@code bitIndex} counts from the lowest bit of its first byte. */
public record FlippedBit(String fileName, long bitIndex) {}
