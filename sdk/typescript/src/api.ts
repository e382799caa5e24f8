// The values of the JSON-RPC interface, as docs/api.md describes them.

/** `0x` and lower-case hexadecimal digits. */
export type Hex = `0x${string}`;

/** An account, in lower case. See `parseAddress` and `formatAddress`. */
export type Address = Hex;

/** A count of millionths of a unit: "1500000" is 1.50. See `parseAmount` and `formatAmount`. */
export type Amount = `${bigint}`;

/** How far a receipt can be trusted. Only a provisional one can be taken back. */
export type Level = "provisional" | "locked" | "final" | "sealed";

/** What a payment did when it executed. Only `paid` moved money. */
export type Outcome = "paid" | "declined" | "duplicate" | "void";

/** Why a payment was declined. Later versions of the protocol add reasons, so be ready for any other text. */
export type Reason =
  | "insufficient_funds"
  | "payer_reserve"
  | "payee_reserve"
  | "payer_frozen"
  | "payee_frozen"
  | "over_cap"
  | "over_outstanding"
  | "not_allowed"
  | "hold_closed"
  | "capture_mismatch"
  | "already_paid"
  | "overtaken"
  | "payout_date"
  | "not_admitted"
  | "withdrawn"
  | "request_cancelled"
  | "refund_overtaken"
  | "request_too_old"
  | "payout_changed"
  | "odd_amount"
  | "storage_reserve";

/** What a no covers: one send, or the whole purchase. */
export type Scope = "send" | "purchase";

/** Names a partial block. */
export interface Position {
  seq: number;
  block: number;
  part: number;
  hash: Hex;
}

/** The partial block that an answer reflects, and whether the chain may have moved on without the node. */
export interface AsOf extends Position {
  stale: boolean;
  /** The node's own host delays what it shows. Its answers hold, but another node may have them sooner. */
  slow?: boolean;
}

export interface Genesis {
  name: string;
  validators: Hex[];
  accounts: number;
  supply: Amount;
  accounts_hash: Hex;
  /** The version of the protocol in epoch 0, which is 1 if it is left out. `accounts_hash` covers it and `file_hash`. */
  protocol?: number;
  /** The oldest client that epoch 0 serves, if that is earlier than its version. `accounts_hash` covers it too. */
  oldest_client?: number;
  file_hash?: Hex;
  /** The currency's first smallest unit, if it has one. `accounts_hash` covers it too. */
  unit?: Amount;
  /** The Unix time from which validators refuse a first start, if there is one. `accounts_hash` covers it too. */
  begin_by?: number;
  /** The first limit on records, in bytes, unless it is the default. `accounts_hash` covers it too. */
  record_limit?: number;
  /** The code of the money, such as "EUR". */
  currency: string;
  /** The first values of those in `Governance`. */
  reserve: Amount;
  free_accounts_per_day: number;
  operators?: Hex[];
  /** Set in a successor, which begins with the ledger of an ended chain as it was at `base`. */
  parent?: {
    chain_id: Hex;
    genesis: Genesis;
    base: Header;
    ledger: Hex;
    /** All that the ended chain settled up to `base`, if it proved absence. */
    closed?: Closed;
    nonce: Hex;
    end: EndProof;
    act?: Act;
  };
}

/** Shows that the operators have ended a chain. */
export interface EndProof {
  act: Act;
  succession?: Act[];
}

/** A signed administrative act, such as an issue of money. `kind` and `version` repeat what `raw` says. */
export interface Act {
  kind: string;
  version: number;
  raw: Hex;
}

/** What administrative acts have decided. */
export interface Governance {
  operators: Hex[];
  succession: Act[];
  /** The keys that may freeze accounts and seize their money, if there are any. */
  compliance?: Hex[];
  /** The currency's smallest unit, if it has one. Amounts that are no multiple of it are declined. */
  unit?: Amount;
  /** The bytes of records at which no account can add any, unless that is the default of 8 GiB. */
  record_limit?: number;
  /** The bytes of all records, by the node's word. No act decides it, and nodes of 0.4.0 leave it out. */
  records_size?: number;
  /** The sum of all balances: that of the genesis, plus what was issued, minus what was redeemed. */
  supply: Amount;
  /** The least balance of an account that was opened beyond the free ones, until their number has grown to include it. */
  reserve: Amount;
  free_accounts_per_day: number;
  issuers: { address: Address; cap: Amount; outstanding: Amount }[];
  /** The version that the next act on each subject must name, and the digest and fate of the last. */
  versions: { subject: string; version: number; last: Hex; took_effect: boolean }[];
}

export interface Status {
  /** The node shows this caller only the accounts that its token or its keys are for. */
  limited?: boolean;
  role: "validator" | "reader" | "sliced";
  lane: number;
  voting: boolean;
  upstream?: string;
  reason?: string;
  proposer: number;
  next_proposer: number;
  /** The version and commit of the node's program, for callers who may read every account. */
  build?: string;
  slot: number;
  locked: Position;
  final: Position;
  /** The end of the latest sealed block, and why the latest final blocks are not being sealed, if so. */
  sealed?: Position;
  seals_paused?: string;
  oldest: number;
  /** Set if the node has halted, to the seq at which it holds two conflicting certificates. */
  fork?: number;
  /** Set if the operators have ended the chain, and then to the id of the one that goes on, once that is known. */
  ended?: boolean;
  successor?: Hex;
  /** The latest epoch that the node knows of. */
  epoch?: number;
  /** The key with which a validator holds its seat. It is absent while it has none. */
  key?: Hex;
  /** Set if the operators have ever restarted the chain. Whatever had followed `after` was undone. */
  restart?: { epoch: number; after: Position; act: Hex };
  as_of: AsOf;
}

/** Shows how an epoch began: the operators' act, and where the validators before certified it. */
export interface EpochProof extends ReceiptProof {
  act: Act;
  succession?: Act[];
  lane: number;
  expiry: number;
  /** In a restart, the signatures of validators that had stopped at its base. */
  consents?: Certificate["votes"];
  /** In a restart, its submitter's signature on the act and the consents. */
  submission?: Hex;
}

/** What a payer agrees to. */
export interface Terms {
  payer: Address;
  payee: Address;
  amount: Amount;
  reference: string;
  /** In seconds since 1970. */
  expiry: number;
  /** Eight random bytes, which keep two orders apart that agree in everything else. */
  salt: Hex;
  /** The id of the payment that this one gives back. That is its payer's claim: the ledger does not check it. */
  refunds?: Hex;
  /** The terms that only one kind of payment understands. `postings` says what such a payment moved. */
  details?: { kind: string; raw: Hex };
}

/** One movement of money. */
export interface Posting {
  from: Address;
  to: Address;
  amount: Amount;
  /**
   * Issued money comes from no account, and redeemed money goes to none. A noted leg only names accounts.
   * Held money stays in the account `from`: nobody has received it until it is captured.
   */
  type: "moved" | "issued" | "redeemed" | "noted" | "held" | "captured";
}

/** An order with its identity fixed. However often it is paid, the money moves at most once. It holds no secret. */
export interface Purchase extends Terms {
  chain_id: Hex;
  /** `JSON.stringify` adds the id, and no call takes terms that do not give it. */
  purchase_id?: Hex;
}

/**
 * A shop's request to be paid for one order. One from `newRequest` can be paid once, whoever pays.
 * See `formatRequest` and `parseRequest`.
 */
export interface PaymentRequest extends Omit<Purchase, "payer" | "refunds" | "details" | "purchase_id"> {
  /** `JSON.stringify` adds the id, and no call takes terms that do not give it. */
  request_id?: Hex;
  /** Eight random bytes, so that nobody can guess the request. It needs version 5 of the protocol. */
  nonce?: Hex;
  /** When it was made, in seconds since 1970, if it outlasts a purchase. */
  since?: number;
  /** The payer may add to the amount, which may then be zero. What is added goes to the payee. */
  open?: boolean;
  /** They come out of the amount, and go to other payees. */
  parts?: { payee: Address; amount: Amount }[];
  /** Asks for a hold that lasts so long beyond its purchase's expiry. */
  hold_seconds?: number;
}

/** A signed Ethereum transaction that moves value. */
export interface Transfer {
  hash: Hex;
  nonce: number;
  raw: Hex;
}

/** What one payment did. */
export interface Execution extends Terms {
  id: Hex;
  /** The address of the key that signed, unless that was the payer's first. A proof of the receipt does not cover it. */
  signer?: Address;
  lane: number;
  outcome: Outcome;
  /** Set if the outcome is `declined`. A proof of the receipt covers it. */
  reason?: Reason;
  /** Set if an Ethereum wallet paid. Such a payment has no reference. */
  transfer?: Transfer;
  /** Set for an administrative act. The payer of an issue and the payee of a redemption are zeros, and no account. */
  act?: Act;
}

/** What one payment did, and where in the chain. */
export interface Receipt extends Execution {
  seq: number;
  block: number;
  part: number;
  index: number;
  /** That of its block, in milliseconds since 1970: `new Date(receipt.time)`. */
  time: number;
}

/** A receipt that has been checked against the validators' keys. Anyone can check its proof again. */
export interface ProvenReceipt extends Receipt {
  level: Level;
  proof: ReceiptProof;
  /** Set at the level sealed, and checked. If one of its handovers has a waiver, it is weaker than usual. */
  seal?: SealProof;
  /** Set only if the purchase is of an ended chain, which the present one has kept. */
  chain_id?: Hex;
}

/**
 * The receipt of a lasting request's payment, in a block that the nodes have pruned. The ledger's record of it has been
 * checked against the validators' keys instead.
 */
export interface RecordedReceipt
  extends Execution, Partial<Record<"proof" | "block" | "part" | "index" | "chain_id", undefined>> {
  seq: number;
  time: number;
  level: "final" | "sealed";
  seal?: SealProof;
  record: Records;
}

export type RequestReceipt = ProvenReceipt | RecordedReceipt;

/** A step of `Client.track` which says that the purchase is not paid after all. It may yet be paid again. */
export interface Revocation {
  level: "revoked";
  id: Hex;
  /** The receipt that has been taken back. */
  revoked: ProvenReceipt;
}

/** One step of a tracked purchase. */
export type Progress = ProvenReceipt | Revocation;

export interface Header extends Position {
  /** That of the protocol, from version 5 on. */
  version?: number;
  closes: boolean;
  slot: number;
  term: number;
  index: number;
  next: number;
  parent: Hex;
  ancestors: Hex;
  contents: Hex;
  count: number;
  receipts: Hex;
  state_block: number;
  state_root: Hex;
  /** Commits to whatever later versions add. It is left out if it is zero. */
  extension?: Hex;
  signature: Hex;
}

export interface Ballot {
  term: number;
  seq: number;
  hash: Hex;
}

export interface Certificate extends Ballot {
  votes: { voter: number; signature: Hex }[];
}

/** Leads from a partial block, child by child, to the one that is certified. */
export interface Anchor {
  headers: Header[];
  certificate?: Certificate;
}

export interface ReceiptProof extends Anchor {
  index: number;
  path: Hex[];
}

export interface Account {
  address: Address;
  balance: Amount;
  nonce: number;
  /** It has held money, records or flags. This is set only if the state has `marks_standings`. */
  has_standing?: boolean;
}

export interface BalanceProof extends Anchor {
  page: Account[];
  page_index: number;
  path: Hex[];
  state: LedgerState;
  /** Leads to the account's held money and flags, if it has any. */
  standing?: RecordPath;
}

export interface LedgerState {
  /** The pages show which accounts have a standing, as they do from version 4 of the protocol. */
  marks_standings?: boolean;
  closing: Hex;
  accounts: number;
  replay: Hex;
  governance: Hex;
  /** The hash of `Closed`, from version 5 of the protocol. */
  closed?: Hex;
}

/** What proofs of absence rest on: the roots of all that was settled with the expiries `from` to `through`, and of the paid links. */
export interface Closed {
  from: number;
  through: number;
  seconds: Hex;
  lasting: Hex;
}

/** Shows that a purchase was never settled, or a request never paid. One about an ended chain has no headers. */
export interface AbsenceProof extends Anchor {
  closed: Closed;
  page: Hex;
  path: Hex[];
  state?: LedgerState;
  accounts_root?: Hex;
}

/** The answer of `kestrel_absence`. It counts only once `verifyAbsence` has passed it. */
export interface Absence {
  proof: AbsenceProof;
  as_of: AsOf;
}

/** A piece of state that outlasts a payment, such as a hold or an account's key. */
export interface LedgerRecord {
  key: Hex;
  owner: Address;
  /** The second from which the record counts as absent. */
  deadline?: number;
  value: Hex;
}

export interface RecordPath {
  page: Hex;
  row: number;
  page_path: Hex[];
  size: number;
  count: number;
  live: Hex;
  segment: number;
  segments: number;
  segment_path: Hex[];
  memory: Hex;
}

export interface RecordProof extends Anchor {
  path: RecordPath;
  state: LedgerState;
  accounts_root: Hex;
}

export interface Records {
  /** Those that exist, in the order of the keys. */
  records: LedgerRecord[];
  level: Level;
  proof?: RecordProof;
  as_of: AsOf;
}

export interface Acceptance {
  lane: number;
  mark: { epoch: number; number: number };
  last_slot: number;
}

/** What a node knows of a purchase. */
export interface Payment {
  id: Hex;
  state: Level | "accepted" | "pending" | "dropped" | "expired" | "cancelled" | "unknown";
  scope?: Scope;
  acceptance?: Acceptance;
  receipt?: Receipt;
  proof?: ReceiptProof;
  /** Comes with a provisional receipt. Pass it in the next question, at any node, to hear of a revocation. */
  cursor?: string;
  /** The receipt that came with the question's cursor has been taken back. */
  revoked?: boolean;
  as_of: AsOf;
}

export interface Balance {
  account: Address;
  /** What the account can spend. */
  balance: Amount;
  /** What it owns beside that, unless that is nothing. */
  held?: Amount;
  flags?: number;
  level: Level;
  proof?: BalanceProof;
  as_of: AsOf;
}

export interface BlockParams {
  /** The latest final block unless given. */
  number?: number;
  receipts?: boolean;
  sub_blocks?: boolean;
  /** Give only sub-blocks that this node holds itself. */
  local?: boolean;
  /** Give the receipts and sub-blocks of this partial block only. A whole block's can be too large for one answer. */
  part?: number;
}

export interface Block {
  number: number;
  slot: number;
  level: Level;
  partials: { header: Header; certificate?: Certificate; receipts?: Execution[]; sub_blocks?: Hex[] }[];
  anchor?: Anchor;
  as_of: AsOf;
}

export interface SubscribeParams {
  /** Carry on after the event that had this cursor. */
  cursor?: string;
  /** Or start at this partial block. With neither: after the latest final block. */
  from_seq?: number;
  /** Keep the receipts that any of these pays or is paid by. An empty list keeps none. */
  accounts?: string[];
  /** Or keep those of one share of all payees. */
  share?: { index: number; of: number };
  /** Makes the share keep the receipts that its accounts pay, too. Shares then overlap. */
  payers?: boolean;
  /** What these accounts are paid does not count for their share. With `payers`, every share keeps what they pay. */
  spread?: string[];
  no_receipts?: boolean;
  /** Add the headers and certificates. */
  signed?: boolean;
  /** Leave out the events that do not concern these accounts. */
  quiet?: boolean;
}

/** One step of the chain, as `Client.follow` yields it. */
export interface ChainEvent {
  type: "partial" | "locked" | "final" | "revoked" | "heartbeat";
  position: Position;
  /** That of a partial block. */
  slot?: number;
  /** Resumes just after this event, at any node. */
  cursor: string;
  /** Set while no current node is in reach. */
  stale?: boolean;
  /** As in `AsOf`. */
  slow?: boolean;
  skipped?: number;
  /** Those shown, or in a revocation those taken back. */
  receipts?: Receipt[];
  /** A revocation's list lacks some: everything that you were shown after the position is revoked. */
  incomplete?: boolean;
  header?: Header;
  certificate?: Certificate;
}

/** An event as a node sends it. */
export interface NodeEvent extends Omit<ChainEvent, "type"> {
  type: ChainEvent["type"] | "reset" | "ended";
  /** Set in a reset if the node's chain contradicts what the cursor was told is locked or final. */
  conflict?: boolean;
  /** Set in a reset if the node has the hashes to show that its chain holds all that the cursor was told is locked. */
  kept?: boolean;
  error?: ErrorObject;
}

export type Retry = "never" | "later" | "elsewhere";

export interface ErrorObject {
  code: number;
  message: string;
  data?: {
    reason: string;
    retry: Retry;
    retry_after_ms?: number;
    chain_full?: boolean;
    refused?: boolean;
    scope?: Scope;
    as_of?: AsOf;
  };
}

/** The signatures of more than two thirds of the validators on the header that closes a block. */
export interface Seal {
  stage: "seal";
  header: Header;
  votes: Certificate["votes"];
}

/** The votes by which the validators of one epoch let those of the next seal. */
export interface Handover {
  epoch: number;
  votes: Certificate["votes"];
  /** Set if the operators have let a majority's votes do. Across this change, seals withstand only about a sixth of the validators. */
  waiver?: EndProof;
}

export interface SealProof {
  seal: Seal;
  /** Leads from an earlier partial block to the sealed header. */
  ancestor?: { seq: number; hash: Hex; path: Hex[] };
  handovers?: Handover[];
}
