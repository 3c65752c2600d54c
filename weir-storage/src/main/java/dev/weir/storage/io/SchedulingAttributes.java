package dev.weir.storage.io;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread's scheduling policy and time slice. From Linux 6.12 on, a waking thread preempts one
 * with a longer slice, and needs no privilege for that. Its share of the CPU time stays the same.
 *
 * <p>The system calls need JDK 22's foreign function API, which this source level reaches only by
 * reflection. On other platforms and older JDKs, threads keep the defaults.
 */
final class SchedulingAttributes {
  private static final Logger LOG = LoggerFactory.getLogger(SchedulingAttributes.class);

  private record CallNumbers(long setAttributes, long getAttributes) {}

  private static final @Nullable CallNumbers CALL_NUMBERS =
      Map.of("amd64", new CallNumbers(314, 315), "aarch64", new CallNumbers(274, 275))
          .get(System.getProperty("os.arch"));

  // The layout of struct sched_attr; see sched_setattr(2).
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int FLAGS_OFFSET = 8;
  private static final int RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /** {@code long syscall(long number, long threadId, Buffer attributes, long, long)}. */
  private static final @Nullable MethodHandle SYSCALL = findSyscall();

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
    try {
      return SYSCALL != null
          && (long) SYSCALL.invokeExact(number, threadId, attributes, thirdArgument, 0L) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot make system call number=" + number, e);
    }
  }

  private static @Nullable MethodHandle findSyscall() {
    if (Runtime.version().feature() < 22 || !System.getProperty("os.name").equals("Linux")) {
      return null;
    }
    try {
      return linkSyscall();
    } catch (ReflectiveOperationException e) {
      LOG.warn("cannot link syscall(2), so foreground threads keep the default time slice", e);
      return null;
    }
  }

  private static MethodHandle linkSyscall() throws ReflectiveOperationException {
    Class<?> linkerClass = loadForeignClass("Linker");
    Class<?> segmentClass = loadForeignClass("MemorySegment");
    Class<?> layoutClass = loadForeignClass("MemoryLayout");
    Class<?> descriptorClass = loadForeignClass("FunctionDescriptor");
    Object longLayout = loadForeignClass("ValueLayout").getField("JAVA_LONG").get(null);
    Object addressLayout = loadForeignClass("ValueLayout").getField("ADDRESS").get(null);
    Object[] layouts = (Object[]) Array.newInstance(layoutClass, 5);
    Arrays.setAll(layouts, index -> index == 2 ? addressLayout : longLayout);
    Object descriptor =
        descriptorClass
            .getMethod("of", layoutClass, layouts.getClass())
            .invoke(null, longLayout, layouts);
    Object linker = linkerClass.getMethod("nativeLinker").invoke(null);
    Object lookup = linkerClass.getMethod("defaultLookup").invoke(linker);
    var symbol =
        (Optional<?>)
            loadForeignClass("SymbolLookup")
                .getMethod("find", String.class)
                .invoke(lookup, "syscall");
    Object options = Array.newInstance(loadForeignClass("Linker$Option"), 0);
    var syscall =
        (MethodHandle)
            linkerClass
                .getMethod("downcallHandle", segmentClass, descriptorClass, options.getClass())
                .invoke(linker, symbol.orElseThrow(), descriptor, options);
    MethodHandle toSegment =
        MethodHandles.publicLookup()
            .findStatic(segmentClass, "ofBuffer", methodType(segmentClass, Buffer.class));
    return MethodHandles.filterArguments(syscall, 2, toSegment);
  }

  private static Class<?> loadForeignClass(String name) throws ClassNotFoundException {
    return Class.forName("java.lang.foreign." + name);
  }
}
