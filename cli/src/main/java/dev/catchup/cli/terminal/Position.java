package dev.catchup.cli.terminal;

/** The value of {@code --position}, which has a converter of its own. */
public record Position(long value) {}
