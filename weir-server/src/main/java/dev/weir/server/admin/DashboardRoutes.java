package dev.weir.server.admin;

import dev.weir.server.http.Access;
import dev.weir.server.http.HttpReply;
import dev.weir.server.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * The dashboard's static files. They hold no cluster data, so they are public. They are read at
 * start, so that serving them never waits for a disk.
 */
public final class DashboardRoutes {
  private DashboardRoutes() {}

  public static void registerRoutes(Router router) {
    addFile(router, "/", "index.html", "text/html");
    addFile(router, "/dashboard/style.css", "style.css", "text/css");
    addFile(router, "/dashboard/icon.svg", "icon.svg", "image/svg+xml");
    for (String name : List.of("main.js", "charts.js", "cluster.js", "lookup.js", "common.js")) {
      addFile(router, "/dashboard/" + name, name, "text/javascript");
    }
  }

  private static void addFile(Router router, String path, String name, String mediaType) {
    try (InputStream resource = DashboardRoutes.class.getResourceAsStream("dashboard/" + name)) {
      byte[] body = Objects.requireNonNull(resource, name).readAllBytes();
      HttpReply reply = HttpReply.ofBytes(200, mediaType + "; charset=utf-8", body);
      router.addRoute("GET", path, Access.PUBLIC, call -> CompletableFuture.completedFuture(reply));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read dashboard resource " + name, e);
    }
  }
}
