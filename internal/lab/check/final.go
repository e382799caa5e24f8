package check

import (
	"encoding/binary"
	"iter"
	"sort"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/lab/reference"
)

// finalChain is the recorded chain, in a form small enough to keep whole.
type finalChain struct {
	partials  []partial // by seq
	subBlocks []subBlock
	included  map[laneMark]bool
	marks     []chain.Mark // each lane's latest
	blanked   []chain.Mark // the marks before the latest blank partial block
	resumesAt chain.Slot   // the least slot of a block that begins with or after it
	anchored  uint64       // the seq up to which the record shows finality

	// Payments are numbered from 1, and kept in pages so that growth copies nothing.
	pages    [][]payment
	payments uint32
	legs     []leg
	// latest leads from a purchase to its last payment.
	latest map[chain.Expiry]map[uint64]uint32
}

type partial struct {
	header chain.Header
	// The partial block's payments are those numbered after before.
	before, count uint32
	// replay is the state root's part of that name, if the partial block closes a block.
	replay chain.Hash
}

type leg struct{ From, To account }

type laneMark struct {
	lane chain.Validator
	mark chain.Mark
}

type subBlock struct {
	laneMark
	lastSlot chain.Slot
	seq      uint64
}

// A payment is one entry of the chain, with what the last pass learns of it. It holds no pointer, so the garbage collector passes over it.
type payment struct {
	execution
	sends atomic.Uint32 // of sendFlags
	// In the payment that settled a purchase: its first acceptance, and its first verdict.
	accepted, told earliest
}

type execution struct {
	key   uint64 // of its id
	nonce uint64
	// Its legs are those from firstLeg up to endLeg.
	firstLeg, endLeg uint32
	expiry           chain.Expiry
	checksum         uint32
	subBlock         uint32
	previous         uint32 // payment of the same purchase, or 0
	Outcome          chain.Outcome
	Reason           chain.Reason
	// changesValidators says that it is an act which the operators may have sent without a record.
	changesValidators bool
}

const pageSize = 1 << 14

func newFinalChain() finalChain {
	return finalChain{included: map[laneMark]bool{}, latest: map[chain.Expiry]map[uint64]uint32{}}
}

// keyOf shortens an id. Keys only have to differ within one second of expiry,
// where 200,000 purchases collide with a chance of one in a billion. All transfers
// share one expiry, and ten million of them collide with a chance of three in a million.
func keyOf(id chain.ID) uint64 { return binary.BigEndian.Uint64(id[4:]) }

func (p *payment) is(id chain.ID) bool { return p.key == keyOf(id) && p.expiry == id.Expiry() }

func (f *finalChain) add(p execution, legs iter.Seq[reference.Leg]) {
	p.firstLeg = uint32(len(f.legs))
	for each := range legs {
		f.legs = append(f.legs, leg{each.From, each.To})
	}
	p.endLeg = uint32(len(f.legs))
	second := f.latest[p.expiry]
	if second == nil {
		second = map[uint64]uint32{}
		f.latest[p.expiry] = second
	}
	f.payments++
	p.previous, second[p.key] = second[p.key], f.payments
	if int(f.payments/pageSize) == len(f.pages) {
		f.pages = append(f.pages, make([]payment, pageSize))
	}
	f.payment(f.payments).execution = p
}

func (f *finalChain) payment(number uint32) *payment {
	return &f.pages[number/pageSize][number%pageSize]
}

func (f *finalChain) legsOf(p *payment) []leg { return f.legs[p.firstLeg:p.endLeg] }

// paymentAt returns nil for a place that the chain does not have.
func (f *finalChain) paymentAt(seq uint64, index uint32) *payment {
	if seq > f.tip().Seq || index >= f.partials[seq].count {
		return nil
	}
	return f.payment(f.partials[seq].before + 1 + index)
}

// paymentsIn yields a partial block's payments with their indexes.
func (f *finalChain) paymentsIn(seq uint64) iter.Seq2[uint32, *payment] {
	return func(yield func(uint32, *payment) bool) {
		for i := range f.partials[seq].count {
			if !yield(i, f.paymentAt(seq, i)) {
				return
			}
		}
	}
}

// paymentsOf yields a purchase's payments, latest first.
func (f *finalChain) paymentsOf(id chain.ID) iter.Seq[*payment] {
	return func(yield func(*payment) bool) {
		for number := f.latest[id.Expiry()][keyOf(id)]; number != 0; number = f.payment(number).previous {
			if !yield(f.payment(number)) {
				return
			}
		}
	}
}

// settlement returns the payment that paid or declined a purchase, or nil.
func (f *finalChain) settlement(id chain.ID) *payment {
	for p := range f.paymentsOf(id) {
		if p.Outcome.Settles() {
			return p
		}
	}
	return nil
}

// headerOf returns the header of the partial block that holds a payment.
func (f *finalChain) headerOf(p *payment) *chain.Header {
	return &f.partials[f.subBlocks[p.subBlock].seq].header
}

func (f *finalChain) tip() *chain.Header { return &f.partials[len(f.partials)-1].header }

// has reports whether the position is on the chain.
func (f *finalChain) has(p chain.Position) bool {
	return p.Seq <= f.tip().Seq && f.partials[p.Seq].header.Position() == p
}

// lastClosed returns the closing header of the last whole block up to seq.
func (f *finalChain) lastClosed(seq uint64) *chain.Header {
	for !f.partials[seq].header.Closes {
		seq--
	}
	return &f.partials[seq].header
}

// closingSeq returns where a block of the chain ends.
func (f *finalChain) closingSeq(block uint64) uint64 {
	return uint64(sort.Search(len(f.partials), func(seq int) bool { return f.partials[seq].header.Block > block }) - 1)
}
