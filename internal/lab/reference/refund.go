package reference

import (
	"bytes"
	"encoding/binary"

	"kestrel/chain"
)

const (
	refundBooksTable, refundRootsTable chain.Table = 20, 21
	// A swap is a book of five bytes, two roots, perhaps a peak, and perhaps a fence.
	bookSize, unprovenSwapSize = 5, 5 + 2*32
	never                      = 1<<32 - 1
)

var firstBook = []byte{0, 0, 0, 0, 4}

// A refunded names what one payee has given back of one payment.
type refunded struct {
	payment chain.ID
	payee   chain.Address
}

func expiryOf(id chain.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// mayBeRefunded reports whether a payment can have been made before its refund.
func mayBeRefunded(p *chain.Payment) bool {
	expiry := expiryOf(p.Refunds)
	return p.Refunds != chain.ID{} && (expiry == never || int64(expiry)-int64(p.Expiry) <= 61)
}

func peakAndFence(p *chain.Payment) (peak []byte, fence uint32) {
	rest := []byte(p.Details.Data())[unprovenSwapSize:]
	if peak = rest[:len(rest)/32*32]; len(rest) > len(peak) {
		fence = binary.BigEndian.Uint32(rest[len(peak):])
	}
	return peak, fence
}

// isProven reports whether a refund names a peak, and a payment whose earlier refunds are all known to be in the tally.
func isProven(p *chain.Payment, at Context) bool {
	peak, _ := peakAndFence(p)
	expiry := expiryOf(p.Refunds)
	counted := at.CountedFrom == 0 || expiry != never && 2*int64(expiry)-121 >= int64(at.CountedFrom)
	return len(peak) > 0 && (counted || !at.Protocol.Rules().DistrustsUncountedSales)
}

// refund decides one. It is void if the trees have let it through although the plain sums forbid it: a lane should have refused its evidence.
func (l *Ledger) refund(p *chain.Payment, at Context, e *Effect) bool {
	_, fence := peakAndFence(p)
	if !e.unless(l.passFence(p, fencesTable, p.Refunds, fence, at, e)) {
		return false
	}
	if !e.unless(l.swap(p, p.Payer, at, e)) {
		e.more().fence = nil
		return false
	}
	evidence, err := chain.Decode[chain.RefundEvidence](p.Evidence())
	return err == nil && l.isWithin(p, &evidence.Original, at)
}

// seizedObstacle returns why a seizure cannot count as a refund of the payment that it names, or zero.
func (l *Ledger) seizedObstacle(p *chain.Payment, seized *chain.SeizedPayment, at Context, e *Effect) chain.Reason {
	evidence, err := chain.Decode[chain.RefundEvidence](seized.Evidence())
	if err != nil || !mayBeRefunded(p) {
		return chain.NotAllowed
	}
	claimed, _ := p.RefundSwap()
	plain := chain.Purchase{Payer: p.Payer, Payee: p.Payee, Amount: p.Amount, Reference: p.Reference, Expiry: never}
	if hashed, err := evidence.Refund(plain, claimed.Book); err != nil || hashed.Details != p.Details || hashed.Refunds != p.Refunds {
		return chain.NotAllowed
	}
	if obstacle := l.swap(p, chain.Address{}, at, e); obstacle != 0 || l.isWithin(p, &evidence.Original, at) {
		return obstacle
	}
	return chain.NotAllowed
}

// isWithin reports whether a refund goes to a payment's payer, and with the earlier ones takes no more than its own payer got.
func (l *Ledger) isWithin(p *chain.Payment, original *chain.Receipt, at Context) bool {
	asked := Effect{first: Leg{original.Amount, l.number(original.Payer), l.number(original.Payee)}}
	l.read(&chain.Payment{Purchase: original.Purchase}, at.Protocol, &asked)
	var got chain.Amount
	for leg := range asked.Legs {
		if !asked.Holds() && leg.From == l.number(p.Payee) && leg.To == l.number(p.Payer) {
			got += leg.Amount
		}
	}
	earlier := l.refunded[refunded{p.Refunds, p.Payer}]
	return original.ID == p.Refunds && original.Refunds == chain.ID{} && earlier <= got && p.Amount <= got-earlier
}

// swap has the payment replace the root that its details name, or returns why it cannot.
func (l *Ledger) swap(p *chain.Payment, owner chain.Address, at Context, e *Effect) chain.Reason {
	details := []byte(p.Details.Data())
	book, before, after := details[:bookSize], details[bookSize:][:32], details[bookSize+32:][:32]
	peak, _ := peakAndFence(p)
	tree := binary.BigEndian.AppendUint16(nil, binary.BigEndian.Uint16(p.Refunds[4:])>>(16-book[4]))
	rootKey, booksKey := refundRootsTable.Key(p.Payer[:], book[:4], tree), refundBooksTable.Key(p.Payer[:])
	root, found := l.Record(rootKey, at.Slot)
	if !found {
		root.Value = make([]byte, 32)
	}
	books, _ := l.Record(booksKey, at.Slot)
	next, fits := enterBook(books.Value, book, expiryOf(p.Refunds))
	if !fits || !bytes.Equal(root.Value, before) || len(peak) > 0 && (at.InPast == nil || !at.InPast(chain.Hash(peak))) {
		return chain.RefundOvertaken
	}
	if next != nil {
		e.Put(chain.Record{Key: booksKey, Owner: owner, Value: next})
	}
	e.Put(chain.Record{Key: rootKey, Owner: owner, Value: after})
	e.rest.refunds = &refunded{p.Refunds, p.Payer}
	return 0
}

// enterBook reports whether a payment with some expiry may be counted in a book. It returns the record of books, if that changes.
func enterBook(record, book []byte, expiry uint32) (changed []byte, fits bool) {
	if expiry == never {
		return nil, bytes.Equal(book, firstBook)
	}
	if record == nil {
		record = make([]byte, 4)
	}
	latest, from, begun := binary.BigEndian.Uint32(record), binary.BigEndian.Uint32(book), record[4:]
	next := append(binary.BigEndian.AppendUint32(nil, expiry), begun...)
	if latest < from {
		return append(next, book...), from <= expiry && len(begun) < 64*bookSize
	}
	for len(begun) > 0 && binary.BigEndian.Uint32(begun[len(begun)-bookSize:]) > expiry {
		begun = begun[:len(begun)-bookSize]
	}
	if expiry <= latest {
		next = nil
	}
	return next, bytes.HasSuffix(append(bytes.Clone(firstBook), begun...), book)
}
