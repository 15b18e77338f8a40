package dev.catchup.connector.postgresql.table;

/** A row that a query returned, and the ID of the transaction or subtransaction that wrote it. */
public record StoredRow(Row row, int xmin) {}
