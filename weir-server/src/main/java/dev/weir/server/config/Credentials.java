package dev.weir.server.config;

import dev.weir.core.runtime.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The three independent secrets of a node. */
public record Credentials(Secret clientPassword, Secret operatorPassword, Secret peerSecret) {
  static Credentials read(Settings settings, Map<String, String> environment) {
    return new Credentials(
        SecretSource.CLIENT_PASSWORD.readSecret(settings, environment),
        SecretSource.OPERATOR_PASSWORD.readSecret(settings, environment),
        SecretSource.PEER_SECRET.readSecret(settings, environment));
  }

  /** Throws {@link ConfigurationException} unless these protect a node that other hosts reach. */
  public void checkForRemoteAccess(HostPort listen) {
    List<Secret> secrets = List.of(clientPassword, operatorPassword, peerSecret);
    List<String> missing = new ArrayList<>();
    for (SecretSource source : SecretSource.values()) {
      if (!secrets.get(source.ordinal()).isSet()) {
        missing.add(source.describeSources());
      }
    }
    String subject = "--listen " + listen + " is not a loopback address, so ";
    if (!missing.isEmpty()) {
      throw new ConfigurationException(
          subject + "it needs credentials; set " + String.join(", and ", missing));
    }
    if (clientPassword.hasSameValue(operatorPassword)
        || clientPassword.hasSameValue(peerSecret)
        || operatorPassword.hasSameValue(peerSecret)) {
      throw new ConfigurationException(
          subject + "the client password, operator password and peer secret must all differ");
    }
  }
}
