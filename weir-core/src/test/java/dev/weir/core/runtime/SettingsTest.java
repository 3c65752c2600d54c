package dev.weir.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SettingsTest {
  private static final Setting<OptionalLong> TIMEOUT = Setting.ofLongOrOff("a.ms", "5", 1, 9);
  private static final Setting<Boolean> ENABLED = Setting.ofBoolean("a.enabled", false);

  @Test
  void namesAndWordsIgnoreLetterCase() {
    var settings = new Settings(Map.of("A.Ms", "OFF", "a.enabled", " True "));

    assertThat(settings.get(TIMEOUT)).isEmpty();
    assertThat(settings.get(ENABLED)).isTrue();
    assertThat(Settings.DEFAULTS.get(TIMEOUT)).hasValue(5);
  }

  @Test
  void validationNamesTheSettingAndTheCause() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Settings(Map.of("a.ms", "10")).validate(List.of(TIMEOUT)))
        .withMessage("invalid setting a.ms=10: expected an integer from 1 to 9 or off");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Settings(Map.of("a.sm", "1")).validate(List.of(TIMEOUT)))
        .withMessageStartingWith("unknown setting a.sm");
  }
}
