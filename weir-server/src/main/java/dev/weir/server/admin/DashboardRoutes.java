package dev.weir.server.admin;

import dev.weir.server.http.Access;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The dashboard's static files. They hold no cluster data, so they are public. They are read at
 * start, so that serving them never waits for a disk.
 */
public final class DashboardRoutes {
  private static final Map<String, String> MEDIA_TYPES =
      Map.of(
          "html",
          "text/html",
          "css",
          "text/css",
          "svg",
          "image/svg+xml",
          "js",
          "text/javascript",
          "json",
          "application/json");

  private DashboardRoutes() {}

  public static void registerRoutes(Router router) {
    addFile(router, "/", DashboardRoutes.class, "dashboard/index.html");
    for (String name :
        List.of(
            "style.css",
            "icon.svg",
            "main.js",
            "charts.js",
            "cluster.js",
            "lookup.js",
            "common.js")) {
      addFile(router, "/dashboard/" + name, DashboardRoutes.class, "dashboard/" + name);
    }
  }

  /** Serves the resource {@code name} of {@code owner}. */
  public static void addFile(Router router, String path, Class<?> owner, String name) {
    String mediaType = MEDIA_TYPES.get(name.substring(name.lastIndexOf('.') + 1));
    try (InputStream resource = owner.getResourceAsStream(name)) {
      byte[] body = Objects.requireNonNull(resource, name).readAllBytes();
      HttpReply reply = HttpReply.ofBytes(200, mediaType + "; charset=utf-8", body);
      router.addRoute("GET", path, Access.PUBLIC, call -> CompletableFuture.completedFuture(reply));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the resource " + name, e);
    }
  }
}
