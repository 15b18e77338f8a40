package dev.catchup.connector.lucene.row;

/** The document numbers of a segment from {@code start} up to, and excluding, {@code end}. */
record DocumentRange(int start, int end) {
  int size() {
    return end - start;
  }
}
