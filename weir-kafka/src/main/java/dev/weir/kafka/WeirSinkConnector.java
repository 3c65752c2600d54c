package dev.weir.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Stores the records of Kafka topics in Weir. All its tasks have the same settings. */
public final class WeirSinkConnector extends SinkConnector {
  static final String VERSION =
      Objects.requireNonNullElse(
          WeirSinkConnector.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> settings = Map.of();

  /** For the worker, which creates it by reflection. */
  public WeirSinkConnector() {}

  @Override
  public void start(Map<String, String> newSettings) {
    settings = newSettings;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return WeirSinkTask.class;
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTaskCount) {
    return Collections.nCopies(maxTaskCount, settings);
  }

  @Override
  public void stop() {}

  @Override
  public ConfigDef config() {
    return SinkConfig.DEFINITION;
  }

  /** Also checks the templates together, once each is valid. */
  @Override
  public Config validate(Map<String, String> newSettings) {
    Config result = super.validate(newSettings);
    if (result.configValues().stream().allMatch(value -> value.errorMessages().isEmpty())) {
      try {
        var unused = new RecordMapper(new SinkConfig(newSettings));
      } catch (ConfigException e) {
        result.configValues().stream()
            .filter(value -> value.name().equals(SinkConfig.KEY))
            .forEach(value -> value.addErrorMessage(e.getMessage()));
      }
    }
    return result;
  }

  @Override
  public String version() {
    return VERSION;
  }
}
