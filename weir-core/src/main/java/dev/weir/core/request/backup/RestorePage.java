package dev.weir.core.request.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.StateParts;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The body of a restore request.
 *
 * <pre>
 * body = page, source, [key, metadata of the whole key]
 * </pre>
 *
 * @param page either all its values are loaded, or it is one part of a large key: a single entry
 *     with the key's whole metadata. The encoded page then has {@link StateParts#selectLoaded}.
 */
public record RestorePage(BackupPage page, BackupSource source) {
  private static final Codec<RestorePage> CODEC =
      Codec.of(RestorePage::encode, RestorePage::decode);

  /** As {@link BackupPage#fromBytes}. */
  public static RestorePage fromBytes(byte[] bytes) {
    return BackupPage.decodeBody(CODEC, bytes);
  }

  public byte[] toBytes() {
    return BackupPage.encodeBody(CODEC, this, page.getLoadedCostBytes());
  }

  private void encode(ByteBuf output) {
    if (page.entries().size() != 1 || page.entries().get(0).state().isLoaded()) {
      BackupPage.CODEC.encode(page, output);
      BackupSource.CODEC.encode(source, output);
      return;
    }
    KeyEntry whole = page.entries().get(0);
    var part = new KeyEntry(whole.key(), StateParts.selectLoaded(whole.state()));
    BackupPage.CODEC.encode(new BackupPage(List.of(part), null), output);
    BackupSource.CODEC.encode(source, output);
    KeyEntry.METADATA_CODEC.encode(whole, output);
  }

  private static RestorePage decode(ByteBuf input) {
    BackupPage page = BackupPage.decodeChecked(input);
    if (!input.isReadable()) {
      throw new IllegalArgumentException(
          "the page names no source cluster; use `weir restore` of this release");
    }
    BackupSource source = BackupSource.CODEC.decode(input);
    if (!input.isReadable()) {
      return new RestorePage(page, source);
    }
    KeyEntry whole = BackupPage.decodeMetadataChecked(input);
    List<KeyEntry> parts = page.entries();
    if (parts.size() > 1 || parts.stream().anyMatch(it -> !it.key().equals(whole.key()))) {
      throw new IllegalArgumentException(
          "the page with entryCount=%d is not one part of the key whose metadata follows it"
              .formatted(parts.size()));
    }
    KeyState values = parts.isEmpty() ? KeyState.EMPTY : parts.get(0).state();
    var entry =
        new KeyEntry(whole.key(), StateParts.attachValues(whole.state(), values::findVersion));
    return new RestorePage(new BackupPage(List.of(entry), null), source);
  }
}
