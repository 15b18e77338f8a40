package dev.catchup.connector.lucene;

/** One bit of an index file; {@code bitIndex} counts from the lowest bit of its first byte. */
record FlippedBit(String fileName, long bitIndex) {}
