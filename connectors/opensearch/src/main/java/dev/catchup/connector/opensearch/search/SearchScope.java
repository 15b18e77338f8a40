package dev.catchup.connector.opensearch.search;

import dev.catchup.connector.opensearch.document.DocumentFormat;
import dev.catchup.connector.opensearch.metadata.IndexSettings;

/** How the documents of one index are searched and parsed. */
public record SearchScope(IndexSettings settings, DocumentFormat format) {}
