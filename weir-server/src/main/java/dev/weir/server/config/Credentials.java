package dev.weir.server.config;

import dev.weir.core.runtime.Settings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The independent secrets of a node at one time. */
public record Credentials(
    Secret clientPassword, Secret readOnlyPassword, Secret operatorPassword, Secret peerSecret) {

  public static final Credentials UNSET =
      new Credentials(new Secret(), new Secret(), new Secret(), new Secret());

  static Credentials read(Settings settings, Map<String, String> environment) {
    var credentials =
        new Credentials(
            SecretSource.CLIENT_PASSWORD.readSecret(settings, environment),
            SecretSource.READ_ONLY_PASSWORD.readSecret(settings, environment),
            SecretSource.OPERATOR_PASSWORD.readSecret(settings, environment),
            SecretSource.PEER_SECRET.readSecret(settings, environment));
    if (credentials.readOnlyPassword.isSet() && !credentials.clientPassword.isSet()) {
      throw new ConfigurationException(
          "a read-only password needs a client password; set "
              + SecretSource.CLIENT_PASSWORD.describeSources());
    }
    credentials.checkDistinct(SecretSource.READ_ONLY_PASSWORD, "");
    return credentials;
  }

  /** Returns whether {@code password} is a value of any of the secrets. */
  public boolean containsValue(byte[] password) {
    return Stream.of(SecretSource.values()).anyMatch(source -> getSecret(source).matches(password));
  }

  /** Returns the number of accepted values by setting name. */
  public Map<String, Integer> getValueCounts() {
    Map<String, Integer> counts = new LinkedHashMap<>();
    for (SecretSource source : SecretSource.values()) {
      counts.put(source.getValueSetting().name(), getSecret(source).getValueCount());
    }
    return counts;
  }

  /** Throws {@link ConfigurationException} unless these protect a node that other hosts reach. */
  public void checkForRemoteAccess(HostPort listen) {
    requireSecrets(
        listen,
        SecretSource.CLIENT_PASSWORD,
        SecretSource.OPERATOR_PASSWORD,
        SecretSource.PEER_SECRET);
  }

  /** As {@link #checkForRemoteAccess}, for a proxy, which has only the client port. */
  public void checkForRemoteClients(HostPort listen) {
    requireSecrets(listen, SecretSource.CLIENT_PASSWORD);
  }

  private void requireSecrets(HostPort listen, SecretSource... requiredSources) {
    List<String> missing =
        Stream.of(requiredSources)
            .filter(source -> !getSecret(source).isSet())
            .map(SecretSource::describeSources)
            .toList();
    String subject = "--listen " + listen + " is not a loopback address, so ";
    if (!missing.isEmpty()) {
      throw new ConfigurationException(
          subject + "it needs credentials; set " + String.join(", and ", missing));
    }
    Stream.of(SecretSource.values()).forEach(source -> checkDistinct(source, subject));
  }

  private void checkDistinct(SecretSource source, String messagePrefix) {
    for (SecretSource other : SecretSource.values()) {
      if (other != source && getSecret(source).sharesValueWith(getSecret(other))) {
        throw new ConfigurationException(
            "%sthe secrets must all differ, but %s and %s share a value"
                .formatted(
                    messagePrefix,
                    source.getValueSetting().name(),
                    other.getValueSetting().name()));
      }
    }
  }

  private Secret getSecret(SecretSource source) {
    return switch (source) {
      case CLIENT_PASSWORD -> clientPassword;
      case READ_ONLY_PASSWORD -> readOnlyPassword;
      case OPERATOR_PASSWORD -> operatorPassword;
      case PEER_SECRET -> peerSecret;
    };
  }
}
