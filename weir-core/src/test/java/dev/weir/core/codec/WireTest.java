package dev.weir.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class WireTest {
  @Property(seed = "1", tries = 5_000)
  void wordAndBytewiseVarintsAgree(@ForAll long bits, @ForAll @IntRange(max = 63) int shift) {
    long value = Long.reverse(bits) >>> shift;
    ByteBuf empty = Unpooled.buffer(0);
    ByteBuf preallocated = Unpooled.buffer(32);

    Wire.writeVarLong(empty, value);
    Wire.writeVarLong(preallocated, value);

    assertThat(preallocated).isEqualTo(empty);
    assertThat(Wire.readVarLong(empty)).isEqualTo(value);
    assertThat(Wire.readVarLong(preallocated.writeLong(bits))).isEqualTo(value);
    assertThat(preallocated.readLong()).isEqualTo(bits);
  }

  @Test
  void varintIsLeb128() {
    ByteBuf output = Unpooled.buffer(32);

    Wire.writeVarLong(output, 624_485);

    assertThat(ByteBufUtil.hexDump(output)).isEqualTo("e58e26");
  }

  @Test
  void lengthBeyondTheInputIsRefusedBeforeAllocation() {
    ByteBuf input = Unpooled.buffer();
    Wire.writeVarLong(input, Integer.MAX_VALUE);

    assertThatThrownBy(() -> Wire.readBytes(input)).hasMessageContaining("exceeds readableBytes");
  }
}
