package dev.weir.core.request.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.clock.StampState;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Downtime;
import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class RangeProtocolTest {

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "{17}")
  void requestEndsBeforeTheTrailerOfItsFrame(@Nullable String tag) {
    Key tagKey = tag == null ? null : new Key(tag.getBytes(UTF_8));
    StampState trailer = StampState.createInitial(1_800_000_000_000L, 0, Downtime.NONE);
    ByteBuf frame = Unpooled.buffer();
    RangeProtocol.READ
        .requestCodec()
        .encode(
            new RangeProtocol.Request(
                0, 1, KeyRange.ALL.withTagKey(tagKey), PageLimit.ofKeyCount(1)),
            frame);
    StampState.TRAILING_CODEC.encode(trailer, frame);

    assertThat(RangeProtocol.READ.requestCodec().decode(frame).range().tagKey()).isEqualTo(tagKey);
    assertThat(StampState.TRAILING_CODEC.decode(frame)).isEqualTo(trailer);
  }
}
