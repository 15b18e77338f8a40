package dev.catchup.testbed.common.events;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The operations of one atomic store write, in the order applied. Not thread-safe. */
public final class StoreWrite {
  private static final byte APPLIED = 0;
  private static final byte WATERMARK = 1;
  private static final byte SKIPPED = 2;
  private static final byte DAMAGE = 3;
  private static final int MAX_FIXED_OPERATION_BYTES = 32;

  private ByteBuffer buffer = ByteBuffer.allocate(256);

  /** Receives decoded operations. The methods correspond to those of {@link StoreWrite}. */
  public interface Visitor {
    void visitApplied(int shard, long position);

    void visitWatermark(int shard, long watermark);

    void visitSkipped(int shard, long position, int faultId);

    void visitDamage(int shard, Damage damage);
  }

  /** The key's rows now equal the projection of the entry at {@code position}, possibly none. */
  public void addApplied(int shard, long position) {
    putHeader(APPLIED, shard, position, 0);
  }

  /** The stored watermark is now {@code watermark}, the last position claimed as applied. */
  public void addWatermark(int shard, long watermark) {
    putHeader(WATERMARK, shard, watermark, 0);
  }

  /** The fault {@code faultId} dropped the entry at {@code position}. */
  public void addSkipped(int shard, long position, int faultId) {
    putHeader(SKIPPED, shard, position, 0);
    buffer.putInt(faultId);
  }

  /** One key's rows changed outside the apply path. */
  public void addDamage(int shard, Damage damage) {
    byte[] key = damage.key().getBytes(StandardCharsets.UTF_8);
    byte[] kind = damage.kind().name().getBytes(StandardCharsets.UTF_8);
    putHeader(DAMAGE, shard, damage.storedPosition(), key.length + kind.length);
    buffer.putInt(kind.length).put(kind).putInt(key.length).put(key).putInt(damage.faultId());
  }

  public boolean isEmpty() {
    return buffer.position() == 0;
  }

  ByteBuffer encode() {
    return buffer.duplicate().flip();
  }

  static void decode(ByteBuffer input, Visitor visitor) {
    while (input.hasRemaining()) {
      byte tag = input.get();
      int shard = (int) getVarLong(input);
      long position = getVarLong(input) - 1;
      switch (tag) {
        case APPLIED -> visitor.visitApplied(shard, position);
        case WATERMARK -> visitor.visitWatermark(shard, position);
        case SKIPPED -> visitor.visitSkipped(shard, position, input.getInt());
        case DAMAGE -> {
          Damage.Kind kind = Damage.Kind.valueOf(getText(input));
          visitor.visitDamage(shard, new Damage(kind, getText(input), position, input.getInt()));
        }
        default -> throw new IllegalArgumentException("unknown journal operation: tag=" + tag);
      }
    }
  }

  private void putHeader(byte tag, int shard, long position, int variableBytes) {
    int requiredBytes = MAX_FIXED_OPERATION_BYTES + variableBytes;
    if (buffer.remaining() < requiredBytes) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + requiredBytes).put(buffer.flip());
    }
    buffer.put(tag);
    putVarLong(shard);
    putVarLong(position + 1);
  }

  private void putVarLong(long value) {
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      buffer.put((byte) (remaining | 0x80));
    }
    buffer.put((byte) remaining);
  }

  private static long getVarLong(ByteBuffer input) {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static String getText(ByteBuffer input) {
    byte[] bytes = new byte[input.getInt()];
    input.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
