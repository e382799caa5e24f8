package kestrel.till;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;

/** A card's signatures, which the protocol writes as r and a low s. */
final class P256 {
  private static final BigInteger ORDER = new BigInteger("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551", 16);
  private static final byte[] GENERATOR = Bytes.unhex(
      "0x046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c2964fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5");
  private static final byte[] X509_PREFIX = Bytes.unhex("0x3059301306072a8648ce3d020106082a8648ce3d030107034200");

  private P256() {}

  static byte[] fromDer(byte[] der) {
    Cursor in = new Cursor(der);
    in.take(3);
    BigInteger r = new BigInteger(1, in.sized());
    in.take(1);
    BigInteger s = new BigInteger(1, in.sized());
    Check.that(Arrays.equals(der, der(r, s)) && s.compareTo(ORDER) < 0, "its signature is not in DER");
    return Bytes.join(Bytes.unsigned(r, 32), Bytes.unsigned(s.min(ORDER.subtract(s)), 32));
  }

  static boolean verify(byte[] key, byte[] message, byte[] signature) {
    BigInteger r = new BigInteger(1, Bytes.slice(signature, 0, 32));
    BigInteger s = new BigInteger(1, Bytes.slice(signature, 32, 64));
    if (key[0] != 4 || r.signum() == 0 || r.compareTo(ORDER) >= 0 || s.signum() == 0 || s.compareTo(ORDER.shiftRight(1)) > 0) return false;
    try {
      Signature verifier = Signature.getInstance("SHA256withECDSA");
      verifier.initVerify(KeyFactory.getInstance("EC").generatePublic(new X509EncodedKeySpec(Bytes.join(X509_PREFIX, key))));
      verifier.update(message);
      return verifier.verify(der(r, s));
    } catch (GeneralSecurityException | RuntimeException e) { // Providers differ in what they throw for a key that is off the curve.
      return false;
    }
  }

  /** Loads the platform's provider, which would otherwise come between the first card's signature and its saving. */
  static void warmUp() {
    byte[] one = Bytes.unsigned(BigInteger.ONE, 32);
    verify(GENERATOR, one, Bytes.join(one, one));
  }

  private static byte[] der(BigInteger r, BigInteger s) {
    byte[] integer = {2};
    return Bytes.join(Bytes.u8(0x30), Bytes.sized(Bytes.join(integer, Bytes.sized(r.toByteArray()), integer, Bytes.sized(s.toByteArray()))));
  }
}
