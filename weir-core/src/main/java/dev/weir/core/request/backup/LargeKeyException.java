package dev.weir.core.request.backup;

import dev.weir.core.runtime.OperationException;
import dev.weir.core.version.Key;
import java.util.HexFormat;

/** The next key of a backup must be read in parts. An error, so that no client skips the key. */
public final class LargeKeyException extends OperationException {
  private static final long serialVersionUID = 1L;

  LargeKeyException(Key key) {
    super(
        "the next key is too large for one page, and must be read in parts: key="
            + HexFormat.of().formatHex(key.getBytes()));
  }

  /** Returns the key that the message of such an exception names. */
  public static Key parseKey(String message) {
    return new Key(HexFormat.of().parseHex(message.substring(message.lastIndexOf('=') + 1)));
  }
}
