package dev.weir.core.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A heap buffer whose most frequent methods access the array directly. All of Netty's buffers share
 * the inherited methods, so in a server the JIT compiler finds those too large to inline
 * (journal/saturation.md).
 */
final class ArrayBuffer extends UnpooledHeapByteBuf {
  private static final VarHandle LITTLE_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Always the same as {@link #array}. */
  private byte[] bytes = array();

  ArrayBuffer(int initialCapacity) {
    super(UnpooledByteBufAllocator.DEFAULT, initialCapacity, Integer.MAX_VALUE);
  }

  ArrayBuffer(byte[] content) {
    super(UnpooledByteBufAllocator.DEFAULT, content, content.length);
  }

  @Override
  public ByteBuf capacity(int newCapacity) {
    bytes = super.capacity(newCapacity).array();
    return this;
  }

  /** Returns the previous writer index. It may replace {@link #bytes}. */
  private int advanceWriter(int byteCount) {
    int index = writerIndex();
    if (byteCount > bytes.length - index) {
      ensureWritable(byteCount);
    }
    writerIndex(index + byteCount);
    return index;
  }

  /** Returns the previous reader index. */
  private int advanceReader(int byteCount) {
    int index = readerIndex();
    readerIndex(index + byteCount);
    return index;
  }

  @Override
  public byte readByte() {
    return bytes[advanceReader(1)];
  }

  @Override
  public ByteBuf writeByte(int value) {
    int index = advanceWriter(1);
    bytes[index] = (byte) value;
    return this;
  }

  @Override
  public short readShort() {
    int index = advanceReader(Short.BYTES);
    return (short) (bytes[index] << 8 | Byte.toUnsignedInt(bytes[index + 1]));
  }

  @Override
  public ByteBuf writeShort(int value) {
    int index = advanceWriter(Short.BYTES);
    bytes[index] = (byte) (value >> 8);
    bytes[index + 1] = (byte) value;
    return this;
  }

  @Override
  public long getLongLE(int index) {
    return (long) LITTLE_ENDIAN_LONGS.get(bytes, index);
  }

  @Override
  public ByteBuf setLongLE(int index, long value) {
    LITTLE_ENDIAN_LONGS.set(bytes, index, value);
    return this;
  }

  @Override
  public long readLong() {
    return Long.reverseBytes(getLongLE(advanceReader(Long.BYTES)));
  }

  @Override
  public ByteBuf writeLong(long value) {
    return setLongLE(advanceWriter(Long.BYTES), Long.reverseBytes(value));
  }

  @Override
  public ByteBuf readBytes(byte[] target) {
    System.arraycopy(bytes, advanceReader(target.length), target, 0, target.length);
    return this;
  }

  @Override
  public ByteBuf writeBytes(byte[] source) {
    return writeBytes(source, 0, source.length);
  }

  @Override
  public ByteBuf writeBytes(byte[] source, int sourceIndex, int length) {
    int index = advanceWriter(length);
    System.arraycopy(source, sourceIndex, bytes, index, length);
    return this;
  }
}
