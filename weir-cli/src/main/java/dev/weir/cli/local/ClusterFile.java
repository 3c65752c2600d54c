package dev.weir.cli.local;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.weir.cli.api.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** {@code DIR/cluster.json}. Readers always see a complete file; writers hold a file lock. */
final class ClusterFile {
  /**
   * @param nodes in index order
   * @param initialized whether the ring was formed; it is never formed a second time
   */
  record State(List<LocalNode> nodes, ClusterOptions options, boolean initialized) {
    State withNode(int index, LocalNode node) {
      List<LocalNode> updated = new ArrayList<>(nodes);
      if (index == updated.size()) {
        updated.add(node);
      } else {
        updated.set(index, node);
      }
      int nodeCount = Math.max(options.nodeCount(), updated.size());
      return new State(updated, options.withNodeCount(nodeCount), initialized);
    }
  }

  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);

  private final Path path;

  ClusterFile(Path directory) {
    path = directory.resolve("cluster.json");
  }

  Optional<State> readIfPresent() {
    if (!Files.exists(path)) {
      return Optional.empty();
    }
    try {
      return Optional.of(detachFromOriginal(JSON.readValue(path.toFile(), State.class)));
    } catch (JacksonException e) {
      throw new CommandException(path + " is damaged: " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A copied file names the original's processes. A moved one keeps its own. */
  private State detachFromOriginal(State saved) throws IOException {
    List<LocalNode> nodes = new ArrayList<>();
    for (LocalNode node : saved.nodes()) {
      Path original = Path.of(node.dataDirectory()).resolveSibling(".");
      boolean isCopy =
          Files.exists(original) && !Files.isSameFile(original, path.resolveSibling("."));
      String dataDirectory =
          isCopy ? path.resolveSibling(node.name()).toString() : node.dataDirectory();
      nodes.add(
          new LocalNode(
              node.name(), node.pid(), node.clientPort(), node.httpPort(), dataDirectory));
    }
    return new State(nodes, saved.options(), saved.initialized());
  }

  State read() {
    return readIfPresent()
        .orElseThrow(
            () -> new CommandException(path + " does not exist; run `weir cluster start` first"));
  }

  void write(State state) {
    try {
      Path temporary = Files.createTempFile(path.getParent(), "cluster", ".tmp");
      String text = JSON.writerWithDefaultPrettyPrinter().writeValueAsString(state) + "\n";
      Files.writeString(temporary, text, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code action} while no other thread or process can update the file. */
  synchronized <T> T callWithLock(Supplier<T> action) {
    Path lockPath = path.resolveSibling("cluster.lock");
    try (FileChannel channel =
        FileChannel.open(lockPath, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.lock();
      return action.get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
