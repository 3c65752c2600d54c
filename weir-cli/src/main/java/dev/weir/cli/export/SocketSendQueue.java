package dev.weir.cli.export;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import com.sun.jna.ptr.IntByReference;
import java.io.IOException;

/** Measures what a socket's peer has not taken. The JDK has no such call. */
final class SocketSendQueue implements CursorFile.Output {
  /** For a Unix socket it includes the kernel's overhead, so it is an upper bound. */
  private static final long SIOCOUTQ = 0x5411;

  interface CLibrary extends Library {
    int poll(int[] descriptors, NativeLong count, int timeoutMs) throws LastErrorException;

    void ioctl(int descriptor, NativeLong request, IntByReference result) throws LastErrorException;
  }

  private final CLibrary library = Native.load(Platform.C_LIBRARY_NAME, CLibrary.class);
  private final int descriptor;

  private SocketSendQueue(int descriptor) {
    this.descriptor = descriptor;
  }

  static SocketSendQueue open(int descriptor) throws IOException {
    try {
      var queue = new SocketSendQueue(descriptor);
      queue.commitBytes();
      return queue;
    } catch (IOException | LinkageError e) {
      throw new IOException(
          "--cursor-file cannot measure a socket on this system; write to a pipe or a file: " + e,
          e);
    }
  }

  @Override
  public long commitBytes() throws IOException {
    var byteCount = new IntByReference();
    try {
      library.ioctl(descriptor, new NativeLong(SIOCOUTQ), byteCount);
      // A peer's close empties the queue, read or not. The kernel reports the close first.
      return isClosed() ? Long.MAX_VALUE : byteCount.getValue();
    } catch (LastErrorException e) {
      throw new IOException("cannot measure the socket with descriptor=" + descriptor, e);
    }
  }

  /** A {@code pollfd} that requests no event gets only POLLHUP, POLLERR and POLLNVAL. */
  private boolean isClosed() {
    return library.poll(new int[] {descriptor, 0}, new NativeLong(1), 0) > 0;
  }
}
