package dev.weir.cli.command;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.backup.ClusterSeeds;
import dev.weir.cli.backup.Replication;
import dev.weir.cli.backup.ReplicationState;
import dev.weir.protocol.credential.PasswordFile;
import dev.weir.server.backup.SlotRange;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir replication}. */
@Command(
    name = "replication",
    description = "Replicate a cluster continuously to a standby cluster.",
    subcommands = {
      ReplicationCommand.Run.class,
      ReplicationCommand.Status.class,
      ReplicationCommand.Wait.class
    })
public final class ReplicationCommand {
  private ReplicationCommand() {}

  abstract static class DirectoryCommand implements Runnable {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The local directory that holds the progress.")
    Path directory;
  }

  @Command(
      name = "run",
      description = "Copy all keys from --host to --target, and then every change. It can restart.")
  static final class Run extends DirectoryCommand {
    /** Bounds the wait for a paused node. A step that exceeds it is repeated. */
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);

    private static final int MAX_STREAM_COUNT = 256;
    private static final String TARGET_PASSWORD_VARIABLE = "WEIR_TARGET_OPERATOR_PASSWORD";

    @Mixin ConnectionOptions options;

    @Option(
        names = "--host",
        split = ",",
        defaultValue = "127.0.0.1:7400",
        paramLabel = "HOST:PORT",
        description = "The client addresses of any nodes of the source. Default: ${DEFAULT-VALUE}.")
    List<NodeAddress> hosts;

    @Option(
        names = "--target",
        split = ",",
        required = true,
        paramLabel = "HOST:PORT",
        description = "The client addresses of any nodes of the standby.")
    List<NodeAddress> targets;

    @Option(
        names = "--target-user",
        paramLabel = "NAME",
        description = "An operator of the standby.")
    @Nullable String targetUser;

    @Option(
        names = "--target-password-file",
        paramLabel = "FILE",
        description =
            "The standby's operator password, or that user's. Default: "
                + TARGET_PASSWORD_VARIABLE
                + ".")
    @Nullable Path targetPasswordFile;

    @Option(
        names = "--slots",
        paramLabel = "FIRST-LAST",
        description = "This process's share of the keys. Default: 0-16383.")
    String slots = "0-16383";

    @Option(
        names = "--parallel",
        paramLabel = "COUNT",
        description = "Streams of a new --dir. Default: 8.")
    int streamCount = 8;

    @Mixin ClockJumpOption clockJump;

    @Override
    public void run() {
      SlotRange range = SlotRange.parse(slots);
      if (streamCount < 1 || streamCount > MAX_STREAM_COUNT) {
        throw new IllegalArgumentException(
            "--parallel must be from 1 to %d, got %d".formatted(MAX_STREAM_COUNT, streamCount));
      }
      if (hosts.isEmpty() || targets.isEmpty()) {
        throw new IllegalArgumentException("--host and --target each need a HOST:PORT");
      }
      new Replication(
              new ClusterSeeds(hosts, this::createSourceClient),
              new ClusterSeeds(targets, this::createTargetClient),
              clockJump.toFlags(),
              directory,
              options.spec.commandLine().getErr())
          .runStreams(range, streamCount);
    }

    private AdminClient createSourceClient() {
      return options.createNodeClient(hosts.get(0), options.getTimeout(PAGE_TIMEOUT));
    }

    /** The source's password gives access to all its keys, so the standby never gets it. */
    AdminClient createTargetClient() {
      AdminClient source = createSourceClient();
      return new AdminClient(
          targets.get(0), source.timeout(), targetUser, readTargetPassword(), source.tlsSockets());
    }

    private @Nullable String readTargetPassword() {
      if (targetPasswordFile == null) {
        String password = System.getenv(TARGET_PASSWORD_VARIABLE);
        return password == null || password.isEmpty() ? null : password;
      }
      try {
        return PasswordFile.readFirstPassword(targetPasswordFile);
      } catch (IllegalArgumentException e) {
        throw new CommandException("--target-password-file: " + e.getMessage(), e);
      }
    }
  }

  @Command(name = "status", description = "Show the lag of the `replication run` that uses DIR.")
  static final class Status extends DirectoryCommand {
    @Mixin CommonOptions options;

    @Override
    public void run() {
      options.printMessage(describeState(ReplicationState.readFrom(directory)));
    }
  }

  @Command(
      name = "wait",
      description =
          "Wait until the standby has every write that was acknowledged before this command.",
      footer =
          "--timeout is 60 s by default. Run it on the host, and as the user, of `replication run`.")
  static final class Wait extends DirectoryCommand {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(1);

    @Mixin CommonOptions options;

    @Override
    public void run() {
      Duration timeout = options.getTimeout(DEFAULT_TIMEOUT);
      boolean isCaughtUp = Replication.awaitCompleteness(directory, timeout);
      ObjectNode status = describeState(ReplicationState.readFrom(directory));
      if (!isCaughtUp) {
        throw new CommandException(
            "not caught up within %d s: %s"
                .formatted(timeout.toSeconds(), status.path("message").asText()));
      }
      options.printMessage(status);
    }
  }

  private static ObjectNode describeState(ReplicationState state) {
    long caughtUpAtMs = state.findCaughtUpAtMs();
    Long lagMs = caughtUpAtMs == 0 ? null : System.currentTimeMillis() - caughtUpAtMs;
    int uncopiedCount = state.countUncopiedPartitions();
    String error = state.findError();
    String message =
        "slots %s: %s, %,d keys sent%s%s"
            .formatted(
                state.slots(),
                lagMs == null ? "not caught up yet" : "lag %,d ms".formatted(lagMs),
                state.countKeys(),
                uncopiedCount == 0 ? "" : ", " + uncopiedCount + " partitions left to copy",
                error.isEmpty() ? "" : "; " + error);
    return JsonNodeFactory.instance
        .objectNode()
        .put("slots", state.slots().toString())
        .put("caught_up_at", lagMs == null ? null : Instant.ofEpochMilli(caughtUpAtMs).toString())
        .put("lag_ms", lagMs)
        .put("uncopied_partition_count", uncopiedCount)
        .put("key_count", state.countKeys())
        .put("error", error.isEmpty() ? null : error)
        .put("message", message);
  }
}
