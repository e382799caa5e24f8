package ledger

import (
	"bytes"
	"slices"

	"kestrel/chain"
)

// staging holds all that one payment will change if it is paid.
type staging struct {
	accounts []stagedAccount
	// opened counts those of the accounts that are new. They have the layer's next numbers.
	opened  int
	records []stagedRecord
	// firstRead is where its reads begin in the arena.
	firstRead int
	// These are of the latest, if there is one. Most records are put right after they were read.
	lastKey   chain.RecordKey
	lastFound stored
	// unopened says that the payment would give records or flags to an account that does not exist.
	unopened bool
	// missed says that the payment has looked for an account that does not exist, and absent is the latest such.
	missed bool
	absent chain.Address
}

type stagedAccount struct {
	address chain.Address
	before  balanceCell
	after   chain.Amount
	debited bool
	// lowest is the least that the balance has been.
	lowest chain.Amount
	// Until loadStanding, standing has only its flags.
	standing, stood chain.Standing
	loaded          bool
}

// A stagedRecord replaces before, which may have expired or be nil, with a record or a tombstone.
type stagedRecord struct{ before, after stored }

// begin drops what is staged, and turns to a payment.
func (x *execution) begin(r *chain.Receipt, p *preview) {
	x.receipt, x.preview = r, p
	s := &x.staged
	s.accounts, s.records, s.firstRead, s.opened = s.accounts[:0], s.records[:0], len(x.arena.reads), 0
	s.unopened, s.missed = false, false
}

// find returns a staged account, or nil if there is no such account. It is good until the next call.
func (x *execution) find(address *chain.Address) *stagedAccount {
	for i := range x.staged.accounts {
		if a := &x.staged.accounts[i]; a.address.Is(address) {
			return a
		}
	}
	for i, named := range [...]*chain.Address{&x.receipt.Payer, &x.receipt.Payee} {
		if side := &x.preview.sides[i]; side.taken && named.Is(address) {
			f := side.funds()
			if now, changed := x.layer.funds(side.number, hashAccount(side.number)); changed {
				f = now
			}
			return x.staged.add(address, side.number, f)
		}
	}
	s := &x.staged
	if s.missed && s.absent == *address {
		return nil
	}
	c := x.search(address)
	if !c.taken {
		x.unsure = x.unsure || s.missed // A trial remembers only one.
		s.missed, s.absent = true, *address
		return nil
	}
	return s.add(address, c.number, c.funds())
}

// search returns an account as it is in the layer. The cell is not taken if there is none.
func (x *execution) search(address *chain.Address) (c balanceCell) {
	if seen := x.seen.find(address); seen != nil {
		return *seen
	}
	if c.number, c.taken = x.ledger.find(x.layer, *address); c.taken {
		c.set(x.ledger.funds(x.layer, c.number))
		x.seen.note(address, c)
	}
	return c
}

func (s *staging) add(address *chain.Address, number account, f funds) *stagedAccount {
	before := balanceCell{taken: true, flags: f.flags, number: number, balance: f.balance}
	s.accounts = append(s.accounts, stagedAccount{address: *address, before: before, after: f.balance, lowest: f.balance, standing: chain.Standing{Flags: f.flags}})
	return &s.accounts[len(s.accounts)-1]
}

// open stages an account that find does not know.
func (x *execution) open(address *chain.Address) *stagedAccount {
	x.staged.opened++
	return x.staged.add(address, account(x.layer.accounts+x.staged.opened-1), funds{})
}

func (x *execution) loadStanding(a *stagedAccount) *chain.Standing {
	if !a.loaded {
		a.stood = x.current(chain.StandingTable.Key(a.address[:])).standing()
		a.standing, a.loaded = a.stood, true
	}
	return &a.standing
}

func (x *execution) Available(address chain.Address) (chain.Amount, bool) {
	x.unsure = true
	if a := x.find(&address); a != nil {
		return a.after, true
	}
	return 0, false
}

func (x *execution) Open(address chain.Address) {
	if x.find(&address) == nil {
		x.open(&address)
	}
}

func (x *execution) Flags(address chain.Address) chain.Flags {
	if a := x.find(&address); a != nil {
		return a.standing.Flags
	}
	return 0
}

func (x *execution) SetFlags(address chain.Address, flags chain.Flags) {
	a := x.find(&address)
	if a == nil {
		x.staged.unopened = true
		return
	}
	standing := x.loadStanding(a)
	standing.Flags = flags&^chain.KeepsReserves | standing.Flags&chain.KeepsReserves
}

// current returns a key's record as the payment has left it so far, expired or not.
func (x *execution) current(key chain.RecordKey) stored {
	encoded := key.Encoded()
	if r := x.staged.record(encoded); r != nil {
		return r.after.orNone()
	}
	if len(x.arena.reads) == x.staged.firstRead || key != x.staged.lastKey {
		if x.guesser != nil && isSeldomFound(encoded) {
			x.noteRead(key, x.guesser.note(encoded, x.preview), nil)
		} else {
			hash := hashKey(encoded)
			x.noteRead(key, hash, x.ledger.storedAt(x.layer, encoded, hash))
		}
	}
	return x.staged.lastFound
}

func (x *execution) noteRead(key chain.RecordKey, hash uint64, found stored) {
	x.arena.reads, x.staged.lastKey, x.staged.lastFound = append(x.arena.reads, hash), key, found
}

func (s *staging) record(key []byte) *stagedRecord {
	for i := range s.records {
		if bytes.Equal(s.records[i].after.key(), key) {
			return &s.records[i]
		}
	}
	return nil
}

func (x *execution) Record(key chain.RecordKey) (chain.Record, bool) {
	return x.current(key).recordIn(x.layer.slot)
}

func (x *execution) Buffer() []byte {
	if x.buffer == nil {
		x.buffer = make([]byte, 0, chain.MaxRecordValue)
	}
	return x.buffer
}

func (x *execution) Put(r chain.Record) {
	if len(r.Value) > chain.MaxRecordValue || r.Key.Table() == chain.StandingTable {
		panic("ledger: no kind of payment may put the record " + r.Key.String())
	}
	if r.Expired(x.layer.slot) {
		r.Deadline = x.layer.slot.Second() + 1
	}
	x.stageRecord(x.current(r.Key), x.arena.encode(&r))
}

func (x *execution) Delete(key chain.RecordKey) {
	if old := x.current(key); old != nil && !old.expired(x.layer.slot) {
		x.stageRecord(old, old.tombstone())
	}
}

// stageRecord replaces what current returned.
func (x *execution) stageRecord(current, next stored) {
	if r := x.staged.record(next.key()); r != nil {
		r.after = next
	} else {
		x.staged.records = append(x.staged.records, stagedRecord{current, next})
	}
}

// commit makes the staged changes in the layer, or makes none and returns why the records' owners cannot have them.
func (x *execution) commit() chain.Reason {
	if reason := x.chargeOwners(); reason != 0 && x.receipt != &noReceipt {
		return reason
	}
	for i := range x.staged.accounts {
		if a := &x.staged.accounts[i]; int(a.before.number) == x.layer.accounts {
			x.layer.open(a.address)
		}
	}
	x.apply(new(x.effect()))
	x.arena.reset()
	var room [2]stored
	expired := room[:0]
	for _, r := range x.staged.records {
		if r.before.isDue(x.layer.slot) {
			expired = append(expired, r.before)
		}
	}
	slices.SortFunc(expired, compareStored)
	for _, s := range expired {
		if expire := s.table().Info().Expire; expire != nil {
			x.begin(&noReceipt, &noPreview)
			expire(x, s.record())
			x.commit()
		}
	}
	return 0
}
