package dev.weir.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ArrayBufferTest {
  @Property(seed = "1", tries = 200)
  void behavesAsNettysBufferWhileGrowingAndAtTheEndOfInput(@ForAll long seed) {
    var random = new Random(seed);
    ByteBuf actual = new ArrayBuffer(0);
    ByteBuf expected = Unpooled.buffer(0);
    for (int step = 0; step < 200; step++) {
      long operationSeed = random.nextLong();
      assertThat(runOperation(actual, operationSeed))
          .isEqualTo(runOperation(expected, operationSeed));
      assertThat(actual).isEqualTo(expected);
    }
  }

  private static Object runOperation(ByteBuf buffer, long seed) {
    var random = new Random(seed);
    byte[] bytes = new byte[random.nextInt(40)];
    random.nextBytes(bytes);
    try {
      return switch (random.nextInt(10)) {
        case 0 -> buffer.writeByte(random.nextInt());
        case 1 -> buffer.writeShort(random.nextInt());
        case 2 -> buffer.writeLong(random.nextLong());
        case 3 -> buffer.writeBytes(bytes);
        case 4 -> {
          Wire.writeVarLong(buffer, random.nextLong() >>> random.nextInt(Long.SIZE));
          yield buffer;
        }
        case 5 -> buffer.readByte();
        case 6 -> buffer.readShort();
        case 7 -> buffer.readLong();
        case 8 -> buffer.capacity(buffer.writerIndex());
        default -> {
          buffer.readBytes(bytes);
          yield HexFormat.of().formatHex(bytes);
        }
      };
    } catch (IndexOutOfBoundsException e) {
      return "end of input";
    }
  }
}
