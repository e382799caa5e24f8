// Package api defines Kestrel's public JSON-RPC 2.0 interface: the methods,
// their parameters and results, the events of a subscription, and the errors.
// Nodes and clients share it. It holds values only.
//
// Every method takes one object of named parameters. docs/api.md describes them, and docs/index.md the values of an index.
package api

import (
	"slices"

	"kestrel/chain"
)

// The methods.
const (
	MethodNetwork     = "kestrel_network"     // NetworkParams → Network
	MethodStatus      = "kestrel_status"      // no parameters → Status
	MethodSend        = "kestrel_send"        // SendParams → Payment
	MethodPayment     = "kestrel_payment"     // PaymentParams → Payment
	MethodRequest     = "kestrel_request"     // RequestParams → Payment
	MethodBalance     = "kestrel_balance"     // BalanceParams → Balance
	MethodRecords     = "kestrel_records"     // RecordsParams → Records
	MethodBlock       = "kestrel_block"       // BlockParams → Block
	MethodEvidence    = "kestrel_evidence"    // no parameters → EvidenceList
	MethodGovernance  = "kestrel_governance"  // no parameters → Governance
	MethodAct         = "kestrel_act"         // ActParams → Payment
	MethodEpochs      = "kestrel_epochs"      // EpochsParams → Epochs
	MethodEnd         = "kestrel_end"         // EndParams → Epochs
	MethodSubscribe   = "kestrel_subscribe"   // SubscribeParams → Subscription; WebSocket only
	MethodUnsubscribe = "kestrel_unsubscribe" // UnsubscribeParams → true
	MethodTrace       = "kestrel_trace"       // TraceParams → Trace
	// MethodSpare says anew whether a connection is spare, as [SpareSubprotocol] does at first.
	MethodSpare = "kestrel_spare" // SpareParams → true
	// MethodDiscover describes all of these, as OpenRPC specifies.
	MethodDiscover = "rpc.discover"
	// MethodEvent is the notification that carries a subscription's events.
	MethodEvent = "kestrel_event"
)

// TokenSubprotocol is followed by a token in the WebSocket subprotocol by which a browser presents one.
const TokenSubprotocol = "kestrel.token."

// MaxLogins is the most that one call may carry. Each is the text of a [chain.Login].
const MaxLogins = 64

// AsOf is in every answer. It names the partial block that the answer reflects.
type AsOf struct {
	chain.Position
	// Stale is set when the node has reason to think that the chain has moved on without it.
	Stale bool `json:"stale"`
	// Slow is set while the node's own host delays what it shows. Its answers hold, but another node may have them sooner.
	Slow bool `json:"slow,omitzero"`
}

// NetworkParams asks which chain a node serves.
type NetworkParams struct {
	// Successor says that the caller knows of ends, and looks at the genesis's parent. A client that does not would take a
	// successor for the chain that it knew, and miss the loss. Set it only after CodeSuccessor.
	Successor bool `json:"successor,omitzero"`
}

// Network describes the chain that a node serves.
type Network struct {
	ChainID chain.Hash    `json:"chain_id"`
	Genesis chain.Genesis `json:"genesis"`
	AsOf    AsOf          `json:"as_of"`
}

// A Role is what kind of program a node is.
type Role string

// The roles.
const (
	RoleValidator Role = "validator"
	RoleReader    Role = "reader"
	RoleSliced    Role = "sliced"
)

// Status describes a node and its view of the chain.
type Status struct {
	Role Role `json:"role"`
	// Build is the version and commit of the node's program. Only callers who may read every account are told.
	Build string `json:"build,omitempty"`
	// Lane is the nearest lane: a validator's own, or the one at the root of a read node's tree.
	Lane chain.Validator `json:"lane"`
	// Voting says that a validator has caught up and takes part in the vote.
	Voting bool `json:"voting"`
	// AwaitsNote says that a validator does not know what its key has pledged, and waits for the others to vouch for its chain. None of them should stop meanwhile.
	AwaitsNote bool `json:"awaits_note,omitzero"`
	// WaitingFor lists the validators that are out of touch, while this one may not vote without hearing from more of them.
	WaitingFor []int `json:"waiting_for,omitempty"`
	// Upstream is whom a read node follows.
	Upstream string `json:"upstream,omitempty"`
	// Reason says why the node is stale.
	Reason       string          `json:"reason,omitempty"`
	Proposer     chain.Validator `json:"proposer"`
	NextProposer chain.Validator `json:"next_proposer"`
	// Slot is the head's. A wallet with a doubtful clock can set expiries from it.
	Slot   chain.Slot     `json:"slot"`
	Locked chain.Position `json:"locked"`
	Final  chain.Position `json:"final"`
	// Sealed is the end of the latest sealed block, if there is any. SealsPaused says why the latest final blocks are not being sealed.
	Sealed      chain.Position `json:"sealed,omitzero"`
	SealsPaused string         `json:"seals_paused,omitempty"`
	// Oldest is the seq of the oldest partial block in the node's history.
	Oldest uint64 `json:"oldest"`
	// Fork is set if the node has halted, to the seq at which it holds two conflicting certificates.
	Fork uint64 `json:"fork,omitzero"`
	// Ended says that the operators have ended the chain. Successor is the id of the one that goes on from it, once the node knows that.
	Ended     bool       `json:"ended,omitzero"`
	Successor chain.Hash `json:"successor,omitzero"`
	// Epoch is the latest that the node knows of. Restart is set if the operators have ever restarted the chain.
	Epoch   chain.Epoch `json:"epoch"`
	Restart *Restart    `json:"restart,omitempty"`
	// Limited says that the node shows this caller only the accounts that its token or its logins are for.
	Limited bool `json:"limited,omitzero"`
	// Key is the one with which a validator holds its seat. It is absent while it has none. A new key appears
	// only once the disk has the proof of its epoch, so the validator will never need the old one again.
	Key *chain.PublicKey `json:"key,omitempty"`
	// NextKey is set if a validator has loaded a new key, until the chain names it.
	NextKey *chain.PublicKey `json:"next_key,omitempty"`
	AsOf    AsOf             `json:"as_of"`
}

// SendParams hands a signed payment to any node.
type SendParams struct {
	Payment chain.Bytes `json:"payment"`
	// Wait holds the answer until the purchase reaches this level, this send is
	// dropped, or TimeoutMS has passed. Without it, the answer is the acceptance.
	Wait      chain.Level `json:"wait,omitzero"`
	TimeoutMS int         `json:"timeout_ms,omitzero"`
	Proof     bool        `json:"proof,omitzero"`
}

// An Acceptance is a validator's promise of a place in one of its sub-blocks.
type Acceptance struct {
	Lane chain.Validator `json:"lane"`
	Mark chain.Mark      `json:"mark"`
	// LastSlot is the last slot in which this send can take effect.
	LastSlot chain.Slot `json:"last_slot"`
}

// PaymentParams asks any node what became of a purchase.
type PaymentParams struct {
	ID chain.ID `json:"id,omitzero"`
	// Transaction, in place of ID, is the hash of an Ethereum transfer.
	Transaction chain.Hash `json:"transaction,omitzero"`
	// LastSlot, from an acceptance, also asks for the verdict on that send.
	LastSlot  chain.Slot  `json:"last_slot,omitzero"`
	Wait      chain.Level `json:"wait,omitzero"`
	TimeoutMS int         `json:"timeout_ms,omitzero"`
	Proof     bool        `json:"proof,omitzero"`
	// NotBefore asks for an answer that reflects at least the partial block with this seq.
	NotBefore uint64 `json:"not_before,omitzero"`
	// Cursor, from an answer with a provisional receipt, also asks whether that receipt has been revoked.
	Cursor Cursor `json:"cursor,omitempty"`
	// WhileStale lets the wait go on although the node is stale. It is for a client that has no current node to ask.
	WhileStale bool `json:"while_stale,omitzero"`
	// AfterEnd asks a node of an ended chain, which otherwise answers CodeEnded, what the successor has kept.
	AfterEnd bool `json:"after_end,omitzero"`
	// IgnoreParents lets a successor say expired of an id that an ended chain may have paid, in place of CodePruned. The caller asks that chain itself.
	IgnoreParents bool `json:"ignore_parents,omitzero"`
}

// A State is what a node knows of a purchase.
type State string

// The states.
const (
	// StateAccepted answers a send: a lane has taken it.
	StateAccepted State = "accepted"
	// StatePending means that a current node has not seen the purchase execute, and it still may.
	StatePending State = "pending"
	// StateProvisional, StateLocked and StateFinal come with a receipt, paid or declined.
	StateProvisional State = "provisional"
	StateLocked      State = "locked"
	StateFinal       State = "final"
	// StateDropped means that the send with this last slot will never take effect.
	// Another send of the same purchase still may.
	StateDropped State = "dropped"
	// StateExpired means that the purchase never executed and never will.
	StateExpired State = "expired"
	// StateCancelled means that a request's payee has cancelled it, and that this is locked. The id is the cancellation's.
	StateCancelled State = "cancelled"
	// StateUnknown means that the node will not guess: it is not current, or is a sliced one whose receipt has been revoked.
	StateUnknown State = "unknown"
)

var levelStates = [...]State{chain.Provisional: StateProvisional, chain.Locked: StateLocked, chain.Final: StateFinal}

// StateAt returns the state of a purchase whose receipt is at the level.
func StateAt(level chain.Level) State { return levelStates[level] }

// Level returns that of the state's receipt, or zero for a state without one.
func (s State) Level() chain.Level { return chain.Level(max(slices.Index(levelStates[:], s), 0)) }

// A Scope says what a no covers.
type Scope string

// The scopes.
const (
	// ScopeSend covers one send, and so does not mean "not paid". Nodes use it among themselves, and tell clients Detail.Refused.
	ScopeSend Scope = "send"
	// ScopePurchase covers the whole purchase, for good. It is safe to pay afresh.
	ScopePurchase Scope = "purchase"
)

// A Receipt is a chain.Receipt with its place in the chain.
type Receipt struct {
	chain.Receipt
	Seq   uint64 `json:"seq"`
	Block uint64 `json:"block"`
	Part  uint8  `json:"part"`
	Index uint32 `json:"index"`
	// Time is that of the receipt's block.
	Time Timestamp `json:"time"`
}

// Payment tells what became of a purchase.
type Payment struct {
	ID    chain.ID `json:"id"`
	State State    `json:"state"`
	// Scope is set if the purchase will never be paid: it has expired, or its decline is final.
	Scope      Scope               `json:"scope,omitempty"`
	Acceptance *Acceptance         `json:"acceptance,omitempty"`
	Receipt    *Receipt            `json:"receipt,omitempty"`
	Proof      *chain.ReceiptProof `json:"proof,omitempty"`
	// Cursor comes with a provisional receipt. Pass it in the next question, at any node, to hear of a revocation.
	Cursor Cursor `json:"cursor,omitempty"`
	// Revoked says that the receipt which came with the question's cursor has been taken back.
	// The other members describe what holds now, which may be a new receipt.
	Revoked bool `json:"revoked,omitzero"`
	AsOf    AsOf `json:"as_of"`
}

// BalanceParams asks for a balance. The level is final unless given; only a final one has a proof.
type BalanceParams struct {
	Account   chain.Address `json:"account"`
	Level     chain.Level   `json:"level,omitzero"`
	Proof     bool          `json:"proof,omitzero"`
	NotBefore uint64        `json:"not_before,omitzero"`
	// Logins are those of keys of the accounts concerned, for a node whose status is Limited.
	Logins []string `json:"logins,omitempty"`
}

// Balance is an account's balance. AsOf is the node's latest partial block at that level.
type Balance struct {
	Account chain.Address `json:"account"`
	// Balance is what the account can spend. It also owns what is Held.
	Balance chain.Amount        `json:"balance"`
	Held    chain.Amount        `json:"held,omitzero"`
	Flags   chain.Flags         `json:"flags,omitzero"`
	Level   chain.Level         `json:"level"`
	Proof   *chain.BalanceProof `json:"proof,omitempty"`
	AsOf    AsOf                `json:"as_of"`
}

// Governance is what administrative acts have decided, as of the latest final block.
type Governance struct {
	Governance *chain.Governance `json:"governance"`
	// RecordsSize is the bytes of all accounts' records, on which their free storage depends. Nodes of 0.4.0 leave it out.
	RecordsSize uint64 `json:"records_size,omitzero"`
	AsOf        AsOf   `json:"as_of"`
}

// ActParams asks which act used up a version of a subject. The answer is that act's final receipt, with its proof.
type ActParams struct {
	Subject string `json:"subject"`
	Version uint64 `json:"version"`
	// Logins are those of keys of the accounts concerned, for a node whose status is Limited.
	Logins []string `json:"logins,omitempty"`
}

// BlockParams asks for a block: the latest final one unless Number is given.
type BlockParams struct {
	Number    uint64 `json:"number,omitzero"`
	Receipts  bool   `json:"receipts,omitzero"`
	SubBlocks bool   `json:"sub_blocks,omitzero"`
	// Local forbids a read node to fetch sub-blocks that it does not hold.
	Local bool `json:"local,omitzero"`
	// Part, if set, is the only partial block whose receipts and sub-blocks are wanted. A whole block's can be too large for one answer.
	Part uint8 `json:"part,omitzero"`
}

// Fills reports whether the receipts and sub-blocks that are asked for include a partial block's.
func (p *BlockParams) Fills(h *chain.Header) bool { return p.Part == 0 || p.Part == h.Part }

// Block is a block, or as much of it as has been streamed.
type Block struct {
	Number uint64     `json:"number"`
	Slot   chain.Slot `json:"slot"`
	// Level is that of the last partial block given.
	Level    chain.Level `json:"level"`
	Partials []Partial   `json:"partials"`
	// Anchor leads from the block's closing partial block to a certificate, once it is final.
	Anchor *chain.Anchor `json:"anchor,omitempty"`
	AsOf   AsOf          `json:"as_of"`
}

// Partial is one partial block of a Block.
type Partial struct {
	Header      chain.Header       `json:"header"`
	Certificate *chain.Certificate `json:"certificate,omitempty"`
	Receipts    []chain.Receipt    `json:"receipts,omitempty"`
	// Marks and SubBlocks, each encoded as it was signed, together give Header.Contents.
	Marks     []chain.Mark  `json:"marks,omitempty"`
	SubBlocks []chain.Bytes `json:"sub_blocks,omitempty"`
}

// Evidence is two things that one validator signed and no honest one would.
type Evidence struct {
	Validator chain.Validator `json:"validator"`
	// Kind is "header", "sub_block" or "vote". docs/protocol.md gives each one's encoding.
	Kind   string      `json:"kind"`
	First  chain.Bytes `json:"first"`
	Second chain.Bytes `json:"second"`
}

// EvidenceList is all the evidence that a node holds.
type EvidenceList struct {
	Evidence []Evidence `json:"evidence"`
	// Forks holds conflicting certificates. It also has those of a past fork, which halts nobody.
	Forks []chain.Fork `json:"forks"`
	// Equivocations name the validators that have pledged or sealed both sides of a fork.
	Equivocations chain.Equivocations `json:"equivocations,omitempty"`
	AsOf          AsOf                `json:"as_of"`
}
