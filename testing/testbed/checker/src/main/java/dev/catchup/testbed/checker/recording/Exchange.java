package dev.catchup.testbed.checker.recording;

/** One request to the monitor with index {@code monitor}, timed on the monotonic clock. */
public record Exchange(int monitor, long sendTime, long replyTime) {}
