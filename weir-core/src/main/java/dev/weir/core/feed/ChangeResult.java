package dev.weir.core.feed;

import dev.weir.core.range.RangeResult;
import java.util.List;

/** One page of the change feed. An entry without siblings is a deleted or expired key. */
public record ChangeResult(ChangeCursor cursor, List<RangeResult.Entry> entries) {}
