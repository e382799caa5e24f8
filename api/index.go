package api

import (
	"fmt"
	"math/big"

	"kestrel/chain"
)

// This file holds the values of the index's HTTP API, which docs/index.md describes.

// IndexAsOf is in every answer of an index. It says how much of the chain the answer reflects.
type IndexAsOf struct {
	// Position is the latest partial block that the index holds, and Time is the time of its block.
	chain.Position
	Time Timestamp `json:"time,omitzero"`
	// Locked and Final are the seqs up to which the index has reached those levels.
	Locked uint64 `json:"locked"`
	Final  uint64 `json:"final"`
	// FinalTime is the time of the latest final block. The index holds every payment up to that time, as final.
	FinalTime Timestamp `json:"final_time,omitzero"`
	// Sealed and SealedTime are those of the latest block whose seal the index has verified. At that level, Final and FinalTime repeat them.
	Sealed     uint64    `json:"sealed,omitzero"`
	SealedTime Timestamp `json:"sealed_time,omitzero"`
	// SealsBehind is set at the level sealed when final payments have waited over two seconds for a seal. The answer lacks those.
	SealsBehind bool `json:"seals_behind,omitzero"`
	// BehindMS is how long ago a current node had nothing more than the index has now. It is nil if that is unknown.
	BehindMS *int64 `json:"behind_ms"`
	// Stale is set when the index may be more than two seconds behind. It then shows nothing provisional.
	Stale bool `json:"stale"`
	// Since is set if the index did not start at the genesis. It lacks the payments before that time.
	Since Timestamp `json:"since,omitzero"`
}

// IndexScope says which accounts an index holds. The zero value is all.
type IndexScope struct {
	Accounts []chain.Address `json:"accounts,omitempty"`
	Share    *Share          `json:"share,omitempty"`
	// Spread are in no share. Each share has its part of their payments: those with its own accounts.
	Spread []chain.Address `json:"spread,omitempty"`
}

// IsAll reports whether the scope is all accounts.
func (s *IndexScope) IsAll() bool { return len(s.Accounts) == 0 && s.Share == nil }

// IndexStatus describes an index.
type IndexStatus struct {
	ChainID chain.Hash `json:"chain_id"`
	// Currency is the chain's, such as EUR. It is empty if the genesis names none, or no node has answered yet.
	Currency string     `json:"currency,omitempty"`
	Scope    IndexScope `json:"scope"`
	// Limited says that the caller's token is for some accounts only. Scope then lists those of them that the index holds.
	Limited bool `json:"limited,omitzero"`
	// Payments counts the payments that the index holds, paid or declined. It is 0 if Limited is set.
	Payments uint64 `json:"payments"`
	// Problem says why the index is not following the chain, if it is not.
	Problem string `json:"problem,omitempty"`
	// Conflict says that the nodes' chain contradicts what the index holds as locked or final. It then answers with IndexConflict.
	Conflict bool `json:"conflict,omitzero"`
	// Ended says that the operators have ended the chain. The index then answers with IndexEnded. Successor is set once its nodes know one.
	Ended     bool       `json:"ended,omitzero"`
	Successor chain.Hash `json:"successor,omitzero"`
	// WebhooksHeld says that the index holds back those whose payments it cannot tell to stand.
	WebhooksHeld bool      `json:"webhooks_held,omitzero"`
	AsOf         IndexAsOf `json:"as_of"`
}

// An IndexedPayment is a receipt, paid or declined, with the level that it has reached.
type IndexedPayment struct {
	Receipt
	Level chain.Level `json:"level"`
	// ChainID is set only in a payment of an ended chain, which the present one has kept. Its seq and block are that chain's.
	ChainID chain.Hash `json:"chain_id,omitzero"`
	// Parts repeats the postings of a paid payment that has Details, for readers of JSON who cannot decode those.
	Parts []chain.Posting `json:"postings,omitempty"`
	// Whole repeats [chain.Purchase.Total] likewise, also if the payment was declined.
	Whole chain.Amount `json:"total,omitzero"`
	// Received is what a payment with Details gave the account whose history or webhook this is.
	Received *chain.Amount `json:"received,omitzero"`
	// Hold is the status of the hold that the payment has placed, and OfHold holds the terms of a capture or a release.
	Hold   *HoldStatus    `json:"hold,omitzero"`
	OfHold *chain.Capture `json:"of_hold,omitzero"`
	// OfKeys holds the terms of a change of keys. The kind of the details says which change it is.
	OfKeys *chain.KeyChange `json:"key_change,omitzero"`
	// IsRefund says that the member Refunds names an earlier, paid payment, and that this one goes from its payee
	// back to its payer. Anybody can name any payment, so without IsRefund this is a payment like any other.
	IsRefund bool `json:"is_refund,omitzero"`
	// Refunded, unless it is nil, is how much of this payment has been given back, by refunds of the level that was asked for.
	Refunded *Sum `json:"refunded,omitzero"`
	// RefundsIncomplete says that the index holds only some of a split's payees, and not its payer. Refunded, and any list of refunds, are only theirs.
	RefundsIncomplete bool `json:"refunds_incomplete,omitzero"`
}

// NoteReceived sets Received for an account.
func (p *IndexedPayment) NoteReceived(account chain.Address) {
	if !p.Details.IsZero() {
		received, _ := p.Flows(account)
		p.Received = &received
	}
}

// The states of a payment request.
const (
	RequestPaid    = "paid"    // somebody has paid it, at the level that was asked for
	RequestOpen    = "open"    // not yet; it may still be paid, so make no other for the order
	RequestExpired = "expired" // nobody paid it, and nobody can any more
)

// RequestStatus says whether a payment request is paid. An index that cannot know answers with an error instead.
type RequestStatus struct {
	State string `json:"state"`
	// Cancelled says that it has expired early, because its payee has cancelled it.
	Cancelled bool   `json:"cancelled,omitzero"`
	Currency  string `json:"currency,omitempty"`
	// Payment is the first that paid the request, and Refunded how much of that has been given back. Only a paid request has them.
	Payment  *IndexedPayment `json:"payment,omitempty"`
	Refunded *Sum            `json:"refunded,omitzero"`
	// Extra lists the later payments of the same request, by other payers. The payee has their money too, and may want to refund it.
	Extra []IndexedPayment `json:"extra,omitempty"`
	// MoreExtra says that Extra has only the first MostExtraPayments. The payee's history by reference has them all.
	MoreExtra bool      `json:"more_extra,omitzero"`
	AsOf      IndexAsOf `json:"as_of"`
}

// MostExtraPayments bounds RequestStatus.Extra, so that strangers cannot make that answer slow.
const MostExtraPayments = 20

// PaymentAnswer holds the payment that was asked for by its id.
type PaymentAnswer struct {
	Payment IndexedPayment `json:"payment"`
	AsOf    IndexAsOf      `json:"as_of"`
}

// A PaymentPage is one page of a list of payments.
type PaymentPage struct {
	Currency string           `json:"currency,omitempty"`
	Payments []IndexedPayment `json:"payments"`
	// Next is set if there are more. Repeat the query with it as the parameter "page".
	Next string    `json:"next,omitempty"`
	AsOf IndexAsOf `json:"as_of"`
}

// A RefundPage is one page of a payment's refunds.
type RefundPage struct {
	PaymentPage
	// Payment is the original, and Refunded the sum of its paid refunds on all pages.
	Payment  IndexedPayment `json:"payment"`
	Refunded Sum            `json:"refunded"`
}

// A TallyAnswer holds what one payee's next refund of a payment must show the ledger. The ledger declines the refund if it is out of date, or false.
type TallyAnswer struct {
	// Book holds the payment's tally, or is to begin with this refund.
	Book chain.RefundBook `json:"book"`
	Path chain.TallyPath  `json:"path"`
	// Epoch is the latest that the index has reached. It has every refund of the earlier ones.
	Epoch chain.Epoch `json:"epoch"`
	AsOf  IndexAsOf   `json:"as_of"`
}

// A Sum adds up amounts. Money can change hands many times, so unlike an amount a sum may pass 64 bits.
// JSON carries it as a string that counts millionths.
type Sum struct{ big.Int }

// MarshalJSON implements json.Marshaler.
func (s Sum) MarshalJSON() ([]byte, error) { return fmt.Appendf(nil, "%q", s.Int.String()), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (s *Sum) UnmarshalJSON(text []byte) error {
	if len(text) < 2 || text[0] != '"' {
		return fmt.Errorf("%w: a sum is a string of digits", chain.ErrMalformed)
	}
	return s.UnmarshalText(text[1 : len(text)-1])
}

// A Total counts and adds up some payments.
type Total struct {
	Count  uint64 `json:"count"`
	Amount Sum    `json:"amount"`
}

// DayTotals adds up an account's paid, final payments of one day.
type DayTotals struct {
	Date string `json:"date"`
	In   Total  `json:"in"`
	Out  Total  `json:"out"`
	// RefundsIn and RefundsOut are the parts of In and Out that are refunds, as IndexedPayment.IsRefund defines them.
	RefundsIn  Total `json:"refunds_in"`
	RefundsOut Total `json:"refunds_out"`
	// Complete says that the index holds the whole day, so that these totals will not change.
	Complete bool `json:"complete"`
	// RefundsIncomplete says that something which counts as a payment may be a refund of one from before the index's period.
	RefundsIncomplete bool `json:"refunds_incomplete,omitzero"`
}

// DailyTotals has an entry for every day that was asked for, the oldest first.
type DailyTotals struct {
	Currency string      `json:"currency,omitempty"`
	Days     []DayTotals `json:"days"`
	AsOf     IndexAsOf   `json:"as_of"`
}

// An IndexedBlock summarises as much of a block as the index holds.
type IndexedBlock struct {
	Number   uint64          `json:"number"`
	Time     Timestamp       `json:"time"`
	Proposer chain.Validator `json:"proposer"`
	// Hash is that of the last of its Parts partial blocks, and Level the level that this one has reached.
	Hash  chain.Hash  `json:"hash"`
	Parts int         `json:"parts"`
	Level chain.Level `json:"level"`
	// Payments counts those that the index holds, paid or declined.
	Payments uint64 `json:"payments"`
}

// BlockAnswer holds the block that was asked for by its number.
type BlockAnswer struct {
	Block IndexedBlock `json:"block"`
	AsOf  IndexAsOf    `json:"as_of"`
}

// A BlockPage is one page of the list of blocks, the newest first.
type BlockPage struct {
	Blocks []IndexedBlock `json:"blocks"`
	Next   string         `json:"next,omitempty"`
	AsOf   IndexAsOf      `json:"as_of"`
}

// SearchAnswer says what a text names. Exactly one of its first three members is set.
type SearchAnswer struct {
	Block   *IndexedBlock   `json:"block,omitempty"`
	Payment *IndexedPayment `json:"payment,omitempty"`
	Account *chain.Address  `json:"account,omitempty"`
	AsOf    IndexAsOf       `json:"as_of"`
}

// The reasons of an index's errors.
const (
	IndexInvalid      = "invalid_request" // 400
	IndexUnauthorized = "unauthorized"    // 401
	IndexForbidden    = "forbidden"       // 403: the token is for other accounts
	IndexNotFound     = "not_found"       // 404
	IndexNotHeld      = "not_held"        // 404: the account, or the time, is outside this index's scope
	IndexWrongChain   = "wrong_chain"     // 409: the index follows another chain than the question is about
	IndexConflict     = "conflict"        // 409: payments that the index holds as final may have been undone
	IndexEnded        = "chain_ended"     // 409: the operators have ended the chain, and the index has not adopted a successor
	IndexLost         = "lost"            // 410: the payment was of an ended chain, and the successor has not kept it
	IndexBehind       = "behind"          // 503: the index has not reached not_before, or is too far behind to say no
	IndexUnavailable  = "unavailable"     // 503: the database did not answer
)

// An IndexError is the member "error" in the body of an index's answer, if its HTTP status is 400 or more.
type IndexError struct {
	Reason  string `json:"reason"`
	Message string `json:"message"`
	// Parameter names the one that is at fault, if one is.
	Parameter string `json:"parameter,omitempty"`
	// AsOf is that of the IndexFailure. The client fills it in.
	AsOf *IndexAsOf `json:"-"`
}

func (e *IndexError) Error() string { return e.Reason + ": " + e.Message }

// IndexFailure is the body of an answer that is an error.
type IndexFailure struct {
	Error *IndexError `json:"error"`
	// AsOf comes with IndexNotFound, which is only true as of then, and with the IndexNotHeld of a look-up.
	AsOf *IndexAsOf `json:"as_of,omitempty"`
}

// A WebhookEndpoint is a URL that is told of the payments of one account, or of all the members of a group.
type WebhookEndpoint struct {
	ID      string        `json:"id,omitempty"`
	URL     string        `json:"url"`
	Account chain.Address `json:"account,omitzero"`
	Group   string        `json:"group,omitempty"`
	// Level is the one at which a payment is announced. The default is final.
	Level chain.Level `json:"level,omitzero"`
	// Secret is the key of the signatures. Only the answer that creates the endpoint has it.
	Secret string `json:"secret,omitempty"`
	// Paused says that the endpoint has answered 410, that its group is missing, or that the token that added it no longer covers it. Nothing is sent meanwhile.
	Paused bool `json:"paused,omitzero"`
}

// WebhookEndpoints lists an index's endpoints, without their secrets.
type WebhookEndpoints struct {
	Endpoints []WebhookEndpoint `json:"endpoints"`
}

// The states of a WebhookMessage.
const (
	MessagePending   = "pending"   // waiting for its level, or for its next attempt
	MessageDelivered = "delivered" // the endpoint answered with a status from 200 to 299
	MessageFailed    = "failed"    // every attempt failed; only a replay sends it again
	MessageCancelled = "cancelled" // its payment was revoked, so it is never sent again
)

// A WebhookMessage says what became of one webhook.
type WebhookMessage struct {
	// ID is the header webhook-id of every attempt.
	ID       string   `json:"id"`
	Sequence uint64   `json:"sequence"`
	Type     string   `json:"type"`
	Payment  chain.ID `json:"payment"`
	State    string   `json:"state"`
	Attempts int      `json:"attempts"`
	// Due is the time of the next attempt, and Problem what went wrong in the last one.
	Due     Timestamp `json:"due,omitzero"`
	Problem string    `json:"problem,omitempty"`
}

// A WebhookMessagePage is one page of an endpoint's messages, the newest first.
type WebhookMessagePage struct {
	Messages []WebhookMessage `json:"messages"`
	Next     string           `json:"next,omitempty"`
}

// WebhookReplay chooses messages to send again: one by its id, or those about payments from a time on.
type WebhookReplay struct {
	Message    string     `json:"message,omitempty"`
	From       *Timestamp `json:"from,omitzero"`
	OnlyFailed bool       `json:"only_failed,omitzero"`
}

// WebhookReplayed answers a WebhookReplay.
type WebhookReplayed struct {
	Messages uint64 `json:"messages"`
}
