package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.BaseRedisCommands;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.UnifiedJedis;

/** An unmodified Redis client, set up as docs/protocol.md advises. */
record StockClient(Caller caller, Runnable closer) {
  static final String PASSWORD = "client-secret";
  static final Map<String, String> ENVIRONMENT =
      Map.of("WEIR_PASSWORD", PASSWORD, "REDISCLI_AUTH", PASSWORD);

  private static final String HOST = "127.0.0.1";
  private static final Path SCRIPTS = Path.of("src/test/clients");

  enum Library {
    JEDIS,
    LETTUCE,
    REDIS_PY,
    IOREDIS,
    REDIS_CLI
  }

  interface Caller {
    /** Returns the reply, which must be a string. An error is thrown or returned as its text. */
    String callCommand(String name, String key, String... arguments) throws IOException;
  }

  /** Skips the test if the library is not installed. */
  static StockClient connect(Library library, boolean isCluster, int port) throws IOException {
    String mode = isCluster ? "cluster" : "plain";
    return switch (library) {
      case JEDIS -> connectJedis(isCluster, port);
      case LETTUCE -> connectLettuce(isCluster, port);
      case REDIS_PY -> startScript(findPython(), "redis_py_client.py", mode, port);
      case IOREDIS -> {
        findNodeModules();
        yield startScript("node", "ioredis-client.js", mode, port);
      }
      case REDIS_CLI -> {
        assumeTrue(Programs.isInstalled("redis-cli"));
        yield startProcess("redis-cli", isCluster ? "-c" : "-2", "-p", Integer.toString(port));
      }
    };
  }

  /** Skips the test if ioredis is not installed. */
  static Path findNodeModules() {
    Path directory = SCRIPTS.resolve("node_modules").toAbsolutePath();
    assumeTrue(Files.exists(directory), "npm install in " + SCRIPTS);
    return directory;
  }

  /** Returns an interpreter that has redis-py. Debian installs it for its own interpreter only. */
  static String findPython() {
    String script =
        "for p in python3 /usr/bin/python3; do $p -c 'import redis' && echo $p && break; done";
    String python = Programs.runProgram(Map.of(), List.of("sh", "-c", script)).stdout().strip();
    assumeTrue(!python.isEmpty(), "redis-py is not installed");
    return python;
  }

  private static StockClient connectJedis(boolean isCluster, int port) {
    var config = DefaultJedisClientConfig.builder().password(PASSWORD).build();
    var address = new HostAndPort(HOST, port);
    UnifiedJedis client =
        isCluster
            ? RedisClusterClient.builder().nodes(Set.of(address)).clientConfig(config).build()
            : RedisClient.builder().hostAndPort(address).clientConfig(config).build();
    return new StockClient(
        (name, key, arguments) -> {
          var command = new CommandArguments(() -> name.getBytes(UTF_8)).key(key);
          Stream.of(arguments).forEach(command::add);
          return new String((byte[]) client.executeCommand(command), UTF_8);
        },
        client::close);
  }

  private static StockClient connectLettuce(boolean isCluster, int port) {
    RedisURI uri = RedisURI.create("redis://" + PASSWORD + "@" + HOST + ":" + port + "?timeout=2s");
    if (!isCluster) {
      var client = io.lettuce.core.RedisClient.create(uri);
      return new StockClient(createCaller(client.connect().sync()), client::shutdown);
    }
    var client = io.lettuce.core.cluster.RedisClusterClient.create(uri);
    var refresh =
        ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(Duration.ofSeconds(1));
    client.setOptions(
        ClusterClientOptions.builder().topologyRefreshOptions(refresh.build()).build());
    return new StockClient(createCaller(client.connect().sync()), client::shutdown);
  }

  private static Caller createCaller(BaseRedisCommands<String, String> commands) {
    return (name, key, arguments) ->
        commands.dispatch(
            new Keyword(name),
            new StatusOutput<>(StringCodec.UTF8),
            new CommandArgs<>(StringCodec.UTF8).addKey(key).addValues(arguments));
  }

  private record Keyword(String text) implements ProtocolKeyword {
    @Override
    public byte[] getBytes() {
      return text.getBytes(UTF_8);
    }
  }

  private static StockClient startScript(String interpreter, String file, String mode, int port)
      throws IOException {
    return startProcess(interpreter, SCRIPTS.resolve(file).toString(), mode, "" + port);
  }

  /** The process reads one command per line, and prints one line for each. */
  private static StockClient startProcess(String... command) throws IOException {
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(ENVIRONMENT);
    Process process = builder.start();
    var input = new PrintWriter(process.outputWriter(UTF_8), true);
    return new StockClient(
        (name, key, arguments) -> {
          List<String> words = new ArrayList<>(List.of(name, key));
          words.addAll(List.of(arguments));
          input.println(String.join(" ", words));
          String reply;
          do { // redis-cli prints an empty line after an error.
            reply = Objects.requireNonNull(process.inputReader(UTF_8).readLine(), "process ended");
          } while (reply.isEmpty());
          return reply;
        },
        process::destroy);
  }
}
