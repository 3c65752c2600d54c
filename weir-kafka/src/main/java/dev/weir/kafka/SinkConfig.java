package dev.weir.kafka;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.types.Password;
import org.jspecify.annotations.Nullable;

/** The settings of the sink. docs/kafka.md lists them. */
final class SinkConfig extends AbstractConfig {
  static final String SEEDS = "weir.seeds";
  static final String KEY = "weir.key";
  static final String LATEST_KEY = "weir.latest.key";
  static final String WRITER = "weir.writer";
  static final String SEQUENCE = "weir.sequence";
  static final String EPOCH = "weir.epoch";
  static final String TTL_SECONDS = "weir.ttl.seconds";
  static final String PRIORITY = "weir.priority";
  static final String MAX_PENDING_WRITES = "weir.max.pending.writes";
  static final String USER = "weir.user";
  static final String PASSWORD = "weir.password";
  static final String PASSWORD_FILE = "weir.password.file";
  static final String TRUST_FILE = "weir.trust.file";

  private static final long MAX_TTL_SECONDS = Duration.ofDays(100 * 365).toSeconds();
  private static final ConfigDef.Validator TEMPLATE = createValidator(Template::parse);

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(
              SEEDS,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              createValidator(seeds -> WeirClient.builder().seeds(seeds)),
              Importance.HIGH,
              "HOST:PORT of some nodes, separated by commas.")
          .define(
              KEY,
              ConfigDef.Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              TEMPLATE,
              Importance.HIGH,
              "The template of the key, such as vehicle:{${key}}:report:${sequence}.")
          .define(
              LATEST_KEY,
              ConfigDef.Type.STRING,
              null,
              TEMPLATE,
              Importance.HIGH,
              "The template of a second key with the same hash tag, which keeps the newest value.")
          .define(
              WRITER,
              ConfigDef.Type.STRING,
              "${key}",
              TEMPLATE,
              Importance.HIGH,
              "The template of the writer id.")
          .define(
              SEQUENCE,
              ConfigDef.Type.STRING,
              "${timestamp}",
              TEMPLATE,
              Importance.HIGH,
              "The template of the sequence: an integer, or a time in ISO 8601.")
          .define(
              EPOCH,
              ConfigDef.Type.STRING,
              "0",
              TEMPLATE,
              Importance.LOW,
              "The template of the writer's epoch.")
          .define(
              TTL_SECONDS,
              ConfigDef.Type.LONG,
              0,
              Range.between(0, MAX_TTL_SECONDS),
              Importance.HIGH,
              "The TTL of the key. 0 means no expiry. The latest key never expires.")
          .define(
              PRIORITY,
              ConfigDef.Type.STRING,
              "normal",
              ConfigDef.CaseInsensitiveValidString.in("normal", "low"),
              Importance.MEDIUM,
              "With low, the writes use only the capacity that other requests leave.")
          .define(
              MAX_PENDING_WRITES,
              ConfigDef.Type.INT,
              8_192,
              Range.between(1, 100_000),
              Importance.LOW,
              "A task takes no further records while this many are unacknowledged.")
          .define(
              USER,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "The user whose password this is.")
          .define(PASSWORD, ConfigDef.Type.PASSWORD, null, Importance.MEDIUM, "The password.")
          .define(
              PASSWORD_FILE,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "A file with the password. The task follows its changes.")
          .define(
              TRUST_FILE,
              ConfigDef.Type.STRING,
              null,
              Importance.MEDIUM,
              "PEM certificates to trust. It turns TLS on.");

  SinkConfig(Map<String, String> settings) {
    super(DEFINITION, settings, /* doLog= */ false);
  }

  /** A task has one thread, which one I/O thread keeps up with. */
  WeirClientBuilder createClientBuilder() {
    Password password = getPassword(PASSWORD);
    return WeirClient.builder()
        .seeds(getString(SEEDS))
        .user(getString(USER))
        .password(password == null ? null : password.value())
        .passwordFile(getPath(PASSWORD_FILE))
        .trustFile(getPath(TRUST_FILE))
        .eventLoopThreadCount(1)
        .warmUp(false);
  }

  private @Nullable Path getPath(String name) {
    return getString(name) == null ? null : Path.of(getString(name));
  }

  private static ConfigDef.Validator createValidator(Consumer<String> parser) {
    return (name, value) -> {
      try {
        if (value != null) {
          parser.accept((String) value);
        }
      } catch (IllegalArgumentException e) {
        throw new ConfigException(name, value, e.getMessage());
      }
    };
  }
}
