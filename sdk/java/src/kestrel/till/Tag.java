package kestrel.till;

/** What a hash is for. */
enum Tag {
  GENESIS(1), ADDRESS(2), PURCHASE(3), PAYMENT(4), HEADER(7), PROPOSAL(8), VOTE(9), RECEIPT(10), BRANCH(11), STATE(14),
  ACT(15), ACT_ID(16), SUCCESSION(18), CONSENT(19), SUBMISSION(20), ENDORSEMENT(40), CARD(42), REQUEST(48), CODE(52),
  FINGERPRINTS(60), CLOSED(61);

  private final int number;

  Tag(int number) {
    this.number = number;
  }

  byte[] hash(byte[]... parts) {
    return Bytes.digest("SHA-256", Bytes.u8(number), Bytes.join(parts));
  }
}
