package dev.catchup.monitor.http.support;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A response body in small arrays. One array for a listing of 25 MB would be copied at each growth,
 * start a marking cycle of the garbage collector, and stall the event loop that writes it.
 */
final class ChunkedBody extends ByteArrayOutputStream {
  private static final int CHUNK_BYTE_COUNT = 128 << 10;

  private final List<HttpData> chunks = new ArrayList<>();

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (size() >= CHUNK_BYTE_COUNT) {
      chunks.add(HttpData.wrap(toByteArray()));
      reset();
    }
    super.write(bytes, offset, length);
  }

  HttpResponse createResponse(HttpStatus status, MediaType type) {
    HttpData last = HttpData.wrap(toByteArray());
    if (chunks.isEmpty()) {
      return HttpResponse.of(status, type, last);
    }
    chunks.add(last);
    long length = chunks.stream().mapToLong(HttpData::length).sum();
    ResponseHeaders headers =
        ResponseHeaders.builder(status).contentType(type).contentLength(length).build();
    return HttpResponse.of(
        Stream.concat(Stream.of(headers), chunks.stream()).toArray(HttpObject[]::new));
  }
}
