package dev.catchup.connector.opensearch.http;

import java.io.IOException;

/** A successful response whose body is not JSON. */
public final class MalformedResponseException extends IOException {
  MalformedResponseException(String request) {
    super(request + ": the response is not JSON");
  }
}
