package dev.weir.cli.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** Queries about the host {@code hostId}, through any node of the cluster. */
public record HostClient(AdminClient client, String hostId) {
  public static String getPath(String hostId) {
    return "/v1/hosts/" + AdminClient.encodeComponent(hostId);
  }

  public JsonNode checkStop() {
    return client.get(getPath(hostId) + "/can-stop");
  }

  /** Returns a client of each member on the host. */
  public List<AdminClient> listNodeClients() {
    List<AdminClient> clients = new ArrayList<>();
    for (JsonNode address : client.get(getPath(hostId) + "/nodes").path("addresses")) {
      clients.add(client.withAddress(NodeAddress.parse(address.asText())));
    }
    return clients;
  }
}
