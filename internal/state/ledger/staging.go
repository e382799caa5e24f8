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
	// encoded holds the records' bytes.
	encoded []byte
	// unopened says that the payment would give records or flags to an account that does not exist.
	unopened bool
}

type stagedAccount struct {
	address       chain.Address
	number        account
	before, after chain.Amount
	// Until loadStanding, standing has only its flags.
	standing, stood chain.Standing
	loaded          bool
	// charged says that it gains bytes of records for which it may have to keep reserves.
	charged bool
}

// A stagedRecord replaces before, which may have expired or be nil, with a record or a tombstone.
type stagedRecord struct{ before, after stored }

// begin drops what is staged, and turns to a payment.
func (x *execution) begin(r *chain.Receipt, p *preview) {
	x.receipt, x.preview = r, p
	s := &x.staged
	s.accounts, s.records, s.encoded, s.opened, s.unopened = s.accounts[:0], s.records[:0], s.encoded[:0], 0, false
}

// find returns a staged account, or nil if there is no such account. It is good until the next call.
func (x *execution) find(address *chain.Address) *stagedAccount {
	for i := range x.staged.accounts {
		if a := &x.staged.accounts[i]; a.address == *address {
			return a
		}
	}
	for i, named := range [...]*chain.Address{&x.receipt.Payer, &x.receipt.Payee} {
		if side := &x.preview.sides[i]; side.taken && *named == *address {
			f, changed := x.layer.funds(side.number, hashAccount(side.number))
			if !changed {
				f = side.funds()
			}
			return x.staged.add(address, side.number, f)
		}
	}
	number, exists := x.ledger.find(x.layer, *address)
	if !exists {
		return nil
	}
	return x.staged.add(address, number, x.ledger.funds(x.layer, number))
}

func (s *staging) add(address *chain.Address, number account, f funds) *stagedAccount {
	s.accounts = append(s.accounts, stagedAccount{address: *address, number: number, before: f.balance, after: f.balance, standing: chain.Standing{Flags: f.flags}})
	return &s.accounts[len(s.accounts)-1]
}

// open stages an account that find does not know.
func (x *execution) open(address *chain.Address) *stagedAccount {
	x.staged.opened++
	return x.staged.add(address, account(x.layer.accounts+x.staged.opened-1), funds{})
}

func (x *execution) loadStanding(a *stagedAccount) *chain.Standing {
	if !a.loaded {
		a.stood = x.ledger.Standing(x.layer, a.address)
		a.standing, a.loaded = a.stood, true
	}
	return &a.standing
}

func (x *execution) Available(address chain.Address) (chain.Amount, bool) {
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
	var room keyRoom
	if r := x.staged.record(key.Append(room[:0])); r != nil {
		return r.after.orNone()
	}
	return x.ledger.storedAt(x.layer, key)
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
	x.stageRecord(x.current(r.Key), x.staged.encode(&r))
}

func (x *execution) Delete(key chain.RecordKey) {
	if old := x.current(key); old != nil && !old.expired(x.layer.slot) {
		x.stageRecord(old, old.tombstone())
	}
}

func (s *staging) encode(r *chain.Record) stored {
	start := len(s.encoded)
	s.encoded = r.Append(s.encoded)
	return s.encoded[start:]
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
		x.commitAccount(&x.staged.accounts[i])
	}
	var room [2]stored
	expired := room[:0]
	for _, r := range x.staged.records {
		if x.layer.setRecord(r.after); r.before == nil && r.after.orNone() != nil {
			x.created++
		} else if r.before != nil && r.before.expired(x.layer.slot) {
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

func (x *execution) commitAccount(a *stagedAccount) {
	restated := a.loaded && a.standing != a.stood
	if int(a.number) == x.layer.accounts {
		x.layer.open(a.address)
	}
	if a.after != a.before || restated && a.standing.Flags != a.stood.Flags {
		x.layer.setFunds(a.number, funds{a.after, a.standing.Flags})
	}
	if !restated {
		return
	}
	s := x.staged.encode(&chain.Record{Key: chain.StandingTable.Key(a.address[:]), Value: a.standing.Append(x.Buffer())})
	if a.standing == (chain.Standing{}) {
		s = s.tombstone()
	}
	x.layer.setRecord(s)
	x.layer.stored += a.standing.Stored - a.stood.Stored
}
