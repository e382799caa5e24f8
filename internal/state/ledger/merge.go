package ledger

import (
	"iter"
	"maps"
	"runtime"
	"slices"
	"sync"

	"kestrel/chain"
)

// A layer is merged while executions and look-ups go on. They begin at that layer or above it, so it hides all that is being overwritten.
// What it cannot hide is safe in one of three ways:
//
//	nonces, cells of hash tables, and their lists      atomic operations: see [shardedIndex], [segmentViews] and [replayMemory]
//	new accounts, larger tables, the base              the caller's lock, for well under a millisecond
//	whatever walks a whole table                       Ledger.merging, and recordLog.sweeping
const (
	// openedAtOnce is how many accounts are opened under one hold of the lock.
	openedAtOnce = 2048
	// leastSpread is the size of a layer that is worth waking other processors for.
	leastSpread = 4096
	// From leastShared cells on, the balances are merged in balanceShares, which is a power of two. Each share reads all cells.
	leastShared, balanceShares = 1 << 15, 4
)

// Finalize is Merge until it is done, and then Forget.
func (l *Ledger) Finalize(closing *Layer) (forgotten []Bucket) {
	var alone sync.Mutex
	for done := false; !done; {
		done = l.Merge(closing, &alone)
	}
	l.Close() // Whoever finalizes at once keeps no history.
	return l.Forget()
}

// Merge writes one layer into the base, on the way to a layer that closes a block, and reports whether that is the base now.
// The lock must keep out every call but those of the caller. Once the first step has held it, only the closing layer
// and those above it can be used. Once it is done, Forget must come before Hash or Capture.
//
// Each hold of the lock waits for an execution to end, so as a rule only the first step and the last take it.
func (l *Ledger) Merge(closing *Layer, lock sync.Locker) (done bool) {
	if lock = l.withoutStragglers(lock); closing == l.base {
		return true
	}
	var layers []*Layer
	for layer := closing; layer != l.base; layer = layer.below() {
		layers = append(layers, layer)
	}
	slices.Reverse(layers)
	if l.mergingTo != closing {
		l.beginMerge(layers[l.written:], lock)
	}
	l.write(layers[l.written:], lock)
	if l.written++; l.written == len(layers) {
		l.endMerge(layers, lock)
	}
	return closing == l.base
}

// beginMerge makes room for some layers, and opens their accounts.
func (l *Ledger) beginMerge(layers []*Layer, lock sync.Locker) {
	var opened []chain.Address
	for _, layer := range layers {
		opened = append(opened, layer.addresses...)
	}
	putKeys := func(yield func(uint64) bool) {
		for _, layer := range layers {
			layer.records.putKeys(yield) // grownFor never stops early.
		}
	}
	l.accounts.openAll(opened, lock, l.records.index.grownFor(putKeys, swaps{func() { // Whoever still reads an earlier layer has finished.
		l.mergingTo, l.hashing = layers[len(layers)-1], hashing{}
		l.replay.reclaim()
	}}))
}

// write makes the changes of the first of some layers, apart from its nonces.
func (l *Ledger) write(layers []*Layer, lock sync.Locker) {
	l.accounts.flagsFor(layers[0].balances.cells).makeUnder(lock)
	marks := l.overwrite(layers)
	l.accounts.noncesFor(layers[0].nonces, marks).makeUnder(lock)
	l.merging.Lock()
	defer l.merging.Unlock()
	for _, number := range marks {
		l.accounts.flipMark(number)
	}
	for number, nonce := range layers[0].nonces {
		l.accounts.setNonce(number, nonce)
	}
}

// endMerge drops some layers that have been written, and makes the last the base.
func (l *Ledger) endMerge(layers []*Layer, lock sync.Locker) {
	lock.Lock()
	defer lock.Unlock()
	l.records.reclaim()
	for _, layer := range layers {
		l.closing.begin(layer, l.base.slot)
		idleTables.Put(layer.tables)
		layer.parent, layer.tables, l.base = nil, nil, layer
	}
	l.written = 0
}

// overwrite is nearly all of the merge of the first of some layers. It returns the accounts whose [chain.StandingMark] is wrong afterwards.
func (l *Ledger) overwrite(layers []*Layer) (marks []account) {
	l.merging.Lock()
	defer l.merging.Unlock()
	layer := layers[0]
	marked, cells := layer.parent.governance.MarksStandings(), layer.balances.cells
	jobs := []func(){func() { l.records.merge(&layer.records, layer.slot) }, func() {
		l.replay.remember(layer.settled.list)
		if l.noteRequests(layer); marked {
			marks = l.accounts.wronglyMarked(layer.records.standings)
		}
		if len(layers) > 1 {
			layers[1].records.sort() // The records take longest, and their order is the protocol's.
		}
	}}
	spread, shares := l.sideBySide, account(1)
	if len(cells)+len(layer.records.list) < leastSpread {
		spread = inTurn
	} else if len(cells) >= leastShared {
		shares = balanceShares
	}
	for share := range shares {
		jobs = append(jobs, func() { l.accounts.merge(cells, share, shares) })
	}
	spread(len(jobs), func(i int) { jobs[i]() })
	if !marked && layer.governance.MarksStandings() {
		marks = l.accounts.wronglyMarked(func(yield func(*chain.Address, bool) bool) {
			l.records.standings(func(address *chain.Address, _ chain.Standing) bool { return yield(address, true) })
		})
	}
	return marks
}

// swaps put memory that was made ready beside the readers in its place. They take no time, but the readers must be kept out.
type swaps []func()

func (s swaps) makeUnder(lock sync.Locker) {
	if len(s) > 0 {
		lock.Lock()
		defer lock.Unlock()
		for _, swap := range s {
			swap()
		}
	}
}

// openAll adds accounts without money, in order. It makes some other swaps first, under the same hold of the lock.
func (a *accounts) openAll(addresses []chain.Address, lock sync.Locker, others swaps) {
	for run := range slices.Chunk(addresses, openedAtOnce) {
		hashes := make([]uint64, len(run))
		for i := range run {
			hashes[i] = hashAddress(run[i][:])
		}
		a.index.warm(hashes)
		append(a.index.grownFor(slices.Values(hashes), others), func() {
			for i := range run {
				a.open(&run[i], hashes[i])
			}
		}).makeUnder(lock)
		others = nil
	}
	others.makeUnder(lock)
}

// newColumns gives sections the flags or nonces that they have so far done without.
type newColumns[T any] map[*[]T][]T

func (c newColumns[T]) need(s *section, column *[]T) {
	if *column == nil && c[column] == nil {
		c[column] = make([]T, cap(s.balances))
	}
}

func (c newColumns[T]) swaps() (all swaps) {
	for column, zeros := range c {
		all = append(all, func() { *column = zeros })
	}
	return all
}

func (a *accounts) flagsFor(cells []balanceCell) swaps {
	columns := newColumns[chain.Flags]{}
	for i := range cells {
		if cells[i].flags != 0 {
			s := a.sectionOf(cells[i].number)
			columns.need(s, &s.flags)
		}
	}
	return columns.swaps()
}

func (a *accounts) noncesFor(nonces map[account]uint64, marks []account) swaps {
	columns := newColumns[uint64]{}
	for _, number := range slices.AppendSeq(slices.Clip(marks), maps.Keys(nonces)) {
		s := a.sectionOf(number)
		columns.need(s, &s.nonces)
	}
	return columns.swaps()
}

// wronglyMarked takes accounts, which must exist, with whether each has a standing.
func (a *accounts) wronglyMarked(standings iter.Seq2[*chain.Address, bool]) (wrong []account) {
	var addresses []*chain.Address
	var stands []bool
	for address, hasStanding := range standings {
		addresses, stands = append(addresses, address), append(stands, hasStanding)
	}
	var hints [2 * warmRun]Hint
	var nonces [len(hints)]uint64
	for run := range slices.Chunk(addresses, len(hints)) {
		a.findAll(hints[:], run)
		for i := range run {
			s := a.sectionOf(account(hints[i] - 1))
			nonces[i] = s.nonce(int(account(hints[i]-1) - s.first))
		}
		for i := range run {
			if stands[i] != (nonces[i] >= chain.StandingMark) {
				wrong = append(wrong, account(hints[i]-1))
			}
		}
		stands = stands[len(run):]
	}
	return wrong
}

// merge sets the funds of those cells that are taken, and in one of a power of two of shares. Calls for different shares may run side by side.
func (a *accounts) merge(cells []balanceCell, share, shares account) {
	shift := a.opening.sectionBits + 6 // The tree marks 64 sections in one word.
	var taken [2 * warmRun]balanceCell
	for len(cells) > 0 {
		n := 0
		for ; len(cells) > 0 && n < len(taken); cells = cells[1:] {
			taken[n] = cells[0]
			n += oneIf(cells[0].taken) & oneIf(cells[0].number>>shift&(shares-1) == share)
		}
		var sum chain.Amount
		for _, c := range taken[:n] {
			sum += a.funds(c.number).balance
		}
		runtime.KeepAlive(sum)
		for _, c := range taken[:n] {
			a.setFunds(c.number, c.funds())
		}
	}
}
