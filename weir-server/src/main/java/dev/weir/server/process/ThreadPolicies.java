package dev.weir.server.process;

import dev.weir.core.runtime.Setting;
import dev.weir.storage.io.ThreadClass;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes the Linux scheduling policies of this process's threads. */
public final class ThreadPolicies {
  /**
   * Lowers the write p99 while code is compiled, on a node whose cores are nearly full. Off by
   * default: a safepoint waits for a compiler thread that runs inside the VM, so a busy process in
   * the node's scheduler group can then stop the node for seconds. Turn it on only if no other
   * process uses the node's cores (journal/compiler-priority.md).
   */
  public static final Setting<Boolean> IDLE_COMPILER =
      Setting.ofBoolean("jvm.idle_compiler", false);

  /**
   * Ends a write's waits for a core, which lowers a busy node's p99 by a quarter or more. Off by
   * default: it needs RLIMIT_RTPRIO or CAP_SYS_NICE, and nodes that share cores would starve each
   * other. Turn it on if the node has two cores of its own (journal/loop-priority.md).
   */
  public static final Setting<Boolean> REALTIME = Setting.ofBoolean("jvm.realtime", false);

  private static final Logger LOG = LoggerFactory.getLogger(ThreadPolicies.class);
  private static final int MAX_NAME_LENGTH = 15;
  private static final Pattern COMPILER_NAMES = Pattern.compile("C2 Compiler.*");

  /** A write waits for the collector's threads during a pause. */
  private static final Pattern PAUSE_NAMES = Pattern.compile("VM Thread|GC Thread#.*");

  private static final Pattern BATCH_NAMES = Pattern.compile("C2 Compiler.*|G1 Conc#.*");
  private static final Pattern WRITE_PATH_NAMES =
      Pattern.compile(".*-loop|weir-log|weir-lookup|" + PAUSE_NAMES);

  private ThreadPolicies() {}

  /** Assigns a {@link ThreadClass} to the JVM's own threads, which cannot do that themselves. */
  public static void classifyJvmThreads() {
    for (long threadId : listThreadIds(PAUSE_NAMES)) {
      ThreadClass.FOREGROUND.setPreemption(threadId);
    }
    for (long threadId : listThreadIds(BATCH_NAMES)) {
      ThreadClass.BATCH.setPreemption(threadId);
    }
  }

  /** Affects the compiler threads that exist; a JVM that is sized for 2 cores adds none later. */
  public static void setCompilerIdle() {
    setPolicy(COMPILER_NAMES, "--idle", "0");
  }

  /** Affects the threads that exist, and none that they start. */
  public static void setWritePathRealtime(Executor loop) {
    CompletableFuture.runAsync(ThreadPolicies::shortenThreadName, loop).join();
    setPolicy(WRITE_PATH_NAMES, "--fifo", "1");
  }

  /** Keeps the end of the name, which the kernel would cut off. */
  private static void shortenThreadName() {
    String name = Thread.currentThread().getName();
    Thread.currentThread().setName(name.substring(Math.max(0, name.length() - MAX_NAME_LENGTH)));
  }

  /** Uses {@code chrt}, because a setting must work on any JDK, and report a refusal. */
  private static void setPolicy(Pattern threadNames, String policy, String priority) {
    try {
      for (long threadId : listThreadIds(threadNames)) {
        new ProcessBuilder(
                "chrt", "--reset-on-fork", policy, "--pid", priority, Long.toString(threadId))
            .redirectError(Redirect.INHERIT)
            .start()
            .onExit()
            .join();
      }
    } catch (IOException e) {
      LOG.warn("cannot run chrt {}: {}", policy, e.toString());
    }
  }

  /** Returns none on other systems than Linux. */
  private static long[] listThreadIds(Pattern threadNames) {
    return Stream.ofNullable(new File("/proc/self/task").listFiles())
        .flatMap(Stream::of)
        .filter(thread -> hasName(thread.toPath(), threadNames))
        .mapToLong(thread -> Long.parseLong(thread.getName()))
        .toArray();
  }

  private static boolean hasName(Path thread, Pattern threadNames) {
    try {
      return threadNames.matcher(Files.readString(thread.resolve("comm")).strip()).matches();
    } catch (IOException e) {
      // The thread has exited.
      return false;
    }
  }
}
