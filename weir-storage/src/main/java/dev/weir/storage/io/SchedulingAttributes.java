package dev.weir.storage.io;

import com.sun.jna.Function;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread's scheduling policy and time slice. From Linux 6.12 on, a waking thread preempts one
 * with a longer slice, and needs no privilege for that. Its share of the CPU time stays the same.
 * On other platforms, threads keep the defaults.
 */
final class SchedulingAttributes {

  private record CallNumbers(long setAttributes, long getAttributes) {}

  private static final @Nullable CallNumbers CALL_NUMBERS =
      Map.of("linux-x86-64", new CallNumbers(314, 315), "linux-aarch64", new CallNumbers(274, 275))
          .get(Platform.RESOURCE_PREFIX);

  // The layout of struct sched_attr; see sched_setattr(2).
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private SchedulingAttributes() {}

  static void requestSlice(long threadId, long sliceNanos) {
    updateAttributes(threadId, attributes -> attributes.putLong(RUNTIME_OFFSET, sliceNanos));
  }

  /** The thread then preempts no other when it wakes. */
  static void requestBatchPolicy(long threadId) {
    updateAttributes(threadId, attributes -> attributes.putInt(POLICY_OFFSET, SCHED_BATCH));
  }

  /**
   * Keeps the nice value, and a policy that an operator has set. A new thread inherits the batch
   * policy, but not the slice, so a batch thread must start no thread of the write path.
   */
  private static void updateAttributes(long threadId, Consumer<ByteBuffer> update) {
    var attributes = ByteBuffer.allocateDirect(ATTRIBUTES_BYTES).order(ByteOrder.nativeOrder());
    if (CALL_NUMBERS != null
        && tryCall(CALL_NUMBERS.getAttributes(), threadId, attributes, ATTRIBUTES_BYTES)
        && attributes.getInt(POLICY_OFFSET) == SCHED_OTHER) {
      update.accept(attributes.putLong(FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK));
      tryCall(CALL_NUMBERS.setAttributes(), threadId, attributes, 0);
    }
  }

  private static boolean tryCall(
      long number, long threadId, Buffer attributes, long thirdArgument) {
    Function syscall = NativeLibrary.getProcess().getFunction("syscall");
    return syscall.invokeLong(new Object[] {number, threadId, attributes, thirdArgument, 0L}) == 0;
  }
}
