package kestrel.till;

/** The signatures of RFC 8032. An implementation must be safe for concurrent use. */
public interface Ed25519 {
  /** Needs nothing from the platform. It is not constant-time, which is enough for a key that can only send one purchase. */
  Ed25519 PORTABLE = new PortableEd25519();

  byte[] publicKey(byte[] seed);

  byte[] sign(byte[] seed, byte[] message);

  /** It may be stricter than the validators' rules (ZIP-215), since {@link #PORTABLE} checks again whatever it refuses. */
  boolean verify(byte[] publicKey, byte[] message, byte[] signature);
}
