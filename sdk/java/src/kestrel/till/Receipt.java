package kestrel.till;

import static kestrel.till.Bytes.u8;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** A proven receipt of a purchase that was paid or declined. */
final class Receipt {
  /** By number. */
  private static final List<String> REASONS = Arrays.asList(
      null, "insufficient_funds", "payer_reserve", "payee_reserve", "over_cap", "over_outstanding", "not_allowed", "payout_changed",
      "odd_amount", "request_too_old", "payer_frozen", "payee_frozen", "hold_closed", "capture_mismatch", "already_paid", "storage_reserve",
      "overtaken", "withdrawn", "request_cancelled", null, "refund_overtaken", null, null, null, "payout_date", "not_admitted");
  private static final int PAID = 1, DECLINED = 2, REASON_FOLLOWS = 8, LIFETIME_SLOTS = 120;

  final Level level;
  final Header header;
  /** Null if it was paid. */
  final String reason;

  private Receipt(Level level, Header header, String reason) {
    this.level = level;
    this.header = header;
    this.reason = reason;
  }

  /** The id and the payer are the caller's own, so a node's receipt adds only the lane and the outcome. */
  static Receipt verify(Network network, byte[] id, byte[] payer, Json receipt, Json proof) {
    List<Header> headers = Network.headers(proof);
    Header header = headers.get(0);
    byte[] root = climb(leaf(id, payer, receipt), proof.get("index").number(), header.count, proof.get("path").list());
    Check.that(Arrays.equals(root, header.receipts), "the receipt is not in the partial block");
    long slotsLeft = 2 * Bytes.number(Bytes.slice(id, 0, 4)) - 1 - header.slot; // Or retired keys could put it into their own epoch.
    Check.that(slotsLeft >= 0 && slotsLeft <= LIFETIME_SLOTS, "the purchase could not have executed in the partial block");
    Level level = network.verifyAnchor(headers, proof.get("certificate"));
    int reason = reasonOf(receipt);
    return new Receipt(level, header, reason == 0 ? null : nameOf(reason));
  }

  static byte[] leaf(byte[] id, byte[] payer, Json receipt) {
    int reason = reasonOf(receipt), outcome = reason == 0 ? PAID : DECLINED;
    Check.that(receipt.get("outcome").text().equals(reason == 0 ? "paid" : "declined"), "the receipt settles nothing");
    byte[] result = reason < 16 ? u8(outcome + 16 * reason) : Bytes.join(u8(outcome + REASON_FOLLOWS), u8(reason));
    return Tag.RECEIPT.hash(id, payer, u8(receipt.get("lane").number()), result);
  }

  /** The reasons of later versions end in their number. */
  private static int reasonOf(Json receipt) {
    if (!receipt.get("reason").exists()) return 0;
    String name = receipt.get("reason").text();
    if (REASONS.contains(name)) return REASONS.indexOf(name);
    Check.that(name.matches("\\w{1,60}_[1-9][0-9]{0,2}"), "the reason is unknown");
    return Integer.parseInt(name.substring(name.lastIndexOf('_') + 1));
  }

  /** Only the number is proven, so the node's name for it is not passed on. */
  private static String nameOf(int reason) {
    return reason < REASONS.size() && REASONS.get(reason) != null ? REASONS.get(reason) : "reason_" + reason;
  }

  static byte[] climb(byte[] leaf, long index, long count, List<Json> path) {
    Check.that(index < count, "the index is out of range");
    Iterator<Json> siblings = path.iterator();
    byte[] node = leaf;
    for (long at = index, width = count; width > 1; at /= 2, width = (width + 1) / 2) {
      if (at % 2 == 0 && at + 1 == width) continue;
      Check.that(siblings.hasNext(), "the path is too short");
      byte[] sibling = siblings.next().hash();
      node = at % 2 == 1 ? Tag.BRANCH.hash(sibling, node) : Tag.BRANCH.hash(node, sibling);
    }
    Check.that(!siblings.hasNext(), "the path is too long");
    return node;
  }
}
