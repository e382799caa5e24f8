package ledger

import (
	"errors"
	"runtime"

	"kestrel/chain"
	"kestrel/internal/state/spare"
)

// ErrFalseReceipt is wrapped by the error about an outcome that execution does not give.
var ErrFalseReceipt = errors.New("false receipt")

// An Executor runs a partial block that has a certain past.
type Executor struct {
	*Ledger
	past *chain.Past
}

// After returns the executor for the partial block that follows a past.
func (l *Ledger) After(past chain.Past) Executor { return Executor{l, &past} }

// Execute is [Executor.Execute] outside any chain, where nothing has a past.
func (l *Ledger) Execute(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) *Layer {
	return Executor{Ledger: l}.Execute(parent, committee, slot, receipts, parties)
}

// Verify is [Executor.Verify] outside any chain.
func (l *Ledger) Verify(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) (*Layer, error) {
	return Executor{Ledger: l}.Verify(parent, committee, slot, receipts, parties)
}

// Execute runs one partial block's payments in order on top of parent, and sets
// each receipt's Outcome and Reason. It changes neither the ledger nor the parent. The parties are Resolve's, or nil.
func (l Executor) Execute(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) *Layer {
	open := l.Begin(parent, committee, slot, len(receipts))
	open.Execute(receipts, parties, nil)
	return open.Close()
}

// Verify is like Execute, but compares the outcomes and reasons instead of setting them.
func (l Executor) Verify(parent *Layer, committee *chain.Committee, slot chain.Slot, receipts []chain.Receipt, parties []Parties) (*Layer, error) {
	open := l.Begin(parent, committee, slot, len(receipts))
	if err := open.Verify(receipts, parties, nil); err != nil {
		return nil, err
	}
	return open.Close(), nil
}

// An execution runs one partial block's payments into its layer. It is the [chain.Ledger] that each of them sees.
type execution struct {
	ledger   *Ledger
	layer    *Layer
	previews []preview
	// runs has the trials of each run of the previews, and triedOn their terms.
	runs    []*trials
	triedOn terms
	idle    idleAttempts
	// receipt and preview are those of the payment that is executing.
	receipt *chain.Receipt
	preview *preview
	staged  staging
	arena   arena
	// redone is the use of a key whose trial did not hold.
	redone effect
	// limitedKey says that chain.MaxReservesByLimitedKey binds its key.
	limitedKey bool
	// unsure says that the payment has learnt something that a trial cannot vouch for.
	unsure bool
	// These are nil unless the payment is a trial.
	guesser *guesser
	seen    *seenAccounts
	// created counts the records that the payments have created.
	created int
	buffer  []byte
}

var idleExecution spare.One[execution]

// release lets go of all but the execution's own memory.
func (x *execution) release() { x.ledger, x.layer, x.receipt = nil, nil, nil }

// warm reads what a run of payments will need in their turn, and the cells that they will write, so that the cache misses overlap.
// Another processor has made the previews and the trials, and no loop here branches on them.
func (t *tables) warm(previews []preview, run *trials) {
	var sum uint64
	b := &t.balances
	for i := range previews {
		p := &previews[i]
		payer, payee := b.home(hashAccount(p.sides[0].number)), b.home(hashAccount(p.sides[1].number))
		sum += t.settled.places.peek(p.idHash) + uint64(b.cells[payer].balance+b.cells[payee].balance)
	}
	for i := range run.shortcuts {
		s := &run.shortcuts[i]
		sum += uint64(s.amount) + s.obstacles[1] + t.records.places.peek(uint32(s.record.hash))
	}
	for _, hash := range run.arena.reads {
		sum += t.records.places.peek(uint32(hash))
	}
	for i := range run.arena.accounts {
		sum += uint64(b.cells[b.home(hashAccount(run.arena.accounts[i].before.number))].balance)
	}
	for i := range run.effects {
		sum += run.effects[i].stored + uint64(len(run.effects[i].accounts))
	}
	for i := range run.arena.writes {
		s := run.arena.writes[i].record
		sum += uint64(s[0] + s[len(s)-1])
	}
	for i := 0; i < len(run.arena.encoded); i += cacheLine {
		sum += uint64(run.arena.encoded[i])
	}
	// A store that misses holds up all later ones, so the room that the lists will take is read too.
	for _, s := range roomAfter(t.settled.list, len(previews)) {
		sum += s.Seq
	}
	for i, room := 0, roomAfter(t.records.data, len(run.arena.encoded)); i < len(room); i += cacheLine {
		sum += uint64(room[i])
	}
	runtime.KeepAlive(sum)
}

// roomAfter returns up to n items of a list's spare room.
func roomAfter[T any](list []T, n int) []T { return list[len(list):min(len(list)+n, cap(list))] }

// execute applies the rules that hold for every kind of payment, and leaves the rest to the kind.
func (x *execution) execute(r *chain.Receipt, p *preview, index uint32) (outcome chain.Outcome, reason chain.Reason) {
	layer := x.layer
	switch {
	case p.outcome != 0:
		return p.outcome, 0
	case p.expires && layer.settled.find(&r.ID, p.idHash) != nil:
		return chain.Duplicate, 0
	case p.plain && x.postPlain(r.Amount, p):
		outcome = chain.Paid
	case p.shortcut != nil:
		if outcome, reason = x.takeShortcut(r, p); outcome == 0 {
			outcome, reason = x.decide(r.Kind(), r, p)
		}
	case p.trial != nil && x.holds(p.trial):
		x.applyTrial(p.trial)
		outcome = chain.Paid
	default:
		outcome, reason = x.decide(r.Kind(), r, p)
	}
	if outcome.Settles() {
		layer.filter.add(p.idHash)
		s := layer.settled.extend(p.idHash)
		s.ID, s.Seq, s.Index, s.Outcome = r.ID, layer.seq, index, outcome
	}
	return outcome, reason
}

// decide runs a payment that is neither expired nor a duplicate, and keeps what it has staged only if it is paid.
// A declined one that uses up a version keeps what it staged after its Post failed. A declined attempt leaves a fence.
func (x *execution) decide(kind *chain.Kind, r *chain.Receipt, p *preview) (outcome chain.Outcome, reason chain.Reason) {
	x.arena.reset()
	outcome, reason = x.stagePayment(kind, r, p)
	if outcome == chain.Paid || outcome == chain.Declined && kind.Guard == chain.ByVersion {
		if refusal := x.commit(); refusal != 0 {
			outcome, reason = chain.Declined, refusal
		}
	}
	if outcome == chain.Declined {
		if x.begin(r, p); chain.PutUpFence(x, r, reason) {
			x.commit() // A fence is free, so it is never refused.
		}
	}
	return outcome, reason
}

func (x *execution) stagePayment(kind *chain.Kind, r *chain.Receipt, p *preview) (chain.Outcome, chain.Reason) {
	x.begin(r, p)
	var denial chain.Denial
	switch x.limitedKey, denial = chain.UseAuthority(x, r); {
	case denial != 0:
		return chain.Void, 0
	case kind.Execute == nil:
		return x.Post()
	}
	return kind.Execute(x, r)
}

// UseNonce refuses a payer without an account: there is no row to count the nonce in, and none is free.
func (x *execution) UseNonce(nonce uint64) bool {
	payer, ok := x.ledger.find(x.layer, x.receipt.Payer)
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
	x.unsure = true
	_, settled := x.ledger.settlement(x.layer, &id, hashID(&id))
	return settled && id.Expiry().Allows(x.layer.slot) // Nodes forget an expired one at different times.
}

func (x *execution) Place() chain.Place {
	return chain.Place{Seq: x.layer.seq, Slot: x.layer.slot, Committee: x.layer.committee, Past: x.layer.past}
}

func (x *execution) Governance() *chain.Governance { return x.layer.governance }

func (x *execution) SetGovernance(g *chain.Governance) { x.layer.governance = g }
