package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** The keyword {@code FIELDS}, which follows the keys of a {@code KV.MGET}. */
public final class FieldsKeyword {
  public static final String NAME = "FIELDS";

  private static final byte[] BYTES = NAME.getBytes(US_ASCII);

  private FieldsKeyword() {}

  /**
   * Returns whether {@code key} starts the option if it is the second to last argument. Letter case
   * matters, so that this affects only one key.
   */
  public static boolean matchesKey(byte[] key) {
    return Arrays.equals(key, BYTES);
  }
}
