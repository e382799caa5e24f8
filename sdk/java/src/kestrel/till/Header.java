package kestrel.till;

import static kestrel.till.Bytes.join;
import static kestrel.till.Bytes.u64;
import static kestrel.till.Bytes.u8;

import java.util.Arrays;

/** A partial block's header, with its hash recomputed. */
final class Header {
  final long seq, block, slot, term, count;
  final boolean closes;
  final byte[] parent, receipts, stateRoot, signature, hash;

  Header(Json json) {
    seq = json.get("seq").number();
    block = json.get("block").number();
    slot = json.get("slot").number();
    term = json.get("term").number();
    count = json.get("count").number();
    closes = json.get("closes").flag();
    parent = json.get("parent").hash();
    receipts = json.get("receipts").hash();
    stateRoot = json.get("state_root").hash();
    signature = json.get("signature").bytes(64);
    hash = hashOf(json);
    Check.that(Arrays.equals(hash, json.get("hash").hash()), "a header has been altered");
  }

  static byte[] hashOf(Json h) {
    byte[] fields = join(u64(h.get("seq").number()), u64(h.get("block").number()), u8(h.get("part").number()), Bytes.flag(h.get("closes").flag()),
        u64(h.get("slot").number()), u64(h.get("term").number()), u64(h.get("index").number()), u8(h.get("next").number()),
        h.get("parent").hash(), h.get("ancestors").hash(), h.get("contents").hash(), Bytes.u32(h.get("count").number()), h.get("receipts").hash(),
        u64(h.get("state_block").number()), h.get("state_root").hash());
    Json version = h.get("version"), extension = h.get("extension");
    if (!version.exists() && !extension.exists()) return Tag.HEADER.hash(fields);
    return Tag.HEADER.hash(u8(version.number()), fields, extension.exists() ? extension.hash() : new byte[32]);
  }

  static long epochOf(long term) {
    return term >> 40;
  }
}
