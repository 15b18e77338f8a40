package dev.catchup.spi;

/**
 * What an intact copy holds for a source record if an assumption of the source is wrong for it.
 *
 * @param explanation names the assumption and the remedy, and quotes no content
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record AlternativeDocument(byte[] document, String explanation) {}
