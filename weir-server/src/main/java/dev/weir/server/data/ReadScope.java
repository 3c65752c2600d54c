package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.request.feed.ChangeCursor;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.request.range.ScanCursor;
import dev.weir.core.store.KeyPatterns;
import dev.weir.core.version.Key;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a user may read, and the text of that user's cursors. A page can end at any key, so
 * a cursor that holds a key outside the scope is encrypted. Immutable.
 *
 * <p>An encrypted cursor is one character, which has the flags of a feed's cursor, then {@code ~},
 * which no other cursor has, and then the base64url form of the nonce and the AES-GCM output.
 */
public final class ReadScope {
  public static final int CURSOR_KEY_BYTES = 32;

  /** It encrypts nothing, so its key is unused. */
  public static final ReadScope ALL = new ReadScope(KeyPatterns.ALL, new byte[CURSOR_KEY_BYTES]);

  /**
   * Authenticated with the cursor. A range read compares its cursor with bounds that the client
   * chooses, which would reveal the key in a cursor of another kind.
   */
  enum CursorKind {
    RANGE,
    SCAN,
    FEED
  }

  private static final char MARKER = '~';
  private static final char NO_FLAGS = 'E';
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final KeyPatterns keys;
  private final SecretKeySpec cursorKey;

  public ReadScope(KeyPatterns keys, byte[] cursorKey) {
    this.keys = keys;
    this.cursorKey = new SecretKeySpec(cursorKey, "AES");
  }

  public KeyPatterns getKeys() {
    return keys;
  }

  /** Returns the printable token that continues after {@code page}, or null at the end. */
  public @Nullable String encodeCursor(RangeResult page) {
    ScanCursor scan = page.scanCursor();
    if (scan != null) {
      return hideKey(CursorKind.SCAN, scan.lastKey(), NO_FLAGS, scan.encodeToken());
    }
    Key lastKey = page.lastKey();
    return lastKey == null
        ? null
        : hideKey(CursorKind.RANGE, lastKey, NO_FLAGS, encodeBase64(lastKey.getBytes()));
  }

  public String encodeCursor(ChangeCursor cursor) {
    String token = cursor.encodeToken();
    ScanCursor scan = cursor.scan();
    return scan == null ? token : hideKey(CursorKind.FEED, scan.lastKey(), token.charAt(0), token);
  }

  private String hideKey(CursorKind kind, @Nullable Key key, char flags, String token) {
    if (key == null || keys.matches(key.getBytes())) {
      return token;
    }
    var nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    try {
      byte[] output =
          createCipher(Cipher.ENCRYPT_MODE, kind, nonce).doFinal(token.getBytes(US_ASCII));
      return String.valueOf(flags)
          + MARKER
          + encodeBase64(
              ByteBuffer.allocate(NONCE_BYTES + output.length).put(nonce).put(output).array());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK provides AES-GCM", e);
    }
  }

  /** Returns {@code token} itself unless it is encrypted. Throws {@link RequestException}. */
  byte[] decryptCursor(CursorKind kind, byte[] token) {
    if (token.length < 2 || token[1] != MARKER) {
      return token;
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(Arrays.copyOfRange(token, 2, token.length));
      if (bytes.length < NONCE_BYTES + TAG_BYTES) {
        throw createCursorError(token);
      }
      return createCipher(Cipher.DECRYPT_MODE, kind, Arrays.copyOf(bytes, NONCE_BYTES))
          .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES);
    } catch (IllegalArgumentException | GeneralSecurityException e) {
      throw createCursorError(token);
    }
  }

  private static RequestException createCursorError(byte[] token) {
    return new RequestException(
        "the cursor "
            + Arguments.quoteArgument(token)
            + " is damaged, or belongs to another user or command");
  }

  private Cipher createCipher(int mode, CursorKind kind, byte[] nonce)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, cursorKey, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    cipher.updateAAD(kind.name().getBytes(US_ASCII));
    return cipher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
