// The hash by which the state root commits to what acts have decided.

import type { Governance, Hex } from "./api.js";
import { Tag, bytes20, bytes32, flag, fromHex, hash, join, millionths, toHex, u32, u64, u8 } from "./bytes.js";
import { strictly } from "./merkle.js";

const list = <T>(items: readonly T[] | null | undefined, encode: (item: T) => Uint8Array) =>
  join(u32(items?.length ?? 0), ...(items ?? []).map(encode));

/** Throws a ProofError if a member has the wrong form. */
export function governanceHash(g: Governance): Hex {
  const has = (name: string) => g.versions.some(({ subject }) => subject === name);
  return strictly(() =>
    toHex(
      hash(
        Tag.governance,
        list(g.operators, bytes32),
        list(g.succession, ({ raw }) => fromHex(raw)),
        join(millionths(g.supply), millionths(g.reserve), u32(g.free_accounts_per_day)),
        list(g.issuers, (i) => join(bytes20(i.address), millionths(i.cap), millionths(i.outstanding))),
        list(g.versions, ({ subject, version, last, took_effect }) => {
          const name = new TextEncoder().encode(subject);
          return join(u8(name.length), name, u64(BigInt(version)), bytes32(last), flag(took_effect));
        }),
        has("compliance") ? list(g.compliance, bytes32) : new Uint8Array(),
        has("unit") ? millionths(g.unit ?? "0") : new Uint8Array(),
      ),
    ),
  );
}
