package dev.catchup.spi;

/**
 * One field of a view's rows.
 *
 * @param name the name under which the copy stores the field
 */
public record Field(String name, FieldType type) {}
