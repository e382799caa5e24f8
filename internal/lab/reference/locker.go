package reference

import (
	"encoding/binary"

	"kestrel/chain"
)

// Only tests have lockers: see package kindtest.
const lockersTable chain.Table = 255

func (l *Ledger) useLocker(p *chain.Payment, slot chain.Slot, e *Effect) bool {
	details := p.Details.Data()
	action, life, padding := details[0], chain.Expiry(details[2]), make([]byte, 8*int(details[3]))
	key := lockersTable.Key(p.Salt[:], []byte{details[1]})
	old, exists := l.Record(key, slot)
	value := func(amount chain.Amount) []byte {
		return append(binary.BigEndian.AppendUint64(nil, uint64(amount)), padding...)
	}
	switch {
	case action == 'f':
		e.SetFlags(e.first.To, l.Flags(e.first.To)&^(1<<6)|chain.Flags(life))
	case action == 'l' && !exists:
		if life > 0 {
			life += slot.Second() - 1
		}
		e.Hold()
		e.Put(chain.Record{Key: key, Owner: p.Payer, Deadline: life, Value: value(p.Amount)})
	case action == 't' && exists && old.Owner == p.Payee && p.Amount <= lockedIn(old):
		e.first.From, e.first.To, old.Value = e.first.To, e.first.From, value(lockedIn(old)-p.Amount)
		e.Capture()
		e.Put(old)
	case action == 'u' && exists:
		e.first.Amount = 0
		e.Delete(key)
		l.emptyLocker(old, e)
	default:
		return false
	}
	return true
}

func lockedIn(r chain.Record) chain.Amount { return chain.Amount(binary.BigEndian.Uint64(r.Value)) }

func (l *Ledger) emptyLocker(r chain.Record, e *Effect) { e.Release(l.number(r.Owner), lockedIn(r)) }
