package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.server.config.DerivedOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ServerOptionsTest {
  private static final String CACHE_SETTING = "storage.value_cache_mib";

  @TempDir Path directory;

  @Test
  void restartIsRefusedIfTheCachesExceedAFixedDirectMemoryLimit() throws IOException {
    Files.writeString(directory.resolve("weir.conf"), CACHE_SETTING + "=1000000\n");

    assertThatThrownBy(() -> checkRestart(CACHE_SETTING))
        .hasMessageContaining("MaxDirectMemorySize");
    assertThatCode(() -> checkRestart(CACHE_SETTING, DerivedOptions.DIRECT_MEMORY_LIMIT))
        .doesNotThrowAnyException();
    assertThatCode(this::checkRestart)
        .as("the user's --set hides the file's value")
        .doesNotThrowAnyException();
  }

  private void checkRestart(String... derivedNames) {
    Map<String, String> environment = new HashMap<>();
    new DerivedOptions(Set.of(derivedNames)).writeTo(environment);
    ServerOptions.builder(directory, "n0", "127.0.0.1:7400")
        .supervised(true)
        .configFile(directory.resolve("weir.conf"))
        .overrides(
            List.of(CACHE_SETTING + "=8", "storage.state_cache_mib=8", "storage.key_filter_mib=8"))
        .environment(environment)
        .build()
        .checkRestart();
  }
}
