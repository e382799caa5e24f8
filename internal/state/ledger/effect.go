package ledger

import (
	"math/bits"

	"kestrel/chain"
)

// An effect is what a payment has staged, in a form that is quick to apply.
type effect struct {
	accounts []accountChange
	writes   []recordWrite
	// reads has the hashes of the keys that the payment has looked up, which include those that it writes.
	reads []uint64
	// stored is what it adds to Layer.stored, modulo 2^64, and created to execution.created.
	stored  uint64
	created int
	// absent, if not nil, is an address that had no account. If the payment opens that, opened is among the accounts.
	absent *chain.Address
	opened *accountChange
}

type accountChange struct {
	before balanceCell
	// gain is modulo 2^64.
	gain  chain.Amount
	flags chain.Flags
	// enough is a balance that surely allows the payment, as any higher one does.
	enough chain.Amount
}

type recordWrite struct {
	record stored // or a tombstone
	hash   uint64
}

// An arena holds the memory of some payments' effects.
type arena struct {
	accounts []accountChange
	writes   []recordWrite
	reads    []uint64
	encoded  []byte
	absent   []chain.Address
}

func (a *arena) reset() {
	a.accounts, a.writes, a.reads, a.encoded, a.absent = a.accounts[:0], a.writes[:0], a.reads[:0], a.encoded[:0], a.absent[:0]
}

func (a *arena) encode(r *chain.Record) stored {
	start := len(a.encoded)
	a.encoded = r.Append(a.encoded)
	return a.encoded[start:]
}

func (a *arena) write(s stored) { a.writes = append(a.writes, recordWrite{s, hashKey(s.key())}) }

// effect sums up what is staged, after chargeOwners.
func (x *execution) effect() (e effect) {
	m := &x.arena
	accounts, writes := len(m.accounts), len(m.writes)
	for i := range x.staged.accounts {
		a := &x.staged.accounts[i]
		m.accounts = append(m.accounts, accountChange{a.before, a.after - a.before.balance, a.standing.Flags, x.enough(a)})
		if a.loaded && a.standing != a.stood {
			m.write(x.standingRecord(a))
			e.stored += a.standing.Stored - a.stood.Stored
		}
	}
	for _, r := range x.staged.records {
		if m.write(r.after); !r.before.isOwned() && r.after.orNone().isOwned() {
			e.created++
		}
	}
	e.accounts, e.writes, e.reads = m.accounts[accounts:], m.writes[writes:], m.reads[x.staged.firstRead:]
	return e
}

// enough leaves out the part of an account's balance that the payment never touched, and that no reserve needs.
func (x *execution) enough(a *stagedAccount) chain.Amount {
	if !a.debited && a.standing.Stored <= a.stood.Stored {
		return 0
	}
	overflow, reserved := bits.Mul64(uint64(max(a.stood.Reserves, a.standing.Reserves, 1)), uint64(x.layer.governance.Reserve))
	if overflow > 0 || chain.Amount(reserved) > a.lowest {
		return a.before.balance
	}
	return a.before.balance - a.lowest + chain.Amount(reserved)
}

func (x *execution) standingRecord(a *stagedAccount) stored {
	s := x.arena.encode(&chain.Record{Key: chain.StandingTable.Key(a.address[:]), Value: a.standing.Append(x.Buffer())})
	if a.standing == (chain.Standing{}) {
		return s.tombstone()
	}
	return s
}

// apply makes an effect's changes in the layer. Its accounts must be open.
func (x *execution) apply(e *effect) {
	layer := x.layer
	layer.balances.reserve(len(e.accounts))
	for i := range e.accounts {
		if a := &e.accounts[i]; a.gain != 0 || a.flags != a.before.flags {
			c := layer.claim(&a.before)
			c.set(funds{c.balance + a.gain, a.flags})
		}
	}
	for _, w := range e.writes {
		layer.filter.add(uint32(w.hash))
		layer.records.set(w.record, w.hash)
	}
	layer.stored, x.created = layer.stored+e.stored, x.created+e.created
}
