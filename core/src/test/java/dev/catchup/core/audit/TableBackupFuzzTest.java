package dev.catchup.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.catchup.core.report.AuditResult;
import dev.catchup.core.report.GapGroup;
import dev.catchup.core.report.GapStatus;
import dev.catchup.core.report.TableBackup;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A damaged backup may lose the ages and IDs of gaps, but must not change the verdict. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TableBackupFuzzTest {
  private static final long MAX_ALLOCATED_BYTE_COUNT = 16L << 20;
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private final AuditFixture fixture = new AuditFixture(false);

  @Test
  void findsTheSameGapsAfterAnyDamagedByteOrTruncation() {
    byte[] original = createBackup();
    for (int index = 0; index < original.length; index++) {
      checkBackup(Arrays.copyOf(original, index), "length=" + index);
      for (int mask : new int[] {0x01, 0x40, 0xff}) {
        byte[] bytes = original.clone();
        bytes[index] ^= (byte) mask;
        checkBackup(bytes, "index=%d, mask=%d".formatted(index, mask));
      }
    }
  }

  @Test
  void decodesDamagedBackupWithAValidChecksumWithinBoundedMemory() {
    byte[] original = createBackup();
    int bodyLength = original.length - Integer.BYTES;
    Random random = new Random(1);
    for (int trial = 0; trial < 3_000; trial++) {
      byte[] bytes = original.clone();
      for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
        bytes[random.nextInt(bodyLength)] = (byte) random.nextInt();
      }
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, 0, bodyLength);
      ByteBuffer.wrap(bytes).putInt(bodyLength, (int) checksum.getValue());

      restoreBackup(bytes, "trial=" + trial);

      assertThat(fixture.runRounds(3).progress().verifiedPosition()).isLessThan(10);
    }
  }

  /** Returns a backup with a confirmed, an unconfirmed and a since repaired gap. */
  private byte[] createBackup() {
    for (int key = 0; key < 10; key++) {
      fixture.replicateWrite(key, key);
    }
    fixture.skipWrite(10, 1);
    fixture.replicateWrite(11, 1);
    fixture.skipWrite(12, 1);
    fixture.runRounds(50);
    fixture.skipWrite(3, 77);
    fixture.runRounds(5);
    fixture.putRecord(12, 12, 1);
    return fixture.keeper.getBackup().getBytes();
  }

  private void restoreBackup(byte[] bytes, String description) {
    long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
    try {
      fixture.restartCopyAgent(new TableBackup(bytes));
    } catch (IOException _) {
      // The agent continues with an empty table.
    }
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startByteCount)
        .as(description)
        .isLessThan(MAX_ALLOCATED_BYTE_COUNT);
  }

  private void checkBackup(byte[] bytes, String description) {
    restoreBackup(bytes, description);
    AuditResult result = fixture.runRounds(48);
    assertThat(result.gaps().groups())
        .as(description)
        .allMatch(group -> group.status() == GapStatus.CONFIRMED)
        .extracting(GapGroup::fromPosition)
        .containsExactly(10L, 13L);
    assertThat(result.progress().verifiedPosition()).as(description).isEqualTo(9);
  }
}
