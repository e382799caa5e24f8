import type { Balance, Hex, PaymentRequest, ProvenReceipt, Purchase, Records, RequestReceipt } from "./api.js";
import type { Network } from "./network.js";
import type { LevelOptions, Options } from "./options.js";
import type { Signer } from "./signer.js";

/** The calls of a `Client` that its longer operations are made of. */
export interface ClientCalls {
  readonly network: Network;
  time(options: Options): Promise<number>;
  balance(account: string, options: LevelOptions): Promise<Balance>;
  records(keys: Hex[], options: LevelOptions): Promise<Records>;
  provenRecord(key: Hex, options: Options): Promise<Records>;
  pay(key: Signer, purchase: Purchase, options: LevelOptions): Promise<ProvenReceipt>;
  waitForRequest(request: PaymentRequest, options: LevelOptions): Promise<RequestReceipt>;
}
