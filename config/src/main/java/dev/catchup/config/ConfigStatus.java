package dev.catchup.config;

import org.jspecify.annotations.Nullable;

/**
 * Which version of the configuration file a node uses.
 *
 * @param digest the first hexadecimal digits of that version's SHA-256
 * @param rejection why the file's present content is not in use; null if it is
 */
public record ConfigStatus(String digest, long loadedAtMillis, @Nullable String rejection) {}
