package kestrel.till;

/** How sure a receipt is. See docs/goods.md. */
public enum Level {
  /** The proposer has signed it. It can be revoked. */
  PROVISIONAL,
  /** A majority has voted for it. Hand over goods. */
  LOCKED,
  /** Its whole block is locked. */
  FINAL;

  boolean below(Level other) {
    return compareTo(other) < 0;
  }

  String wireName() {
    return name().toLowerCase(java.util.Locale.ROOT);
  }
}
