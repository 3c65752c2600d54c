package dev.weir.core.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a scan. It can be empty before the end.
 *
 * @param entries states without values
 * @param nextCursor opaque, and valid for the same range on the same store; null at the end
 */
public record ScanPage(List<KeyEntry> entries, byte @Nullable [] nextCursor) {}
