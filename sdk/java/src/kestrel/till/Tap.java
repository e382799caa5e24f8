package kestrel.till;

import static kestrel.till.Bytes.join;
import static kestrel.till.Bytes.u8;

import java.util.Arrays;
import java.util.List;

/** What a card leaves behind: its consent to one purchase. Whoever steals it can only send that same purchase. */
public final class Tap {
  private static final int CARD_KEY = 8, FOR_ANOTHER_ACCOUNT = 128;

  final Purchase purchase;
  /** It was saved as one that nodes have refused, and that the shop was told of. It is never sent again. */
  boolean denied;
  /** It is settled, and was only saved so that a restarted till does not make the same attempt again. */
  boolean declined;
  private final byte[] card, stamp, signature, sendSeed, sendKey;

  Tap(Purchase purchase, byte[] card, byte[] stamp, byte[] signature, byte[] sendSeed, byte[] sendKey) {
    byte[] message = Tag.CARD.hash(Tag.ENDORSEMENT.hash(purchase.id, sendKey), stamp);
    Check.that(P256.verify(card, message, signature), "the card's signature is not of this tap");
    this.purchase = purchase;
    this.card = card;
    this.stamp = stamp;
    this.signature = signature;
    this.sendSeed = sendSeed;
    this.sendKey = sendKey;
  }

  /** Reads the form that the Go and TypeScript libraries save too. */
  static Tap restore(Json saved, Ed25519 ed25519) {
    byte[] seed = saved.get("send_seed").bytes(32);
    Tap tap = new Tap(Purchase.restore(saved.get("purchase")), saved.get("card").bytes(65), saved.get("stamp").bytes(16),
        saved.get("signature").bytes(64), seed, ed25519.publicKey(seed));
    tap.denied = saved.get("denied").flag();
    tap.declined = saved.get("declined").flag();
    return tap;
  }

  /** The arguments are a {@link TapMachine}'s, or null. */
  Json save(List<Json> earlier, Json shown) {
    return Json.object("purchase", purchase.save(), "card", card, "stamp", stamp, "signature", signature, "send_seed", sendSeed,
        "denied", denied ? true : null, "declined", declined ? true : null, "earlier", earlier, "shown", shown);
  }

  Tap asDenied() {
    Tap marked = new Tap(purchase, card, stamp, signature, sendSeed, sendKey);
    marked.denied = true;
    return marked;
  }

  Tap asDeclined() {
    Tap marked = new Tap(purchase, card, stamp, signature, sendSeed, sendKey);
    marked.declined = true;
    return marked;
  }

  boolean hasSignatureOf(Tap other) {
    return Arrays.equals(signature, other.signature);
  }

  boolean hasCardOf(Tap other) {
    return Arrays.equals(card, other.card);
  }

  byte[] payment(int lane, byte[] nonce, Ed25519 ed25519) {
    boolean own = Arrays.equals(purchase.payer, Bytes.slice(Tag.ADDRESS.hash(card), 12, 32));
    byte[] kind = own ? u8(CARD_KEY) : join(u8(CARD_KEY + FOR_ANOTHER_ACCOUNT), purchase.payer);
    byte[] sent = ed25519.sign(sendSeed, Tag.PAYMENT.hash(purchase.id, u8(lane), nonce));
    return join(purchase.chain, u8(lane), kind, card, signature, stamp, sendKey, nonce, purchase.terms, sent);
  }

  /** The purchase's id, by which the back office finds and refunds it. */
  public String id() {
    return Bytes.hex(purchase.id);
  }

  public String payer() {
    return Bytes.hex(purchase.payer);
  }

  /** The request's reference, which ties a tap to its order after a restart. */
  public String reference() {
    return purchase.reference;
  }

  /** When the tap dies, in seconds since 1970 by the chain's clock. */
  public long expiry() {
    return purchase.expiry;
  }
}
