package kestrel.till;

import java.util.Locale;

/** Reads an address as people write it. */
final class Address {
  private Address() {}

  /** Capitals must be those of EIP-55, which catches a mistyped digit. */
  static byte[] parse(String typed) {
    String text = typed.trim();
    String lower = text.toLowerCase(Locale.ROOT);
    Check.that(text.matches("0x[0-9a-fA-F]{40}"), "an address is 0x and 40 hexadecimal digits");
    if (!text.equals(lower)) {
      long[] hash = keccak(Bytes.utf8(lower.substring(2)));
      for (int i = 0; i < 40; i++) {
        boolean capital = (hash[i / 16] >>> (i % 16 / 2 * 8 + (i % 2 == 0 ? 7 : 3)) & 1) == 1;
        char c = text.charAt(2 + i);
        Check.that(c <= '9' || capital == (c <= 'F'), "the address is mistyped: its checksum is wrong");
      }
    }
    return Bytes.unhex(lower);
  }

  /** Returns the state of Keccak-256 after a message of under 135 bytes. No platform has that hash. */
  private static long[] keccak(byte[] message) {
    long[] a = new long[25];
    for (int i = 0; i <= message.length; i++) a[i / 8] |= (i < message.length ? message[i] & 0xffL : 1L) << i % 8 * 8;
    a[16] |= 1L << 63;
    for (int round = 0, register = 1; round < 24; round++) {
      long[] columns = new long[5];
      for (int i = 0; i < 25; i++) columns[i % 5] ^= a[i];
      for (int i = 0; i < 25; i++) a[i] ^= columns[(i + 4) % 5] ^ Long.rotateLeft(columns[(i + 1) % 5], 1);
      long[] b = a.clone();
      for (int t = 0, x = 1, y = 0; t < 24; t++) {
        int nextY = (2 * x + 3 * y) % 5;
        b[y + 5 * nextY] = Long.rotateLeft(a[x + 5 * y], (t + 1) * (t + 2) / 2);
        x = y;
        y = nextY;
      }
      for (int i = 0; i < 25; i++) a[i] = b[i] ^ ~b[i - i % 5 + (i + 1) % 5] & b[i - i % 5 + (i + 2) % 5];
      for (int j = 0; j < 7; j++) {
        a[0] ^= (register & 1L) << (1 << j) - 1;
        register = (register << 1 ^ (register >> 7) * 0x71) & 0xff;
      }
    }
    return a;
  }
}
