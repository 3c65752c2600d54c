package dev.weir.server.data;

import dev.weir.core.request.feed.ChangeCursor;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.range.ScanQuery;
import dev.weir.protocol.ChangePoller;
import org.jspecify.annotations.Nullable;

/**
 * The unparsed arguments of a read of the change feed, over RESP or HTTP.
 *
 * @param selection has the slots, the glob and the limit
 */
public record ChangeArguments(byte[] cursor, ScanArguments selection, byte @Nullable [] block) {
  /** Throws {@link RequestException} if an argument is invalid. */
  public ChangeQuery toQuery(ReadScope scope) {
    ScanQuery scan = selection.toQuery(scope);
    boolean startsWithScan = Arguments.matchesKeyword(cursor, "START");
    ChangeCursor parsed =
        startsWithScan || Arguments.matchesKeyword(cursor, "NOW")
            ? null
            : ScanArguments.parseOption(
                "the cursor",
                cursor,
                token ->
                    ChangeCursor.parseToken(
                        scope.decryptCursor(ReadScope.CursorKind.FEED, token), scan.filter()));
    return new ChangeQuery(
        scan.filter(), parsed, startsWithScan, scan.maxKeyCount(), parseBlockMs(block));
  }

  /** Returns 0 for a null {@code block}. */
  public static long parseBlockMs(byte @Nullable [] block) {
    if (block == null) {
      return 0;
    }
    long blockMs = Arguments.parseInteger("BLOCK", block, 0);
    return blockMs == 0 ? ChangePoller.MAX_BLOCK_MS : Math.min(blockMs, ChangePoller.MAX_BLOCK_MS);
  }
}
