package dev.weir.server;

import dev.weir.core.Node;
import dev.weir.core.runtime.Setting;
import dev.weir.server.admin.FaultRoutes;
import dev.weir.server.config.Configuration;
import dev.weir.server.http.HttpServer;
import dev.weir.server.loop.NettyEventLoop;
import dev.weir.server.peer.PeerNetwork;
import dev.weir.server.process.ThreadPolicies;
import dev.weir.server.resp.RespServer;
import dev.weir.storage.state.StorageSettings;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.event.Level;

/** Every setting that a node accepts. */
public final class ServerSettings {
  public static final Setting<Level> LOG_LEVEL = Setting.ofEnum("log.level", Level.INFO);

  /** Off with {@code WEIR_FOOTPRINT=small}, whose nodes share their cores (journal/warm-up.md). */
  public static final Setting<Boolean> WARM_UP =
      Setting.ofBoolean("jvm.warm_up", !Boolean.getBoolean("weir.small_footprint"));

  public static final List<Setting<?>> ALL =
      Stream.of(
              Node.SETTINGS,
              StorageSettings.SETTINGS,
              Configuration.SETTINGS,
              PeerNetwork.SETTINGS,
              RespServer.SETTINGS,
              HttpServer.SETTINGS,
              FaultRoutes.SETTINGS,
              List.<Setting<?>>of(
                  NettyEventLoop.BATCH_INTERVAL_US,
                  LOG_LEVEL,
                  WARM_UP,
                  ThreadPolicies.IDLE_COMPILER,
                  ThreadPolicies.REALTIME))
          .flatMap(List::stream)
          .toList();

  private ServerSettings() {}

  /** Throws {@link dev.weir.server.config.ConfigurationException} for a bad {@code --set}. */
  public static void validateOverrides(List<String> overrides) {
    Configuration.loadSettings(ALL, null, overrides);
  }
}
