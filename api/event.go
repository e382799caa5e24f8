package api

import "kestrel/chain"

// A Cursor says what a subscriber has been told. Any node can carry on from it.
// Clients treat it as opaque.
type Cursor string

// SubscribeParams opens a subscription. Every subscription gets every partial
// block's position, so that silence and a gap differ; the filter only chooses receipts.
type SubscribeParams struct {
	// Cursor resumes after the last event handled. Without it the subscription starts
	// after the node's latest final block, or after the final partial block FromSeq-1.
	Cursor  Cursor `json:"cursor,omitempty"`
	FromSeq uint64 `json:"from_seq,omitzero"`
	// Accounts keeps the receipts that any of these pays or is paid by, so an empty list keeps none.
	// Share keeps those of a share of all payees. If both are nil, all receipts are kept.
	// A list that may stay empty must therefore start as []chain.Address{}, not as nil.
	Accounts []chain.Address `json:"accounts,omitzero"`
	Share    *Share          `json:"share,omitempty"`
	// Payers makes a Share keep the receipts that its accounts pay, too. Shares then overlap. A node that implements only version 4 refuses it.
	Payers bool `json:"payers,omitzero"`
	// Spread goes with a Share. What these accounts are paid does not count for their own share. With Payers, every share keeps what they pay.
	Spread []chain.Address `json:"spread,omitempty"`
	// NoReceipts keeps none.
	NoReceipts bool `json:"no_receipts,omitzero"`
	// Signed adds the signed headers and the certificates, so that a client can verify the stream.
	Signed bool `json:"signed,omitzero"`
	// Quiet leaves out the partial blocks without receipts for this subscription, and most
	// locks and finals that cover none. A heartbeat comes after about 400 ms of silence.
	Quiet bool `json:"quiet,omitzero"`
	// AfterEnd asks a node of an ended chain, which otherwise answers CodeEnded, for the events up to the successor's base.
	AfterEnd bool `json:"after_end,omitzero"`
	// Logins are those of keys of the accounts concerned, for a node whose status is Limited.
	Logins []string `json:"logins,omitempty"`
}

// A Share is one of Of disjoint parts of all payees, for a processor that splits its shops among workers.
type Share struct {
	Index uint32 `json:"index"`
	Of    uint32 `json:"of"`
}

// MaxSpread is the most accounts that a share may leave to all shares.
const MaxSpread = 16

// ShareOf returns which of n shares holds the payee.
func ShareOf(payee chain.Address, n uint32) uint32 {
	return (uint32(payee[17])<<16 | uint32(payee[18])<<8 | uint32(payee[19])) % n
}

// Subscription answers SubscribeParams. Cursor is where the subscription starts.
type Subscription struct {
	Subscription uint64 `json:"subscription"`
	Cursor       Cursor `json:"cursor"`
	// Slot is that of the node's head, which AsOf names.
	Slot chain.Slot `json:"slot,omitzero"`
	AsOf AsOf       `json:"as_of"`
}

// UnsubscribeParams closes a subscription.
type UnsubscribeParams struct {
	Subscription uint64 `json:"subscription"`
}

// An EventType says what an Event's position means.
type EventType string

// The types of event.
const (
	// EventPartial shows the next partial block, with the receipts that pass the filter.
	EventPartial EventType = "partial"
	// EventLocked says that everything up to the position is locked.
	EventLocked EventType = "locked"
	// EventFinal says that everything up to the position, which closes a block, is final.
	EventFinal EventType = "final"
	// EventRevoked takes back everything after the position.
	EventRevoked EventType = "revoked"
	// EventHeartbeat repeats the position when nothing else happened, or when Stale changes.
	EventHeartbeat EventType = "heartbeat"
	// EventReset says that the node no longer has what follows the cursor. Events go on
	// after the position, which is final. Another node may have what lies between.
	EventReset EventType = "reset"
	// EventEnded closes the subscription. Error says why, and Cursor where to resume.
	EventEnded EventType = "ended"
)

// An Event is one step of a subscription.
type Event struct {
	Type     EventType      `json:"type"`
	Position chain.Position `json:"position"`
	// Slot is a partial block's. Against the head's, it tells the event's age across a halt.
	Slot chain.Slot `json:"slot,omitzero"`
	// Cursor resumes just after this event.
	Cursor Cursor `json:"cursor"`
	// Stale is set while the node is not current, or the event is old.
	Stale bool `json:"stale,omitzero"`
	// Slow is as in AsOf.
	Slow bool `json:"slow,omitzero"`
	// Late says that the client library has set Stale, for the event's age. The node had not.
	Late bool `json:"-"`
	// Skipped counts the partial blocks that a quiet subscription passed over since its last event.
	Skipped uint64 `json:"skipped,omitzero"`
	// Receipts are those shown, or in a revocation those taken back.
	Receipts []Receipt `json:"receipts,omitempty"`
	// Conflict is set in a reset if the node's chain contradicts what the cursor was told is locked or final.
	// That only happens after a fork, or if the cursor is from another network.
	Conflict bool `json:"conflict,omitzero"`
	// Kept is set in a reset if the node has the hashes to show that its chain holds all that the cursor was told is locked.
	Kept bool `json:"kept,omitzero"`
	// Incomplete is set in a revocation of partial blocks that this node never held. It
	// cannot list their receipts: all that the client was shown after the position are revoked.
	Incomplete  bool               `json:"incomplete,omitzero"`
	Header      *chain.Header      `json:"header,omitempty"`
	Certificate *chain.Certificate `json:"certificate,omitempty"`
	Error       *Error             `json:"error,omitempty"`
}

// Notification holds the parameters of MethodEvent.
type Notification struct {
	Subscription uint64 `json:"subscription"`
	Event        Event  `json:"event"`
}
