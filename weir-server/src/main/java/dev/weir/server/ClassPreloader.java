package dev.weir.server;

import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.TransferState;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the classes that the event loop may need. The JVM reads a class from its jar on first use,
 * which for an error path would be during the very disk stall that the path handles.
 */
final class ClassPreloader {
  private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);

  /** Each class stands for its package and, where marked, the subpackages. */
  private static final List<PackageTree> PACKAGES =
      List.of(
          new PackageTree(dev.weir.protocol.Slots.class, true),
          new PackageTree(dev.weir.core.Node.class, true),
          new PackageTree(dev.weir.storage.DataDirectory.class, true),
          new PackageTree(WeirServer.class, true),
          new PackageTree(io.microraft.RaftNode.class, true),
          new PackageTree(io.netty.buffer.ByteBuf.class, false),
          new PackageTree(io.netty.channel.Channel.class, false),
          new PackageTree(io.netty.channel.unix.Errors.class, false),
          new PackageTree(io.netty.util.concurrent.Future.class, false),
          new PackageTree(ch.qos.logback.classic.spi.ThrowableProxy.class, false));

  /**
   * Compiled code of the write path is discarded when it first reaches a class that was not
   * initialized at its compilation (journal/cold-caches.md).
   */
  private static final List<Class<?>> INITIALIZED_CLASSES =
      List.of(Transfer.class, TransferState.class);

  private record PackageTree(Class<?> member, boolean includesSubpackages) {}

  private ClassPreloader() {}

  /** Loads in the background, beside the store's recovery. */
  static CompletableFuture<Void> startLoading() {
    INITIALIZED_CLASSES.forEach(type -> loadClass(type.getName(), /* initializes= */ true));
    return CompletableFuture.runAsync(() -> PACKAGES.forEach(ClassPreloader::loadPackage));
  }

  private static void loadPackage(PackageTree tree) {
    try {
      Path source =
          Path.of(tree.member().getProtectionDomain().getCodeSource().getLocation().toURI());
      if (Files.isDirectory(source)) {
        loadPackage(source, tree);
      } else {
        try (FileSystem jar = FileSystems.newFileSystem(source)) {
          loadPackage(jar.getPath("/"), tree);
        }
      }
    } catch (IOException | URISyntaxException e) {
      LOG.warn("cannot preload package {}", tree.member().getPackageName(), e);
    }
  }

  private static void loadPackage(Path root, PackageTree tree) throws IOException {
    Path directory = root.resolve(tree.member().getPackageName().replace('.', '/'));
    int depth = tree.includesSubpackages() ? Integer.MAX_VALUE : 1;
    try (Stream<Path> files = Files.walk(directory, depth)) {
      files
          .map(file -> root.relativize(file).toString())
          .filter(name -> name.endsWith(".class"))
          .forEach(
              name ->
                  loadClass(
                      name.replaceFirst("\\.class$", "").replace('/', '.'),
                      /* initializes= */ false));
    }
  }

  private static void loadClass(String name, boolean initializes) {
    try {
      Class.forName(name, initializes, ClassPreloader.class.getClassLoader());
    } catch (ClassNotFoundException | LinkageError e) {
      LOG.debug("class {} needs an absent optional dependency", name, e);
    }
  }
}
