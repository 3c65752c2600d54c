package dev.weir.server.process;

import dev.weir.core.runtime.Setting;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the JVM's optimizing compiler to Linux's SCHED_IDLE policy. It works in bursts of seconds,
 * after a start and when a fault begins, and every other thread then preempts it at once. A nice
 * value does not have that effect (journal/aot-cache.md).
 */
public final class CompilerPriority {
  /**
   * Lowers the write p99 while code is compiled, on a node whose cores are nearly full. Off by
   * default: a safepoint waits for a compiler thread that runs inside the VM, so a busy process in
   * the node's scheduler group can then stop the node for seconds. Turn it on only if no other
   * process uses the node's cores (journal/compiler-priority.md).
   */
  public static final Setting<Boolean> IDLE_POLICY = Setting.ofBoolean("jvm.idle_compiler", false);

  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);

  private CompilerPriority() {}

  /** Affects the compiler threads that exist; a JVM that is sized for 2 cores adds none later. */
  public static void setIdlePolicy() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isOptimizingCompiler(thread)) {
          new ProcessBuilder("chrt", "--idle", "--pid", "0", String.valueOf(thread.getFileName()))
              .redirectError(Redirect.INHERIT)
              .start();
        }
      }
    } catch (IOException e) {
      LOG.warn("cannot lower the compiler's priority with chrt: {}", e.toString());
    }
  }

  private static boolean isOptimizingCompiler(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException e) {
      // The thread has exited.
      return false;
    }
  }
}
