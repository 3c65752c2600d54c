package dev.weir.core.request.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import java.util.List;

/**
 * A page or a part as it leaves the cluster.
 *
 * @param soleHolders the nodes that have the only copy of a write in {@code content}. They follow
 *     it in the encoding if there are any.
 */
public record Export<T>(T content, List<NodeId> soleHolders) {
  public static final Codec<Export<BackupPage>> PAGE_CODEC =
      createCodec(Codec.of(BackupPage.CODEC::encode, BackupPage::decodeChecked));
  public static final Codec<Export<KeyState>> PART_CODEC =
      createCodec(KeyStateCodec.WITH_LOADED_VALUES);

  private static <T> Codec<Export<T>> createCodec(Codec<T> contentCodec) {
    return Codec.of(
        (export, output) -> {
          contentCodec.encode(export.content, output);
          if (!export.soleHolders.isEmpty()) {
            NodeId.LIST_CODEC.encode(export.soleHolders, output);
          }
        },
        input ->
            new Export<>(
                contentCodec.decode(input),
                input.isReadable() ? NodeId.LIST_CODEC.decode(input) : List.of()));
  }
}
