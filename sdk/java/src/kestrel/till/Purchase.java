package kestrel.till;

import static kestrel.till.Bytes.join;
import static kestrel.till.Bytes.sized;
import static kestrel.till.Bytes.u32;
import static kestrel.till.Bytes.u64;
import static kestrel.till.Bytes.u8;

import java.math.BigInteger;
import java.util.Arrays;

/** What a payer agrees to: a plain purchase, a sale or a hold. */
final class Purchase {
  static final int SALE = 1, HOLD = 2;
  private static final int HAS_DETAILS = 127;
  /** Follows the salt of a saved purchase that has details, so that a program which knows no details refuses it. */
  private static final String DETAILS_MARK = "/v2";

  final byte[] chain, payer, payee, salt, details, terms, id;
  final BigInteger amount;
  final String reference;
  final long expiry;

  Purchase(byte[] chain, byte[] payer, byte[] payee, BigInteger amount, String reference, long expiry, byte[] salt, byte[] details) {
    this.chain = chain;
    this.payer = payer;
    this.payee = payee;
    this.amount = amount;
    this.reference = reference;
    this.expiry = expiry;
    this.salt = salt;
    this.details = details;
    int size = details.length;
    Check.that(size == 0 || (details[0] == SALE || details[0] == HOLD) && size < 400, "a card pays only a purchase, a sale or a hold");
    byte[] leb128 = size < 128 ? u8(size) : join(u8(size & 127 | 128), u8(size >> 7));
    byte[] extra = size == 0 ? Bytes.NONE : join(u8(HAS_DETAILS), leb128, details);
    terms = join(payee, u64(amount), u32(expiry), salt, extra, sized(checkReference(reference)));
    id = id(expiry, Tag.PURCHASE.hash(chain, payer, terms));
  }

  static byte[] id(long expiry, byte[] hash) {
    return join(u32(expiry), Bytes.slice(hash, 4, 29), Bytes.utf8("pay"));
  }

  static byte[] checkReference(String reference) {
    byte[] bytes = Bytes.utf8(reference);
    Check.that(bytes.length <= 64 && Bytes.text(bytes).equals(reference), "a reference is at most 64 bytes of UTF-8");
    for (char c : reference.toCharArray()) {
      boolean control = c < 0x20 || c >= 0x7f && c <= 0x9f || c >= 0x2028 && c <= 0x202e || c >= 0x2066 && c <= 0x2069;
      Check.that(!control, "a reference may not have control characters");
    }
    return bytes;
  }

  static Purchase restore(Json saved) {
    Json details = saved.get("details");
    Purchase purchase = new Purchase(
        saved.get("chain_id").hash(), saved.get("payer").bytes(20), saved.get("payee").bytes(20), saved.get("amount").amount(),
        saved.get("reference").text(), saved.get("expiry").number(), Bytes.unhex(saved.get("salt").text().replaceFirst(DETAILS_MARK + "$", ""), 8),
        details.exists() ? details.get("raw").bytes() : Bytes.NONE);
    Check.that(Arrays.equals(purchase.id, saved.get("purchase_id").hash()), "the saved purchase has been altered");
    return purchase;
  }

  Json save() {
    Json kind = details.length == 0 ? null : Json.object("kind", details[0] == HOLD ? "hold" : "sale", "raw", details);
    return Json.object("chain_id", chain, "payer", payer, "payee", payee, "amount", amount.toString(), "reference", reference,
        "expiry", expiry, "salt", Bytes.hex(salt) + (kind == null ? "" : DETAILS_MARK), "details", kind, "purchase_id", id);
  }
}
