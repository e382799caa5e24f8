// What refunds and captures share: both find an earlier call's payment at an index.

import type { Level, ProvenReceipt, Purchase } from "./api.js";
import { ProofError } from "./errors.js";
import type { IndexedPayment } from "./index-api.js";
import type { Index } from "./index-client.js";
import { rank } from "./level.js";
import type { Network } from "./network.js";
import type { LevelOptions, Options } from "./options.js";
import { isPruned } from "./parent.js";
import type { Signer } from "./signer.js";
import { neverExecutes } from "./verdict.js";

/** The pause before asking an index again that is behind. */
export const INDEX_POLL_MS = 100;

/** What they need of a client. `confirm` is `wait`, but gives up once the nodes in reach have pruned the payment. */
export interface Chain {
  network: Network;
  time(options: Options): Promise<number>;
  pay(key: Signer, purchase: Purchase, options: LevelOptions): Promise<ProvenReceipt>;
  confirm(payment: IndexedPayment, level: Level): Promise<ProvenReceipt>;
}

/** Returns the proven receipt of a payment that an index lists, or the index's word if the nodes in reach have pruned it. */
export async function confirmIndexed(
  client: Chain,
  index: Pick<Index, "payment">,
  listed: IndexedPayment,
  level: Level,
  options: Options,
): Promise<IndexedPayment> {
  // An index must not pass its word off as proven.
  const { proof: _proof, seal: _seal, ...unproven } = listed as IndexedPayment & Partial<ProvenReceipt>;
  listed = unproven;
  try {
    const proven = await client.confirm(listed, level);
    const terms = ["amount", "reference", "payer", "payee", "refunds"] as const;
    const same = terms.every((term) => proven[term] === listed[term]) && proven.details?.raw === listed.details?.raw;
    if (same) return { ...listed, ...proven };
  } catch (error) {
    if (isPruned(error) && rank(listed.level) >= rank(level)) return listed;
    // An index calls a payment sealed only if it is asked at that level.
    const found = isPruned(error) && (await index.payment(listed.id, { level }, options).catch(() => undefined));
    if (found && rank(found.payment.level) >= rank(level)) return { ...listed, level: found.payment.level };
    if (!neverExecutes(error)) throw error;
  }
  throw new ProofError(`the index lists the payment ${listed.id} otherwise than the chain does`);
}
