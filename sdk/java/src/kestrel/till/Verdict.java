package kestrel.till;

/** What a till may conclude about a tap. It is internal/verdict without rivals, other attempts and seals, which a tap never meets. */
enum Verdict {
  UNDECIDED, PAID, DECLINED, EXPIRED;

  /** The receipt's level is null if none is proven. A receipt outweighs an absence, and a decline could be revoked until it is final. */
  static Verdict of(Level wanted, Level receipt, boolean paid, boolean provenAbsent) {
    if (receipt == null) return provenAbsent ? EXPIRED : UNDECIDED;
    if (receipt.below(awaited(wanted, paid))) return UNDECIDED;
    return paid ? PAID : DECLINED;
  }

  /** The level at which a receipt decides. */
  static Level awaited(Level wanted, boolean paid) {
    return paid ? wanted : Level.FINAL;
  }
}
