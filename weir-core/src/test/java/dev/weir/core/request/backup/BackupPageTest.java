package dev.weir.core.request.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupPageTest {
  private static final Dot DOT = new Dot(new Actor(true, new byte[] {'w'}), 1, 0);
  private static final Version VALUE = Version.ofValue(DOT, 5, Version.NEVER_EXPIRES, new byte[1]);

  @Test
  void decodedPageOmitsCollectedKeyAndKeepsItsCursor() {
    KeyEntry live = createEntry(VALUE);
    var collected = new KeyEntry(Key.of("collected"), KeyState.EMPTY);
    byte[] bytes =
        KeyPage.VALUES_CODEC.toBytes(new KeyPage(List.of(live, collected), collected.key()));

    BackupPage page = BackupPage.CODEC.fromBytes(bytes);

    assertThat(page.entries()).containsExactly(live);
    assertThat(page.lastKey()).isEqualTo(collected.key());
  }

  @ParameterizedTest
  @CsvSource({"5, -1, horizonMs=-1", "9223372036854775807, 0, timestampMs=9223372036854775807"})
  void pageWithImpossibleTimeIsRefused(long timestampMs, long horizonMs, String expectedMessage) {
    KeyState state =
        createEntry(VALUE).state().mapVersions(it -> it.withStamp(timestampMs, horizonMs));

    assertRefused(new KeyEntry(Key.of("key"), state), expectedMessage);
  }

  @Test
  void pageWithOversizedValueIsRefused() {
    byte[] value = new byte[Limits.MAX_VALUE_BYTES + 1];

    assertRefused(createEntry(VALUE.withPayload(value.length, value, 0)), "value has byteCount");
  }

  @Test
  void restoreRefusesMoreEntriesThanAnyBackupPageHas() {
    KeyEntry entry = createEntry(VALUE);

    assertThat(decodeRestorePage(Collections.nCopies(4096, entry)).page().entries()).hasSize(4096);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeRestorePage(Collections.nCopies(4097, entry)))
        .withMessageContaining("entryCount=4097");
  }

  private static RestorePage decodeRestorePage(List<KeyEntry> entries) {
    return RestorePage.fromBytes(
        new RestorePage(
                new BackupPage(entries, null), new BackupSource(1, 0, BackupSource.NO_OFFSET))
            .toBytes());
  }

  private static KeyEntry createEntry(Version version) {
    return new KeyEntry(Key.of("key"), KeyState.ofWrite(version, VersionVector.EMPTY));
  }

  private static void assertRefused(KeyEntry entry, String expectedMessage) {
    byte[] bytes = new BackupPage(List.of(entry), null).toBytes();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> BackupPage.fromBytes(bytes))
        .withMessageContaining(expectedMessage);
  }
}
