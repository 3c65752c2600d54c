package dev.weir.cli.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Disk faults from outside the node process, mostly through {@code tools/disk-delay}. */
final class Disks {
  static final String SLOW = "sync_delay_us=20000 write_delay_us=2000 read_delay_us=2000";
  static final String STALLED = "sync_delay_us=block write_delay_us=block read_delay_us=block";

  /** In the order of the library's counter file. */
  enum Counter {
    SYNC_CALLS,
    DELAYED_CALLS,
    FAILED_CALLS,
    WAITING_CALLS
  }

  /** A position in a node's files. */
  record Location(Path file, long offset) {
    void flipBit() throws IOException {
      try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
        output.seek(offset);
        int value = output.read();
        output.seek(offset);
        output.write(value ^ 1);
        output.getFD().sync();
      }
    }
  }

  private final Path directory;
  private final Nodes nodes;

  Disks(Path directory, Nodes nodes) {
    this.directory = directory;
    this.nodes = nodes;
  }

  /** Compiles the library and returns its path. Skips the test if there is no compiler. */
  Path buildLibrary() throws IOException {
    assumeTrue(runShell("command -v gcc"), "gcc is not installed");
    Path library = directory.resolve("disk_delay.so");
    Path source = Parameters.PROJECT_DIRECTORY.resolve("tools/disk-delay/disk_delay.c");
    String command = "gcc -O2 -shared -fPIC -o '%s' '%s' -ldl -lpthread".formatted(library, source);
    assertThat(runShell(command)).as(command).isTrue();
    return library;
  }

  /** Moves a node's log file to a directory of its own, so that it can stall with the node. */
  void separateLog(String name) throws IOException {
    Path link = nodes.cluster.getLogFile(name);
    Files.createDirectories(link.getParent());
    Path logDirectory = Files.createDirectories(directory.resolve(name + "-log"));
    Files.createSymbolicLink(link, Files.createFile(logDirectory.resolve("output.log")));
  }

  static void assumeMountNamespaces() throws IOException {
    assumeTrue(
        runShell("unshare --map-root-user --mount mount -t tmpfs tmpfs /tmp"),
        "this user cannot mount a tmpfs in a namespace");
  }

  private static boolean runShell(String command) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", command).redirectErrorStream(true);
    Process process = builder.redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    return process.onExit().join().exitValue() == 0;
  }

  /** Applies {@code settings} to the node's data directory and log output. */
  void setFault(String name, String settings) throws IOException {
    for (String target : List.of(name, name + "-log")) {
      Path file = Files.writeString(directory.resolve(target + ".tmp"), settings);
      Files.move(file, directory.resolve(target + ".disk-delay"), ATOMIC_MOVE);
    }
  }

  void heal(String name) throws IOException {
    setFault(name, "");
  }

  long getCount(String name, Counter counter) {
    try {
      byte[] counters = Files.readAllBytes(directory.resolve(name + ".disk-stats"));
      return ByteBuffer.wrap(counters)
          .order(ByteOrder.nativeOrder())
          .getLong(counter.ordinal() * Long.BYTES);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fills the tmpfs of a node that has one. */
  void fillDisk(String name) {
    byte[] block = new byte[4096];
    try (OutputStream output = Files.newOutputStream(getFillerFile(name), CREATE, APPEND)) {
      assertThatIOException()
          .isThrownBy(
              () -> {
                for (int i = 0; i <= Scenario.TMPFS_MIB * 256; i++) {
                  output.write(block);
                }
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void freeDisk(String name) throws IOException {
    Files.delete(getFillerFile(name));
  }

  private Path getFillerFile(String name) {
    long pid = nodes.cluster.getNode(name).pid();
    return Path.of("/proc/" + pid + "/root" + nodes.getDataDirectory(name), "filler");
  }

  /** The node's files whose names end with {@code suffix}. */
  List<Path> listFiles(String name, String suffix) throws IOException {
    try (Stream<Path> paths = Files.walk(nodes.getDataDirectory(name))) {
      return paths.filter(path -> path.toString().endsWith(suffix)).sorted().toList();
    }
  }

  /** Every occurrence of {@code text} in the node's log and value segments. */
  List<Location> findInSegments(String name, String text) throws IOException {
    List<Location> locations = new ArrayList<>();
    try (Stream<Path> paths = Files.list(nodes.getDataDirectory(name).resolve("store/segments"))) {
      for (Path file : paths.filter(path -> !path.toString().endsWith(".spare")).toList()) {
        String content = Files.readString(file, ISO_8859_1);
        for (int i = content.indexOf(text); i >= 0; i = content.indexOf(text, i + 1)) {
          locations.add(new Location(file, i));
        }
      }
    }
    return locations;
  }
}
