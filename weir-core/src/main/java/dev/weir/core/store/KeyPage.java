package dev.weir.core.store;

import dev.weir.core.version.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every key from the start of a {@link KeyRange} through {@code lastKey}, in scan order.
 *
 * @param lastKey null if the page ends the range; otherwise it need not be among {@code entries}
 */
public record KeyPage(List<KeyEntry> entries, @Nullable Key lastKey) {}
