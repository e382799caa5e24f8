// A shop cancels its request, and a wallet its use of a printed code. It follows the Go client's cancel.go.

import type { Hex, Level, PaymentRequest, ProvenReceipt, Purchase } from "./api.js";
import { bytes32 } from "./bytes.js";
import type { ClientCalls } from "./client-calls.js";
import {
  DeclinedError,
  DeniedError,
  ExpiredError,
  MalformedError,
  NO_ID,
  OldProtocolError,
  ProofError,
  RequestCancelledError,
  RequestExpiredError,
  RequestPaidError,
  UndecidedError,
} from "./errors.js";
import { Patience, WITHDRAWAL, firstFence } from "./fence.js";
import { cancellationOf } from "./kind-cancel.js";
import type { LevelOptions } from "./options.js";
import { isPruned } from "./parent.js";
import { totalOf } from "./postings.js";
import { lifetimeFor, marksRequest, purchaseId, randomSalt } from "./purchase.js";
import { recordKey } from "./records.js";
import { hasAttempts } from "./request-resolve.js";
import { requestId } from "./request.js";
import { saleOf, withSale } from "./sale.js";
import { type Signer, accountOf } from "./signer.js";

const CANCELS_TABLE = 14;

export const cancelKey = (request: PaymentRequest): Hex => recordKey(CANCELS_TABLE, bytes32(requestId(request)));

const atLeastLocked = (level: Level): Level => (level === "provisional" ? "locked" : level);
const expiryFor = (key: Signer, now: number) => Math.ceil((now + lifetimeFor(key)) / 1000);

/** Asking the time also tells of a switch. */
export async function checkFences(client: ClientCalls, signal: AbortSignal | undefined): Promise<void> {
  await client.time({ signal });
  if (!firstFence(client.network))
    throw new OldProtocolError("nothing can be cancelled before version 5 of the protocol");
}

/** Is `Client.cancelRequest`. */
export async function cancelRequest(
  client: ClientCalls,
  key: Signer,
  request: PaymentRequest,
  { level = "final", signal }: LevelOptions,
): Promise<ProvenReceipt> {
  if (!hasAttempts(request)) throw new MalformedError("only a request that is paid once can be cancelled");
  if (accountOf(key) !== request.payee.toLowerCase())
    throw new MalformedError(`the key is not that of the request's payee, ${request.payee}`);
  const options = { level: atLeastLocked(level), signal };
  const receipt = request.chain_id === client.network.chainId && (await cancel(client, key, request, options));
  if (receipt) return receipt;
  throw await client.waitForRequest(request, options).then(
    (paid) => new RequestPaidError(paid),
    (failure) => (failure instanceof RequestExpiredError ? failure : new UndecidedError(NO_ID, failure)),
  );
}

/** Gives nothing if the request is paid, or its time is up. */
async function cancel(
  client: ClientCalls,
  key: Signer,
  request: PaymentRequest,
  options: LevelOptions,
): Promise<ProvenReceipt | undefined> {
  await checkFences(client, options.signal);
  for (const patience = new Patience(() => {}); ; patience.bearExpiry()) {
    const now = await client.time({ signal: options.signal });
    if (now >= request.expiry * 1000) return undefined;
    try {
      return await client.pay(
        key,
        cancellationOf(request, Math.min(expiryFor(key, now), request.expiry), randomSalt()),
        options,
      );
    } catch (failure) {
      if (failure instanceof DeclinedError && failure.reason === "already_paid") return undefined;
      if (failure instanceof DeclinedError) throw stillOpen(failure);
      if (!(failure instanceof ExpiredError)) throw failure;
    }
  }
}

/** The cancellation's decline must not pass for a no about the request. */
function stillOpen({ message, reason, receipt }: DeclinedError): UndecidedError {
  const advice =
    reason === "insufficient_funds" ? `: ${receipt.payee} has never received money, so pay it any amount first` : "";
  return new UndecidedError(NO_ID, `it was not cancelled, because ${message}${advice}`);
}

/** What proves a node's word that a request is cancelled. */
export interface CancellationProofs {
  receipt(level: Level): Promise<ProvenReceipt>;
  /** Resolves if the record is proven at the level. */
  record(key: Hex): Promise<unknown>;
}

/** Throws a RequestCancelledError if the cancellation's receipt or record shows that. */
export async function proveCancelled(request: PaymentRequest, level: Level, prove: CancellationProofs): Promise<never> {
  const proven = await prove.receipt(atLeastLocked(level)).then(
    ({ id, expiry, salt }) => id === purchaseId(cancellationOf(request, expiry, salt)),
    (failure) =>
      isPruned(failure) &&
      prove.record(cancelKey(request)).then(
        () => true,
        () => false,
      ),
  );
  throw proven ? new RequestCancelledError() : new ProofError("the node calls the request cancelled");
}

/** Puts up a fence before a printed code's purchase. It throws a DeniedError if the key may not. */
export async function withdraw(
  client: ClientCalls,
  key: Signer,
  purchase: Purchase,
  signal: AbortSignal | undefined,
): Promise<void> {
  const { chain_id, payer, payee, reference } = purchase;
  const failure = await (async () => {
    if (!saleOf(purchase).fence || marksRequest(purchase.salt))
      return "only a use of a reusable request that names a fence can be called off";
    const expiry = expiryFor(key, await client.time({ signal }));
    const plain = { chain_id, payer, payee, amount: totalOf(purchase), reference, expiry, salt: randomSalt() };
    return client.pay(key, withSale(plain, { fence: WITHDRAWAL }), { signal });
  })().catch((error) => error);
  if (failure instanceof DeniedError) throw failure;
  // The withdrawal's fate is not the purchase's.
  if (!(failure instanceof DeclinedError && failure.reason === "withdrawn"))
    throw new UndecidedError(purchaseId(purchase), `it was not called off: ${failure}`);
}
