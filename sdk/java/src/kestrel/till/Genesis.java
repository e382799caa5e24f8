package kestrel.till;

import static kestrel.till.Bytes.NONE;
import static kestrel.till.Bytes.join;
import static kestrel.till.Bytes.u32;
import static kestrel.till.Bytes.u64;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** A genesis, and the chain id that it hashes to. */
final class Genesis {
  final byte[] chain;
  final Committee committee = new Committee();

  Genesis(Json json) {
    committee.protocol = json.get("protocol").number(1);
    long oldest = json.get("oldest_client").number(0);
    committee.oldestClient = oldest == 0 ? committee.protocol : oldest;
    committee.keys = keys(json.get("validators"));
    committee.operators = Collections.singletonList(keys(json.get("operators")));
    byte[] accounts = json.get("accounts_hash").hash();
    if (json.get("protocol").exists() || oldest != 0) {
      Json unit = json.get("unit"), beginBy = json.get("begin_by"), limit = json.get("record_limit");
      byte[] covered = Tag.GENESIS.hash(json.get("file_hash").hash(), Bytes.u16(oldest), Bytes.u16(committee.protocol),
          unit.exists() ? u64(unit.amount()) : NONE, beginBy.exists() ? u32(beginBy.number()) : NONE,
          limit.exists() ? join(Bytes.u8(1), u64(limit.number())) : NONE);
      Check.that(Arrays.equals(covered, accounts), "the genesis's accounts_hash does not cover its protocol");
    }
    byte[] name = Bytes.utf8(json.get("name").text());
    chain = Tag.GENESIS.hash(u32(name.length), name, encode(committee.keys), u64(json.get("accounts").number()), u64(json.get("supply").amount()),
        accounts, Bytes.sized(Bytes.utf8(json.get("currency").text())), u64(json.get("reserve").amount()),
        u32(json.get("free_accounts_per_day").number()), encode(committee.operators.get(0)), parentage(json.get("parent")));
  }

  private static List<String> keys(Json list) {
    List<String> keys = new ArrayList<>();
    for (Json key : list.list()) keys.add(Bytes.hex(key.hash()));
    Check.that(keys.size() <= 128, "the genesis has too many keys");
    return keys;
  }

  private static byte[] encode(List<String> keys) {
    byte[] list = u32(keys.size());
    for (String key : keys) list = join(list, Bytes.unhex(key));
    return list;
  }

  /** A till reads nothing of a successor's parent, so it only hashes it. */
  private static byte[] parentage(Json parent) {
    if (!parent.exists()) return NONE;
    Json closed = parent.get("closed");
    return join(parent.get("chain_id").hash(), parent.get("base").get("hash").hash(), parent.get("ledger").hash(), parent.get("nonce").hash(),
        closed.exists() ? Absence.closedHash(closed) : NONE);
  }
}
