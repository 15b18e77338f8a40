package dev.catchup.core.copy;

/** The watermark that the source derived for a copy that stores none. */
public record InferredWatermark(String historyId, long position) {}
