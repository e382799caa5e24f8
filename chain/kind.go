package chain

import (
	"fmt"
	"slices"
)

// A Kind is what a payment asks for. Its [Scheme] says who signed, and its receipt's postings what happened.
//
// Each kind has one file and one row in kinds. Every function may be nil. CONTRIBUTING.md walks through a new kind.
type Kind struct {
	Name string
	// Guard is what keeps the payment from executing twice.
	Guard Guard

	// Code opens the kind's [Details], and is part of the protocol. It is 0 if the kind has none.
	Code uint8
	// MaxDetails is the most bytes that the details can have.
	MaxDetails int
	// WellFormed reports whether details can be read. The other functions see no others.
	WellFormed func(details string) bool

	// Allowed reports whether a version of the protocol has the kind. Without it every version does.
	Allowed func(Rules) bool
	// Identity returns the terms that the id is made from, if not all. Of payments with one id, only one executes.
	Identity func(Purchase) Purchase
	// Check refuses terms that no state could allow. Lanes refuse such a payment, and in a block it is void.
	Check func(*Purchase) error
	// CheckIn follows Check, for terms that only some versions refuse.
	CheckIn func(*Purchase, Rules) error
	// Leg returns the movement number i that is asked for, from 0, or false after the last. There is at least one.
	// It is also given terms that fail Check. Without it there is one leg: the amount, from the payer to the payee.
	Leg func(r *Receipt, i int) (Posting, bool)
	// Execute decides a payment that has passed Check, and is neither expired nor a duplicate. If its
	// outcome is Void, it must have changed nothing. Without it the outcome is that of [Ledger.Post].
	// It may be called more than once for a payment, and for several side by side.
	Execute func(Ledger, *Receipt) (Outcome, Reason)
	// Reads appends the keys of records that Execute will probably read or write, so that the ledger can fetch them early.
	Reads func([]RecordKey, *Receipt) []RecordKey
	// Right is what the key that signs must have, if not [MayPay].
	Right Rights
	// Spending returns what counts against that key's limits, and whose it would be. Without it that is every leg.
	Spending func(View, *Receipt) []Part
	// Describe says in a few words what the legs do not show.
	Describe func(*Receipt) string
}

var kinds = []*Kind{&purchaseKind, &refundKind, &uncappedRefundKind, &transferKind, &actKind, &saleKind, &holdKind, &captureKind, &releaseKind, &cancelKind, &payoutKind, &setHomeKind, &admitKind, &removeKind}

// kindsByCode has the kinds with details. Their functions refer to it, so only init can fill it.
var kindsByCode [256]*Kind

func init() {
	for _, kind := range kinds {
		if kind.Code != 0 {
			kindsByCode[kind.Code] = kind
		}
	}
}

// RegisterKind adds a row to the table of kinds, so that a test can try one that the protocol lacks.
// Call it only from an init function.
func RegisterKind(kind *Kind) {
	if slices.ContainsFunc(kinds, func(k *Kind) bool { return k.Code == kind.Code || k.Name == kind.Name }) {
		panic(fmt.Sprintf("chain: the name %q or the code %d is taken", kind.Name, kind.Code))
	}
	kinds, kindsByCode[kind.Code] = append(kinds, kind), kind
}

// A Guard is a way to keep a payment from executing twice.
type Guard uint8

// The guards.
const (
	// ByID means that the ledger remembers the id until it expires.
	ByID Guard = iota
	// ByNonce means that the payment needs its payer's next nonce, and never expires.
	ByNonce
	// ByVersion means that, beside its id, the payment needs the next version of its subject.
	ByVersion
)

// Expires reports whether payments of this kind can execute only in the slots that their expiry allows.
func (k *Kind) Expires() bool { return k.Guard != ByNonce }

// A Ledger is the state as one payment sees it while it executes. What the payment does to money, accounts and records
// takes effect only if it is Paid, and if the records' owners can afford them: the ledger declines it otherwise.
type Ledger interface {
	Accounts
	Records
	// Settled reports whether a purchase that has not expired was paid or declined.
	Settled(ID) bool
	// Post moves the money of all the payment's legs and returns Paid, or moves none and returns Declined.
	// It is the only way to move money, and a payment is Paid only if one call of it was.
	Post() (Outcome, Reason)
	// UseNonce counts a nonce as used, if the payer has an account and this is its next.
	UseNonce(nonce uint64) bool
	Place() Place
	Governance() *Governance
	SetGovernance(*Governance)
}

// Kind returns what the payment asks for.
func (p *Payment) Kind() *Kind { return kindOf(&p.Purchase, p.Transfer, p.Act) }

// Kind returns what the payment asked for.
func (r *Receipt) Kind() *Kind { return kindOf(&r.Purchase, r.Transfer, r.Act) }

func kindOf(p *Purchase, transfer *Transfer, act *Act) *Kind {
	switch {
	case act != nil:
		return &actKind
	case transfer != nil:
		return &transferKind
	}
	return p.kind()
}

func (p *Purchase) kind() *Kind {
	switch {
	case !p.Details.IsZero():
		return p.Details.Kind()
	case p.IsRefund():
		return &uncappedRefundKind
	case p.Salt.MarksRequest():
		return &requestedKind
	}
	return &purchaseKind
}

// AppendLikelyReads appends the keys of records that a payment which its kind admits will probably need. They are only hints.
func (r *Receipt) AppendLikelyReads(keys []RecordKey) []RecordKey {
	if r.HasSigner() {
		keys = append(keys, GrantKey(r.Payer, r.Signer))
	}
	if reads := r.Kind().Reads; reads != nil {
		return reads(keys, r)
	}
	return keys
}

// Admits returns why no state could allow a payment of this kind with these terms in a version of the protocol, or nil.
func (k *Kind) Admits(p *Purchase, version Protocol) error {
	if k.Allowed != nil && !k.Allowed(version.Rules()) {
		return fmt.Errorf("the chain runs version %d of the protocol, which has no %s", version, k.Name)
	}
	var err error
	if k.Check != nil {
		err = k.Check(p)
	}
	if err == nil && k.CheckIn != nil {
		err = k.CheckIn(p, version.Rules())
	}
	return err
}
