/**
 * Kestrel's library for wallets and shops, for Node and browsers.
 *
 * Every value is plain JSON, with the names that docs/api.md gives, so any of them can be stored as it is.
 *
 * @packageDocumentation
 */
export type * from "./api.js";
export { provesAbsence, verifyAbsence } from "./absence.js";
export { signMoney, type ActFrame, type MoneyOrder } from "./act.js";
export { type Card, type CardTap, tapSigner } from "./card.js";
export { CardTill, type TapEvent, type TapStore } from "./card-till.js";
export type { Capture } from "./capture.js";
export { type Hold, holdKey, readHold } from "./hold.js";
export { homeKey } from "./home.js";
export { Client, type Config, type Order } from "./client.js";
export type { LevelOptions, Options, RequestOptions } from "./options.js";
export * from "./errors.js";
export { EthereumSigner } from "./ethereum-signer.js";
export type * from "./books.js";
export type * from "./index-api.js";
export { Index } from "./index-client.js";
export { isForbidden, newLogin } from "./login.js";
export { NO_FENCE, WITHDRAWAL } from "./fence.js";
export { Key } from "./key.js";
export { ALL_RIGHTS, type Grant, type Right, mandate } from "./grant.js";
export type { AccountKey, Keyring } from "./keyring.js";
export type { AccountKeys, Keys } from "./keys.js";
export { type Guardian, type KeyChange, keyChangeOf } from "./kind-keys.js";
export { formatAddress, formatAmount, parseAddress, parseAmount } from "./money.js";
export { followEpochs } from "./epochs.js";
export { type Committee, Network } from "./network.js";
export { type CaptureTerms, captureOf, sourceOf } from "./kind-capture.js";
export type { Part, PartOrder } from "./parts.js";
export { legs, postings, receivedBy, totalOf } from "./postings.js";
export { type SaleTerms, saleOf } from "./sale.js";
export type { Parent } from "./parent.js";
export { verifyBalance, verifyReceipt } from "./proof.js";
export { verifySeal } from "./seal-proof.js";
export { digestOf, purchaseId, signPayment, signPaymentAsync } from "./purchase.js";
export { recordKey, verifyRecord } from "./records.js";
export type { Refund } from "./refund.js";
export { type Payout, PayoutError, type PayoutOptions, type PayoutRow, type RowResult } from "./payout.js";
export { type SignedPurchase, signOffline } from "./relay.js";
export type { Sale } from "./request-new.js";
export type { PayOptions } from "./request-pay.js";
export {
  type Attempt,
  formatRequest,
  isReusable,
  parseRequest,
  paysRequest,
  purchaseOf,
  requestId,
} from "./request.js";
export {
  type PasskeyAssertion,
  type SignedTerms,
  type Signer,
  WebCryptoKey,
  accountOf,
  addressOf,
  onBehalfOf,
} from "./signer.js";
export type { Submitted } from "./submission.js";
export { safeToPayAfresh } from "./verdict.js";
export { transferId } from "./transfer.js";
export { type WebhookHeaders, verifyWebhook } from "./webhook.js";
export { signCase, type CaseOrder, type Freezes, type Seizure } from "./freeze.js";
export { P256Key } from "./p256.js";
export { Passkey, type PasskeyOptions, type SavedPasskey } from "./passkey.js";
