package reference

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"strconv"

	"kestrel/chain"
)

const (
	holdsTable chain.Table = 1
	// pastCaptureSize is what a hold's record spends on each capture that has kept it open: an id, a name and an amount.
	pastCaptureSize = 32 + 8 + 8
)

func readHold(p *chain.Payment, e *Effect) bool {
	const longest = 31 * 24 * 60 * 60
	s := saleOf(p)
	e.first.Amount = s.held
	e.Hold()
	parts, allowed := addUp(append(s.parts, part{p.Payee, 1})) // The payee must be left something.
	return allowed && parts <= s.held && p.Amount == 0 && int64(s.until)-int64(p.Expiry) <= longest
}

// placeHold returns the reason for a decline, or zero.
func (l *Ledger) placeHold(p *chain.Payment, at Context, e *Effect) chain.Reason {
	s := saleOf(p)
	if passed(s.until, at.Slot) {
		return chain.HoldClosed
	}
	unit := max(l.Governance.Unit, 1)
	if anyOdd(s.parts, unit) {
		return chain.OddAmount
	}
	zeros := len(strconv.Itoa(int(unit))) - 1
	held := binary.BigEndian.AppendUint64(nil, uint64(s.held))
	value := slices.Concat(held, held, p.Payee[:], []byte{byte(len(p.Reference))}, []byte(p.Reference), []byte{byte(16*zeros + len(s.parts))})
	for _, each := range s.parts {
		value = binary.BigEndian.AppendUint64(append(value, each.payee[:]...), uint64(each.amount))
	}
	e.Put(chain.Record{Key: holdsTable.Key(p.ID[:]), Owner: p.Payer, Deadline: s.until, Value: value})
	return 0
}

// obstacleToCapture tries the capture of all of a hold.
func (l *Ledger) obstacleToCapture(p *chain.Payment, seq uint64) chain.Reason {
	s, from := saleOf(p), l.number(p.Payer)
	others, _ := addUp(s.parts)
	capture := Effect{first: Leg{s.held - others, from, l.number(p.Payee)}}
	capture.Capture()
	for _, each := range s.parts {
		capture.rest.legs = append(capture.rest.legs, Leg{each.amount, from, l.number(each.payee)})
	}
	if reason := l.obstacle(&capture, seq); reason != chain.PayerFrozen {
		return reason
	}
	return chain.PayeeFrozen // The capture's payer is the hold's payee.
}

func anyOdd(parts []part, unit chain.Amount) bool {
	return slices.ContainsFunc(parts, func(each part) bool { return each.amount%unit != 0 })
}

// A hold is the value of a hold's record.
type hold struct {
	held, amount, unit chain.Amount
	payee              chain.Address
	parts              []part
	captures           [][]byte
}

func holdIn(r chain.Record) (h hold) {
	d := chain.NewDecoder(r.Value)
	h.held, h.amount = chain.Amount(d.Uint64()), chain.Amount(d.Uint64())
	d.Fill(h.payee[:])
	d.Take(int(d.Uint8()))
	counts := d.Uint8()
	h.unit, h.parts = chain.Amount(math.Pow10(int(counts/16))), readSomeParts(d, counts%16)
	h.captures = slices.Collect(slices.Chunk(d.Rest(), pastCaptureSize))
	return h
}

// due returns what the next capture, of so much, owes a payee.
func (h *hold) due(payee chain.Address, taken chain.Amount) chain.Amount {
	captured := h.amount - h.held
	return h.earned(payee, captured+min(taken, h.held)) - h.earned(payee, captured)
}

// earned returns what a payee's part has had once so much is captured in all.
func (h *hold) earned(payee chain.Address, captured chain.Amount) chain.Amount {
	price := h.amount
	for _, p := range h.parts {
		scaled := func(n chain.Amount) chain.Amount {
			exact := new(big.Int).Mul(new(big.Int).SetUint64(uint64(p.amount)), new(big.Int).SetUint64(uint64(n)))
			return chain.Amount(exact.Div(exact, new(big.Int).SetUint64(uint64(price))).Uint64())
		}
		earned := scaled(captured)
		for _, coin := range []chain.Amount{h.unit, max(h.unit, 10_000)} {
			if coins := captured / coin; p.amount%coin == 0 && price%coin == 0 {
				if earned = coin * scaled(coins); scaled(coins+1) > scaled(coins) {
					earned += captured % coin
				}
			}
		}
		if p.payee == payee {
			return earned
		}
		price, captured = price-p.amount, captured-earned
	}
	return 0
}

// mispays reports whether a capture of so much gives one of the hold's parts too little or too much.
func (h *hold) mispays(c capture, taken chain.Amount) bool {
	return slices.ContainsFunc(h.parts, func(each part) bool {
		given, due := partOf(c.parts, each.payee), h.due(each.payee, taken)
		return given < due || given > due && !c.raises(each.payee)
	})
}

// A capture holds the details of the kinds "capture" and "release".
type capture struct {
	hold     chain.ID
	from     chain.Address
	keepOpen bool
	raised   int
	fence    uint32
	held     chain.Amount
	parts    []part
}

func (c capture) raises(payee chain.Address) bool {
	return partOf(c.parts[len(c.parts)-c.raised:], payee) > 0
}

func captureOf(p *chain.Payment) (c capture) {
	d := chain.NewDecoder([]byte(p.Details.Data()))
	d.Fill(c.hold[:])
	if d.Fill(c.from[:]); p.Details.Kind().Name == "capture" {
		flags := d.Uint8()
		c.keepOpen, c.raised, c.parts = flags&1 != 0, int(flags/2), readParts(d)
	}
	if d.More() {
		c.fence = d.Uint32()
	}
	if d.More() {
		c.held = chain.Amount(d.Uint64())
	}
	return c
}

func (l *Ledger) readCapture(p *chain.Payment, isRelease bool, e *Effect) bool {
	c := captureOf(p)
	e.first.From = l.number(c.from)
	e.Capture()
	_, othersAllowed := addUp(c.parts)
	onlyParts := p.Amount == 0 && len(c.parts) > 0 && othersAllowed && p.Payee != chain.Address{} && partOf(c.parts, p.Payee) == 0
	allowed := isRelease && p.Amount == 0 || !isRelease && (l.addParts(p, c.parts, e) || onlyParts) && (!c.keepOpen || p.Reference != "")
	return allowed && p.Payer == p.Payee && string(c.hold[29:]) == "pay" && c.hold.Expiry() != chain.Never
}

// overtakes reports whether a capture or a release names a hold that may yet be placed.
func (l *Ledger) overtakes(p *chain.Payment, at Context) bool {
	id := captureOf(p).hold
	_, _, open := l.holdFor(p, at.Slot)
	return !open && at.Slot.Start().Before(id.Expiry().Time()) && !at.HasSettled(id)
}

func (l *Ledger) holdFor(p *chain.Payment, slot chain.Slot) (r chain.Record, h hold, open bool) {
	c := captureOf(p)
	r, found := l.Record(holdsTable.Key(c.hold[:]), slot)
	h = holdIn(r)
	return r, h, found && (r.Owner == c.from || c.fence != 0) && h.payee == p.Payee
}

// useHold completes a capture or a release. It returns the reason for a decline, or zero.
func (l *Ledger) useHold(p *chain.Payment, at Context, e *Effect) chain.Reason {
	r, h, open := l.holdFor(p, at.Slot)
	if !open {
		return chain.HoldClosed
	}
	c, sum := captureOf(p), sha256.Sum256([]byte(p.Reference))
	if reason := l.passFence(p, fencesTable, c.hold, c.fence, at, e); reason != 0 {
		return reason
	}
	others, _ := addUp(c.parts)
	taken := others + p.Amount // That is nothing for a release.
	staysOpen := c.keepOpen && taken < h.held
	switch {
	case c.from != r.Owner, c.held != 0 && c.held != h.held, taken > h.held, staysOpen && len(h.captures) == 32, p.Amount%h.unit != 0, anyOdd(c.parts, h.unit),
		taken > 0 && slices.ContainsFunc(h.captures, func(past []byte) bool { return bytes.Equal(past[32:40], sum[:8]) }),
		h.mispays(c, taken),
		at.Protocol.Rules().OwnPartsAreRaised && slices.ContainsFunc(c.parts, func(each part) bool { return partOf(h.parts, each.payee) == 0 && !c.raises(each.payee) }):
		return chain.CaptureMismatch
	case staysOpen:
		be := binary.BigEndian
		r.Value = slices.Concat(be.AppendUint64(nil, uint64(h.held-taken)), r.Value[8:], p.ID[:], sum[:8], be.AppendUint64(nil, uint64(taken)))
		e.Put(r)
	default:
		e.Delete(r.Key)
		e.Release(e.first.From, h.held-taken)
	}
	return 0
}
