package kestrel.till;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;

/** The notation of docs/protocol.md. */
final class Bytes {
  static final byte[] NONE = {};
  static final long MAX_U32 = 0xffff_ffffL;
  private static final int MOST_READ = 16 << 20;
  private static final String DIGITS = "0123456789abcdef";
  private static final SecureRandom RANDOM = new SecureRandom();

  private Bytes() {}

  static byte[] join(byte[]... parts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (byte[] part : parts) out.write(part, 0, part.length);
    return out.toByteArray();
  }

  static byte[] slice(byte[] bytes, int from, int to) {
    Check.that(from <= to && to <= bytes.length, "the bytes are cut short");
    return Arrays.copyOfRange(bytes, from, to);
  }

  static byte[] unsigned(BigInteger value, int size) {
    Check.that(value.signum() >= 0 && value.bitLength() <= 8 * size, "a number is out of range");
    byte[] padded = join(new byte[size], value.toByteArray());
    return slice(padded, padded.length - size, padded.length);
  }

  static byte[] u8(long value) {
    return unsigned(BigInteger.valueOf(value), 1);
  }

  static byte[] u16(long value) {
    return unsigned(BigInteger.valueOf(value), 2);
  }

  static byte[] u32(long value) {
    return unsigned(BigInteger.valueOf(value), 4);
  }

  static byte[] u64(long value) {
    return u64(BigInteger.valueOf(value));
  }

  static byte[] u64(BigInteger value) {
    return unsigned(value, 8);
  }

  static byte[] flag(boolean set) {
    return u8(set ? 1 : 0);
  }

  /** Puts a u8 of their length before the bytes. */
  static byte[] sized(byte[] bytes) {
    return join(u8(bytes.length), bytes);
  }

  static long number(byte[] bytes) {
    BigInteger value = new BigInteger(1, bytes);
    Check.that(value.bitLength() < 64, "a number is out of range");
    return value.longValue();
  }

  static BigInteger amount(String digits) {
    Check.that(digits.matches("0|[1-9][0-9]{0,19}"), "an amount is a whole number of millionths");
    BigInteger amount = new BigInteger(digits);
    Check.that(amount.bitLength() <= 64, "that is more than all the money there is");
    return amount;
  }

  static boolean isZero(byte[] bytes) {
    return Arrays.equals(bytes, new byte[bytes.length]);
  }

  static byte[] random(int size) {
    byte[] bytes = new byte[size];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String text(byte[] utf8) {
    return new String(utf8, StandardCharsets.UTF_8);
  }

  static String hex(byte[] bytes) {
    StringBuilder out = new StringBuilder("0x");
    for (byte b : bytes) out.append(DIGITS.charAt(b >> 4 & 15)).append(DIGITS.charAt(b & 15));
    return out.toString();
  }

  static byte[] unhex(String text) {
    Check.that(text.startsWith("0x") && text.length() % 2 == 0, "bytes are 0x and pairs of hexadecimal digits");
    byte[] bytes = new byte[text.length() / 2 - 1];
    for (int i = 0; i < bytes.length; i++) {
      int high = DIGITS.indexOf(text.charAt(2 * i + 2));
      int low = DIGITS.indexOf(text.charAt(2 * i + 3));
      Check.that(high >= 0 && low >= 0, "bytes are lower-case hexadecimal digits");
      bytes[i] = (byte) (high << 4 | low);
    }
    return bytes;
  }

  static byte[] unhex(String text, int size) {
    Check.that(text.length() == 2 + 2 * size, "expected 0x and " + 2 * size + " hexadecimal digits");
    return unhex(text);
  }

  static byte[] readAll(InputStream in) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    byte[] buffer = new byte[4096];
    for (int count; (count = in.read(buffer)) >= 0; ) {
      out.write(buffer, 0, count);
      if (out.size() > MOST_READ) throw new IOException("it has over 16 MiB");
    }
    return out.toByteArray();
  }

  static byte[] digest(String algorithm, byte[]... parts) {
    try {
      return MessageDigest.getInstance(algorithm).digest(join(parts));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
