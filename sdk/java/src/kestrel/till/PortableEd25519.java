package kestrel.till;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;

/** Ed25519 on BigInteger, which verifies by ZIP-215. A point is its extended coordinates X, Y, Z and T. */
final class PortableEd25519 implements Ed25519 {
  private static final BigInteger P = ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger ORDER = ONE.shiftLeft(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger D = times(BigInteger.valueOf(-121665), BigInteger.valueOf(121666).modInverse(P));
  private static final BigInteger ROOT_OF_MINUS_ONE = BigInteger.valueOf(2).modPow(P.shiftRight(2), P);
  private static final BigInteger[] IDENTITY = {ZERO, ONE, ONE, ZERO};
  /** The base point times each power of two. */
  private static final BigInteger[][] BASE = new BigInteger[255][];

  static {
    BASE[0] = decode(encode(times(BigInteger.valueOf(4), BigInteger.valueOf(5).modInverse(P))));
    for (int i = 1; i < BASE.length; i++) BASE[i] = add(BASE[i - 1], BASE[i - 1]);
  }

  @Override
  public byte[] publicKey(byte[] seed) {
    return encode(timesBase(secret(seed)));
  }

  @Override
  public byte[] sign(byte[] seed, byte[] message) {
    BigInteger nonce = scalar(Bytes.slice(Bytes.digest("SHA-512", seed), 32, 64), message);
    byte[] r = encode(timesBase(nonce));
    return Bytes.join(r, encode(scalar(r, publicKey(seed), message).multiply(secret(seed)).add(nonce).mod(ORDER)));
  }

  @Override
  public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    byte[] encodedR = Bytes.slice(signature, 0, 32);
    BigInteger s = littleEndian(Bytes.slice(signature, 32, 64));
    BigInteger[] key = decode(publicKey);
    BigInteger[] r = decode(encodedR);
    if (key == null || r == null || s.compareTo(ORDER) >= 0) return false;
    BigInteger[] sum = add(add(r, multiply(scalar(encodedR, publicKey, message), key)), timesBase(ORDER.subtract(s)));
    BigInteger[] cleared = multiply(BigInteger.valueOf(8), sum);
    return cleared[0].signum() == 0 && cleared[1].equals(cleared[2]);
  }

  private static BigInteger secret(byte[] seed) {
    return littleEndian(Bytes.slice(Bytes.digest("SHA-512", seed), 0, 32)).shiftRight(3).shiftLeft(3).clearBit(255).setBit(254);
  }

  private static BigInteger scalar(byte[]... parts) {
    return littleEndian(Bytes.digest("SHA-512", parts)).mod(ORDER);
  }

  private static BigInteger times(BigInteger a, BigInteger b) {
    return a.multiply(b).mod(P);
  }

  private static BigInteger[] add(BigInteger[] p, BigInteger[] q) {
    BigInteger a = times(p[1].subtract(p[0]), q[1].subtract(q[0]));
    BigInteger b = times(p[1].add(p[0]), q[1].add(q[0]));
    BigInteger c = times(p[3].multiply(q[3]), D).shiftLeft(1);
    BigInteger d = times(p[2], q[2]).shiftLeft(1);
    BigInteger e = b.subtract(a), f = d.subtract(c), g = d.add(c), h = b.add(a);
    return new BigInteger[] {times(e, f), times(g, h), times(f, g), times(e, h)};
  }

  private static BigInteger[] multiply(BigInteger n, BigInteger[] point) {
    BigInteger[] sum = IDENTITY;
    for (int bit = n.bitLength() - 1; bit >= 0; bit--) {
      sum = add(sum, sum);
      if (n.testBit(bit)) sum = add(sum, point);
    }
    return sum;
  }

  private static BigInteger[] timesBase(BigInteger n) {
    BigInteger[] sum = IDENTITY;
    for (int bit = 0; bit < n.bitLength(); bit++) {
      if (n.testBit(bit)) sum = add(sum, BASE[bit]);
    }
    return sum;
  }

  /** Returns null unless it is on the curve. ZIP-215 accepts an encoding that is not canonical. */
  private static BigInteger[] decode(byte[] encoded) {
    BigInteger bits = littleEndian(encoded);
    BigInteger y = bits.clearBit(255).mod(P);
    BigInteger yy = times(y, y);
    BigInteger xx = times(yy.subtract(ONE), times(D, yy).add(ONE).modInverse(P));
    BigInteger x = xx.modPow(P.shiftRight(3).add(ONE), P);
    if (!times(x, x).equals(xx)) x = times(x, ROOT_OF_MINUS_ONE);
    if (!times(x, x).equals(xx)) return null;
    if (x.testBit(0) != bits.testBit(255)) x = x.negate().mod(P);
    return new BigInteger[] {x, y, ONE, times(x, y)};
  }

  private static byte[] encode(BigInteger[] point) {
    BigInteger inverse = point[2].modInverse(P);
    BigInteger y = times(point[1], inverse);
    return encode(times(point[0], inverse).testBit(0) ? y.setBit(255) : y);
  }

  private static byte[] encode(BigInteger n) {
    return reversed(Bytes.unsigned(n, 32));
  }

  private static BigInteger littleEndian(byte[] bytes) {
    return new BigInteger(1, reversed(bytes));
  }

  private static byte[] reversed(byte[] bytes) {
    byte[] out = new byte[bytes.length];
    for (int i = 0; i < out.length; i++) out[i] = bytes[out.length - 1 - i];
    return out;
  }
}
