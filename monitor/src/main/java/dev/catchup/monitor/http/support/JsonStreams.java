package dev.catchup.monitor.http.support;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpResponseWriter;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.ResponseHeaders;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/**
 * Writes responses with one long array as their clients read them. A listing of any length then
 * needs a few small chunks of memory, which the garbage collector never has to copy. Thread-safe.
 */
public final class JsonStreams {
  /**
   * An object with the array {@code name}, which has one object for each of {@code elements}.
   *
   * @param writeHead writes the properties before the array
   * @param writeTail writes those after it, once {@code elements} is exhausted
   */
  public record Listing<T>(
      Consumer<JsonGenerator> writeHead,
      String name,
      Iterator<T> elements,
      BiConsumer<JsonGenerator, T> writeElement,
      Consumer<JsonGenerator> writeTail) {}

  /** The buffer grows to twice this. From 512 KiB on, each would start a marking cycle of G1. */
  private static final int CHUNK_BYTE_COUNT = 128 << 10;

  private static final int MAX_STREAM_COUNT = 256;

  /**
   * A response writes this many more chunks before it waits for its client. Each wait takes two
   * thread switches, which on a busy machine take far longer than writing a chunk.
   */
  private static final int MAX_EXTRA_CHUNK_COUNT = 15;

  /** For all responses. Once clients that do not read hold them all, the others wait more often. */
  private static final int SHARED_EXTRA_CHUNK_COUNT = 128;

  private final Executor executor;
  private final Semaphore extraChunkPermits = new Semaphore(SHARED_EXTRA_CHUNK_COUNT);
  private final Semaphore permits = new Semaphore(MAX_STREAM_COUNT);

  /** {@code executor} writes all chunks but the first. */
  public JsonStreams(Executor executor) {
    this.executor = executor;
  }

  public <T> HttpResponse createResponse(Listing<T> listing) {
    ChunkWriter<T> chunks = new ChunkWriter<>(listing);
    HttpData first = chunks.writeChunk();
    if (chunks.json.isClosed()) {
      return HttpResponse.of(HttpStatus.OK, MediaType.JSON_UTF_8, first);
    }
    if (!permits.tryAcquire()) {
      throw new ApiException(
          HttpStatus.SERVICE_UNAVAILABLE,
          "clients have yet to read " + MAX_STREAM_COUNT + " earlier lists; retry later");
    }
    HttpResponseWriter response = HttpResponse.streaming();
    var _ = response.whenComplete().whenComplete((_, _) -> permits.release());
    response.write(
        ResponseHeaders.builder(HttpStatus.OK).contentType(MediaType.JSON_UTF_8).build());
    sendChunks(response, first, chunks);
    return response;
  }

  private void sendChunks(HttpResponseWriter response, HttpData first, ChunkWriter<?> chunks) {
    int extraCount = 0;
    try {
      boolean isOpen = response.tryWrite(first);
      while (isOpen
          && !chunks.json.isClosed()
          && extraCount < MAX_EXTRA_CHUNK_COUNT
          && extraChunkPermits.tryAcquire()) {
        extraCount++;
        isOpen = response.tryWrite(chunks.writeChunk());
      }
    } catch (RuntimeException e) {
      response.abort(e);
    }
    int heldCount = extraCount;
    if (chunks.json.isClosed() || !response.isOpen()) {
      response.close();
      var _ = response.whenComplete().whenComplete((_, _) -> extraChunkPermits.release(heldCount));
      return;
    }
    var _ =
        response
            .whenConsumed()
            .whenComplete((_, _) -> extraChunkPermits.release(heldCount))
            .thenRunAsync(() -> sendChunks(response, chunks.writeChunk(), chunks), executor)
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    response.abort(error);
                  }
                });
  }

  private static final class ChunkWriter<T> {
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final JsonGenerator json = Json.createGenerator(buffer);
    private final Listing<T> listing;

    ChunkWriter(Listing<T> listing) {
      this.listing = listing;
      json.writeStartObject();
      listing.writeHead().accept(json);
      json.writeArrayPropertyStart(listing.name());
    }

    /** Closes the generator with the last chunk. */
    HttpData writeChunk() {
      while (buffer.size() < CHUNK_BYTE_COUNT && listing.elements().hasNext()) {
        json.writeStartObject();
        listing.writeElement().accept(json, listing.elements().next());
        json.writeEndObject();
      }
      if (!listing.elements().hasNext()) {
        json.writeEndArray();
        listing.writeTail().accept(json);
        json.writeEndObject();
        json.writeRaw('\n');
        json.close();
      }
      HttpData chunk = HttpData.wrap(buffer.toByteArray());
      buffer.reset();
      return chunk;
    }
  }
}
