package ledger

import (
	"errors"
	"fmt"
	"math/bits"

	"kestrel/chain"
)

// ErrFalseReceipt is wrapped by the error about an outcome that execution does not give.
var ErrFalseReceipt = errors.New("false receipt")

// A Layer is what one partial block changed.
type Layer struct {
	parent   *Layer // nil once it is merged
	seq      uint64
	slot     chain.Slot
	accounts int // how many exist after it
	balances balances
	// written has a bit for each of the balances, by the low bits of its account. Most look-ups
	// miss in most layers, and this is small enough to stay in the caches, unlike the table.
	written []uint64
	nonces  map[account]uint64
	opened  map[chain.Address]account
	// addresses lists the opened accounts by number.
	addresses []chain.Address
	settled   settlements
	records   recordChanges
	// stored is the size of all records that have an owner.
	stored uint64
	// swept is the latest record that a sweep has removed, if that is known. No earlier one with a deadline is left.
	swept stored
	// governance is shared with the parent, unless an act has changed it.
	governance *chain.Governance
	// committee is that of the partial block's epoch, which an act may change.
	committee *chain.Committee
}

// below returns the next layer on the way down to the base.
func (y *Layer) below() *Layer {
	if y.parent == nil {
		panic("ledger: the layer does not descend from the final block")
	}
	return y.parent
}

func (y *Layer) setFunds(number account, f funds) {
	y.balances.set(number, f)
	y.written[int(number/64)&(len(y.written)-1)] |= 1 << (number % 64)
}

// funds returns an account's funds, if this very layer has changed them.
func (y *Layer) funds(number account) (f funds, changed bool) {
	if y.written[int(number/64)&(len(y.written)-1)]&(1<<(number%64)) != 0 {
		c := y.balances.cell(number)
		f, changed = funds{c.balance, c.flags}, c.taken
	}
	return f, changed
}

// Governance returns the state that acts have left after the layer.
func (y *Layer) Governance() *chain.Governance { return y.governance }

// Protocol returns the version under which the layer was executed.
func (y *Layer) Protocol() chain.Protocol { return y.committee.Version() }

// Follows reports whether the layer was executed on top of parent.
func (y *Layer) Follows(parent *Layer) bool { return y.parent == parent }

// Execute runs one partial block's payments in order on top of parent, and sets
// each receipt's Outcome and Reason. It changes neither the ledger nor the parent. The parties are Resolve's, or nil.
func (l *Ledger) Execute(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) *Layer {
	layer := parent.child(committee, slot, len(receipts))
	if parties == nil {
		parties = l.Resolve(nil, receipts)
	}
	x := l.newExecution(layer)
	for i := range l.withBalances(parties) {
		receipts[i].Outcome, receipts[i].Reason = x.execute(&receipts[i], parties[i], uint16(i))
	}
	x.sweep()
	return layer
}

// Verify is like Execute, but compares the outcomes and reasons instead of setting them.
func (l *Ledger) Verify(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) (*Layer, error) {
	layer := parent.child(committee, slot, len(receipts))
	if parties == nil {
		parties = l.Resolve(nil, receipts)
	}
	x := l.newExecution(layer)
	for i := range l.withBalances(parties) {
		r := &receipts[i]
		switch outcome, reason := x.execute(r, parties[i], uint16(i)); {
		case outcome != r.Outcome:
			return nil, fmt.Errorf("%w: payment %d is %s, not %s", ErrFalseReceipt, i, outcome, r.Outcome)
		case reason != r.Reason:
			return nil, fmt.Errorf("%w: payment %d is %s for %s, not %s", ErrFalseReceipt, i, outcome, reason, r.Reason)
		}
	}
	x.sweep()
	return layer, nil
}

func (y *Layer) child(committee *chain.Committee, slot chain.Slot, payments int) *Layer {
	child := &Layer{
		parent: y, seq: y.seq + 1, slot: slot, accounts: y.accounts, governance: y.governance.During(committee), committee: committee,
		stored: y.stored, swept: y.swept,
		balances: newBalances(2 * payments), written: make([]uint64, 1<<bits.Len(uint(payments/4))),
	}
	child.settled.reserve(payments)
	return child
}

// An execution runs one partial block's payments into its layer. It is the [chain.Ledger] that each of them sees.
type execution struct {
	ledger  *Ledger
	layer   *Layer
	version chain.Protocol
	// receipt and parties are those of the payment that is executing.
	receipt *chain.Receipt
	parties Parties
	staged  staging
	// created counts the records that the payments have created.
	created int
	buffer  []byte
}

func (l *Ledger) newExecution(layer *Layer) *execution {
	x := &execution{ledger: l, layer: layer, version: chain.FirstProtocol}
	if layer.committee != nil {
		x.version = layer.committee.Protocol
	}
	return x
}

// execute applies the rules that hold for every kind of payment, and leaves the rest to the kind.
func (x *execution) execute(r *chain.Receipt, parties Parties, index uint16) (outcome chain.Outcome, reason chain.Reason) {
	kind, layer := r.Kind(), x.layer
	// Expiry comes first, so that no outcome depends on how much has been forgotten yet.
	if kind.Admits(&r.Purchase, x.version) != nil || kind.Expires() && !r.Expiry.Allows(layer.slot) {
		return chain.Void, 0
	}
	hash := hashID(&r.ID)
	if kind.Expires() {
		if _, settled := x.ledger.settlement(layer, &r.ID, hash); settled {
			return chain.Duplicate, 0
		}
	}
	if outcome, reason = x.decide(kind, r, parties); outcome.Settles() {
		layer.settled.add(&Settlement{ID: r.ID, Seq: layer.seq, Index: index, Outcome: outcome}, hash)
	}
	return outcome, reason
}

// decide runs a payment that is neither expired nor a duplicate, and keeps what it has staged only if it is paid.
// A declined one that uses up a version keeps what it staged after its Post failed.
func (x *execution) decide(kind *chain.Kind, r *chain.Receipt, parties Parties) (outcome chain.Outcome, reason chain.Reason) {
	if kind.Execute == nil && r.IsPlain() && !r.HasSigner() && x.postPlain(r.Amount, parties) {
		return chain.Paid, 0
	}
	if x.begin(r, parties); chain.UseAuthority(x, r) != 0 {
		return chain.Void, 0
	}
	if kind.Execute == nil {
		outcome, reason = x.Post()
	} else {
		outcome, reason = kind.Execute(x, r)
	}
	if outcome == chain.Paid || outcome == chain.Declined && kind.Guard == chain.ByVersion {
		if refusal := x.commit(); refusal != 0 {
			return chain.Declined, refusal
		}
	}
	return outcome, reason
}

// UseNonce refuses a payer without an account: there is no row to count the nonce in, and none is free.
func (x *execution) UseNonce(nonce uint64) bool {
	payer, ok := x.ledger.findHinted(x.layer, &x.receipt.Payer, x.parties.Payer)
	if !ok || x.ledger.nonce(x.layer, payer) != nonce {
		return false
	}
	if x.layer.nonces == nil {
		x.layer.nonces = map[account]uint64{}
	}
	x.layer.nonces[payer] = nonce + 1
	return true
}

func (x *execution) Settled(id chain.ID) bool {
	_, settled := x.ledger.settlement(x.layer, &id, hashID(&id))
	return settled && id.Expiry().Allows(x.layer.slot) // Nodes forget an expired one at different times.
}

func (x *execution) Place() chain.Place {
	return chain.Place{Seq: x.layer.seq, Slot: x.layer.slot, Committee: x.layer.committee}
}

func (x *execution) Governance() *chain.Governance { return x.layer.governance }

func (x *execution) SetGovernance(g *chain.Governance) { x.layer.governance = g }

func (y *Layer) open(address chain.Address) {
	if y.opened == nil {
		y.opened = map[chain.Address]account{}
	}
	y.opened[address], y.addresses = account(y.accounts), append(y.addresses, address)
	y.setFunds(account(y.accounts), funds{})
	y.accounts++
}
