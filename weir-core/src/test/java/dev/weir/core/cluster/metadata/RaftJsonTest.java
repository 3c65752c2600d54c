package dev.weir.core.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.cluster.metadata.RaftJson.ViewUpdate;
import dev.weir.core.codec.Codec;
import org.junit.jupiter.api.Test;

class RaftJsonTest {
  record NewerViewUpdate(byte[] bytes, String addedField) {}

  @Test
  void ignoresAFieldOfANewerReleaseAsTheDefaultCodecDoes() {
    byte[] encoded =
        Codec.json(NewerViewUpdate.class).toBytes(new NewerViewUpdate(new byte[] {7}, "added"));

    assertThat(RaftJson.createCodec(ViewUpdate.class).fromBytes(encoded).bytes())
        .containsExactly(7);
    assertThat(Codec.json(ViewUpdate.class).fromBytes(encoded).bytes()).containsExactly(7);
  }
}
