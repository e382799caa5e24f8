// Package kindtest adds a kind of payment to the program that imports it. The protocol has no such kind:
// it lets tests do more to the ledger's records than any real one can. Only tests may import it.
package kindtest

import (
	"encoding/binary"

	"kestrel/chain"
)

// A locker is a record that holds some of its owner's money. The kind uses all that a ledger offers for lasting state.
var locker = chain.Kind{
	Name: "locker", Code: 254, MaxDetails: 4,
	WellFormed: func(details string) bool { return len(details) == 4 },
	Check:      chain.CheckPurchase,
	Leg:        lockerLeg,
	Execute:    executeLocker,
}

const lockers chain.Table = 255

func init() {
	chain.RegisterKind(&locker)
	chain.RegisterTable(lockers, chain.TableInfo{Name: "locker", Expire: empty})
}

// An Action is what a payment does with a locker. If the locker is not fit for that, the payment is void.
type Action byte

// The actions.
const (
	// Lock makes a locker, and holds the payer's amount in it.
	Lock Action = 'l'
	// Take gives the payer the amount from the payee's locker, and changes the locker's size.
	Take Action = 't'
	// Unlock removes a locker, whoever owns it.
	Unlock Action = 'u'
	// Flag pays the payee, and sets its flags to the bits of the life.
	Flag Action = 'f'
)

// Locker returns the details of an action on a locker, which the purchase's salt and the number name.
// A life of 0 is for ever, and one of n ends n-1 seconds after the block's. The value has 8 bytes and 8 for each of the padding.
func Locker(action Action, number, life, padding uint8) chain.Details {
	details, _ := chain.NewDetails(&locker, []byte{byte(action), number, life, padding}) // They have the right size.
	return details
}

// LockerKey returns the key of the locker that a purchase with such details is about.
func LockerKey(p *chain.Purchase) chain.RecordKey {
	return lockers.Key(p.Salt[:], []byte{p.Details.Data()[1]})
}

func lockerLeg(r *chain.Receipt, i int) (chain.Posting, bool) {
	leg := chain.Posting{From: r.Payer, To: r.Payee, Amount: r.Amount}
	switch Action(r.Details.Data()[0]) {
	case Lock:
		leg.Type = chain.Held
	case Take:
		leg.From, leg.To, leg.Type = r.Payee, r.Payer, chain.Captured
	case Unlock:
		leg.Type = chain.Noted
	case Flag:
	}
	return leg, i == 0
}

func executeLocker(l chain.Ledger, r *chain.Receipt) (chain.Outcome, chain.Reason) {
	details, key := r.Details.Data(), LockerKey(&r.Purchase)
	value := func(amount chain.Amount) []byte {
		return append(binary.BigEndian.AppendUint64(l.Buffer(), uint64(amount)), make([]byte, 8*int(details[3]))...)
	}
	record, exists := l.Record(key)
	switch action, life := Action(details[0]), details[2]; {
	case action == Flag:
		outcome, reason := l.Post()
		l.SetFlags(r.Payee, l.Flags(r.Payee)&^(1<<6)|chain.Flags(life))
		return outcome, reason
	case action == Lock && !exists:
		record = chain.Record{Key: key, Owner: r.Payer, Value: value(r.Amount)}
		if life > 0 {
			record.Deadline = l.Place().Slot.Second() + chain.Expiry(life) - 1
		}
		l.Put(record)
	case action == Take && exists && record.Owner == r.Payee && r.Amount <= lockedIn(record):
		record.Value = value(lockedIn(record) - r.Amount)
		l.Put(record)
	case action == Unlock && exists:
		l.Delete(key)
		empty(l, record)
	default:
		return chain.Void, 0
	}
	return l.Post()
}

func lockedIn(r chain.Record) chain.Amount { return chain.Amount(binary.BigEndian.Uint64(r.Value)) }

func empty(l chain.Ledger, r chain.Record) { l.Release(r.Owner, lockedIn(r)) }
