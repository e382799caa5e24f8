// A seizure that names a payment, and so counts as its refund.

import { bytes32, fromHex, join, toHex, varint } from "./bytes.js";
import { MalformedError } from "./errors.js";
import type { Seizure } from "./freeze.js";
import { INDEX_POLL_MS } from "./indexed.js";
import { sourceOf } from "./kind-capture.js";
import { parseAddress } from "./money.js";
import { encodeEvidence, refundOf } from "./refund-evidence.js";
import { type Refundable, isBehind } from "./refundable.js";
import { sleep } from "./wait.js";

export async function namePayment(of: Refundable, order: Seizure): Promise<Seizure> {
  await of.find();
  if (!(await of.isCapped()))
    throw new MalformedError("before version 5 of the protocol, a seizure cannot name a payment");
  const [{ original, madeIn, payee }, { amount, reference }] = [of, order];
  if (parseAddress(order.to) !== sourceOf(original))
    throw new MalformedError("a refund can pay only the payment's payer");
  for (; ; await sleep(INDEX_POLL_MS, of.options.signal)) {
    const state = await of.state().catch((error) => (isBehind(error) ? undefined : Promise.reject(error)));
    if (!state) continue;
    if (BigInt(amount) > of.left(state.made)) throw of.exceeded(of.left(state.made));
    const evidence = { chain: madeIn, original, path: state.path };
    const { details } = refundOf(
      { ...original, chain_id: madeIn, payer: payee, amount, reference },
      evidence,
      state.book,
    );
    const parts = [fromHex(details!.raw), encodeEvidence(evidence)].map((part) => join(varint(part.length), part));
    return { ...order, refund: toHex(join(bytes32(original.id), ...parts)) };
  }
}
