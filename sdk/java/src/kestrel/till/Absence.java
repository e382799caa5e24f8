package kestrel.till;

import static kestrel.till.Bytes.slice;
import static kestrel.till.Bytes.u32;

import java.util.Arrays;
import java.util.List;

/** Proofs that a purchase has expired without being paid or declined, by docs/protocol.md. */
final class Absence {
  private static final int FINGERPRINT = 8;

  private Absence() {}

  static byte[] closedHash(Json closed) {
    return Tag.CLOSED.hash(u32(closed.get("from").number()), u32(closed.get("through").number()), closed.get("seconds").hash(), closed.get("lasting").hash());
  }

  static void verify(Network network, byte[] id, Json proof) {
    List<Header> headers = Network.headers(proof);
    Json closed = proof.get("closed"), state = proof.get("state");
    byte[] root = Tag.STATE.hash(state.get("closing").hash(), Bytes.u64(state.get("accounts").number()), proof.get("accounts_root").hash(),
        state.get("replay").hash(), state.get("governance").hash(), state.get("marks_standings").flag() ? Bytes.u8(1) : Bytes.NONE, closedHash(closed));
    long expiry = Bytes.number(slice(id, 0, 4)), through = closed.get("through").number();
    // Without the slot, retired keys could close a second of today in their own epoch.
    Check.that(Arrays.equals(root, headers.get(0).stateRoot) && through <= (headers.get(0).slot + 1) / 2, "the absence is not under the state root");
    Check.that(closed.get("from").number() <= expiry && expiry <= through, "the proof does not cover the expiry");
    Check.that(Arrays.equals(climb(slice(id, 0, 4 + FINGERPRINT), proof), closed.get("seconds").hash()), "its page is not the one that would list it");
    Check.that(network.verifyAnchor(headers, proof.get("certificate")) != Level.PROVISIONAL, "the state root is not certified");
  }

  private static byte[] climb(byte[] key, Json proof) {
    byte[] page = proof.get("page").bytes(), fingerprint = slice(key, 4, key.length);
    for (int at = 0; at < page.length; at += FINGERPRINT) {
      Check.that(!Arrays.equals(slice(page, at, at + FINGERPRINT), fingerprint), "its page lists the purchase");
    }
    List<Json> path = proof.get("path").list();
    Check.that(path.size() <= 8 * key.length, "the path is too long");
    byte[] node = page.length == 0 ? new byte[32] : Tag.FINGERPRINTS.hash(page);
    int depth = path.size();
    for (Json step : path) {
      byte[] sibling = step.hash();
      depth--;
      if (Bytes.isZero(node) && Bytes.isZero(sibling)) continue;
      node = (key[depth / 8] << depth % 8 & 0x80) != 0 ? Tag.BRANCH.hash(sibling, node) : Tag.BRANCH.hash(node, sibling);
    }
    return node;
  }
}
