package reference

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"kestrel/chain"
)

const (
	requestsTable, payoutsTable, payoutRowsTable chain.Table = 4, 5, 6

	secondsPerDay = 24 * 60 * 60
)

func marks(salt chain.Salt) bool { return [3]byte(salt[:]) == [3]byte{0x6b, 0x72, 2} }

func marked(p *chain.Payment) bool { return marks(p.Salt) }

// concat encodes numbers and bytes one after another.
func concat(values ...any) []byte {
	b := make([]byte, 0, 128)
	for _, value := range values {
		b, _ = binary.Append(b, binary.BigEndian, value) // All have a fixed size.
	}
	return b
}

// An attempt is what a purchase, a sale or a hold says of the request that it pays.
type attempt struct {
	Open         uint8
	Extra        chain.Amount
	Retry        uint32
	Since, Until chain.Expiry
}

func attemptOf(p *chain.Payment) (s sale, a attempt, price chain.Amount) {
	if !p.Details.IsZero() {
		s = saleOf(p)
		_, _ = binary.Decode(s.request, binary.BigEndian, &a) // It stays zero if there is none.
	}
	if price, _ = addUp(append(slices.Clip(s.parts), part{p.Payee, p.Amount})); s.until != 0 {
		price = s.held
	}
	return s, a, price
}

// mayAttempt reports whether a sale or a hold keeps the rules about requests.
func mayAttempt(p *chain.Payment) bool {
	s, a, price := attemptOf(p)
	if !marked(p) {
		return s.request == nil && s.nonce == nil
	}
	inTime := a.Since == 0 || a.Since < a.Until && a.Until-a.Since <= 90*secondsPerDay && a.Since <= p.Expiry && p.Expiry <= a.Until
	return inTime && (a.Extra == 0 || a.Open == 1) && a.Extra <= price && (s.until == 0 || s.until > p.Expiry)
}

// mayHaveTerms reports whether a version has all the terms of a sale or a hold.
func mayHaveTerms(s sale, version chain.Protocol) bool {
	return mayName(s.fence, version) && (s.nonce == nil || version.Rules().RequestNonces)
}

// A request holds the terms of one that its purchases do not all share, but for its parts. A cancellation's details begin with them.
type request struct {
	Amount      chain.Amount
	Expiry      chain.Expiry
	Salt        chain.Salt
	Since, Hold chain.Expiry
	Open        uint8
}

func (r request) requestID(p *chain.Payment, parts []part, nonce []byte) [32]byte {
	terms := concat(uint8(48), p.Payee[:], r, uint8(len(p.Reference)), []byte(p.Reference))
	for _, each := range parts {
		terms = append(terms, concat(each.payee[:], each.amount)...)
	}
	return sha256.Sum256(append(terms, nonce...))
}

// paidBefore returns a reason if the request has been paid, or may have been.
func (l *Ledger) paidBefore(r request, parts []part, id [32]byte, at Context) chain.Reason {
	if _, paid := l.Record(requestsTable.Key(id[:]), at.Slot); paid {
		return chain.AlreadyPaid
	}
	hasOptions := r.Since != 0 || r.Open != 0 || r.Hold != 0 || len(parts) > 0
	if at.Protocol.Rules().DeclinesUnguardedRequests && !hasOptions && r.Expiry.FirstSlot() < at.GuardedFrom {
		return chain.RequestTooOld
	}
	return 0
}

// closeRequest returns the reason for a decline, or zero.
func (l *Ledger) closeRequest(p *chain.Payment, at Context, e *Effect) chain.Reason {
	if !marked(p) || !at.Protocol.Rules().RequestsPaidOnce {
		return l.passCodesFence(p, at, e)
	}
	s, a, price := attemptOf(p)
	record := chain.Record{Deadline: p.Expiry}
	r := request{Amount: price - a.Extra, Expiry: p.Expiry, Salt: p.Salt, Since: a.Since, Hold: max(s.until, p.Expiry) - p.Expiry, Open: a.Open}
	if a.Since != 0 {
		r.Expiry = a.Until
		record = chain.Record{Owner: p.Payer, Deadline: a.Until + 14*secondsPerDay, Value: concat(a.Extra, a.Retry, p.Expiry, uint8(p.Lane), at.Seq, uint64(at.Slot))}
		if s.fence != 0 {
			record.Value = append(record.Value, concat(s.fence)...)
		}
	}
	id := r.requestID(p, s.parts, s.nonce)
	if reason := l.paidBefore(r, s.parts, id, at); reason != 0 {
		return reason
	}
	if _, cancelled := l.Record(cancelsTable.Key(id[:]), at.Slot); cancelled {
		return chain.RequestCancelled
	}
	record.Key = requestsTable.Key(id[:])
	e.Put(record)
	return l.passFence(p, fencesTable, id, s.fence, at, e)
}

// payRow completes a payout's row, and reports false if it is void or declined.
func (l *Ledger) payRow(p *chain.Payment, at Context, e *Effect) bool {
	details := []byte(p.Details.Data())
	sum := sha256.Sum256(concat(uint8(50), p.Payer, p.Payee, details[:20], p.Amount, []byte(p.Reference)))
	list, found := [8]byte(details[20:]), binary.BigEndian.Uint32(details[28:])
	key, rowKey := payoutsTable.Key(p.Payer[:], details[:16]), payoutRowsTable.Key(sum[:20])
	state := struct {
		Closes chain.Expiry
		Rows   uint32
		Total  chain.Amount
		List   [8]byte
	}{Closes: at.Slot.Second() + 35*secondsPerDay}
	record, begun := l.Record(key, at.Slot)
	if begun {
		_, _ = binary.Decode(record.Value, binary.BigEndian, &state)
	} else if at.Protocol.Rules().DatedPayouts {
		day, today := int64(binary.BigEndian.Uint16(append(slices.Clone(details[32:]), 0, 0))), int64(at.Slot.Second()/secondsPerDay)
		if day == 0 || today < day-31 || today >= day+35 {
			return e.unless(chain.PayoutDate)
		}
		state.Closes = chain.Expiry(day+35) * secondsPerDay
		record.Deadline = state.Closes
	}
	if passed(state.Closes, at.Slot) {
		return false
	}
	if _, paid := l.Record(rowKey, at.Slot); paid {
		return e.unless(chain.AlreadyPaid)
	}
	if list != state.List && found < state.Rows {
		return e.unless(chain.PayoutChanged)
	}
	e.Put(chain.Record{Key: rowKey, Owner: p.Payer, Deadline: state.Closes, Value: concat(list, found, p.Expiry, p.Salt, details[32:])})
	e.Put(chain.Record{Key: key, Owner: p.Payer, Deadline: record.Deadline, Value: concat(state.Closes, state.Rows+1, state.Total+p.Amount, list)})
	return true
}
