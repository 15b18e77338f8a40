package dev.catchup.testbed.common.copyhost;

/**
 * One row that a store holds for the source record {@code key}.
 *
 * @param json the view's fields as a JSON object, without the position; not valid JSON if the
 *     stored bytes are not
 */
public record StoredRow(String key, long position, String json) {}
