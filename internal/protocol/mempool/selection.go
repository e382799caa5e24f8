package mempool

import (
	"iter"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/lane"
	"kestrel/internal/protocol/spread"
)

const (
	// longestPartial is how long a partial block should take to execute, at most.
	longestPartial = 100 * time.Millisecond
	// longestWait is how long a block may be kept open for late sub-blocks. That leaves as long again to lock it,
	// before the verdict is due on a payment that was accepted as the slot before began.
	longestWait = chain.SlotDuration / 2
	// leastRisk is how many payments that most validators lack may always enter a block at their last chance.
	leastRisk = 64
)

// Select returns the sub-blocks for our next partial block.
//
// Normally a sub-block is at every validator by the time that they hear of the partial block. On congested links some
// lane is always late somewhere, and each partial block would wait for the latest. The chain would then lose
// its beat, and every lane would suffer for one. So a late lane's sub-blocks are named only once they have been acknowledged.
func (m *Mempool) Select(header *chain.Header) []*chain.SubBlock {
	return m.choose(header.Slot, header.Closes, m.partialRoom())
}

// SelectEarly is Select before the beat, when nothing has its last chance yet.
func (m *Mempool) SelectEarly(slot chain.Slot) []*chain.SubBlock {
	return m.choose(slot, false, m.EarlyRoom())
}

// EarlyRoom returns how many payments to choose before the beat. It leaves some room for the lanes that have yet to be heard.
func (m *Mempool) EarlyRoom() int { return min(m.partialRoom()*3/4, chain.ProposedPayments*7/8) }

func (m *Mempool) choose(slot chain.Slot, closes bool, enough int) []*chain.SubBlock {
	// At their last chance, validators may lack as many payments as the links carry in about a beat.
	arriving := m.health.Arriving()
	spare, lacking := leastRisk+int(arriving*chain.PartialInterval.Seconds()), make(shortfalls, m.Network.Size())
	withhold := func(sub *chain.SubBlock, lastChance bool) bool {
		switch {
		case lastChance && m.health.Congested():
			return !lacking.add(m.holders(sub.Ref()), len(sub.Payments), spare, m.Network.Quorum())
		case !lastChance && m.health.LaneIsLate(sub.Lane):
			return !lacking.add(m.holders(sub.Ref()), len(sub.Payments), 0, m.health.Needed())
		}
		return false
	}
	mayCome := func(owner chain.Validator) bool { return m.health.Peers[owner].Live || m.health.Congested() }
	selection := lane.Selection{Slot: slot, Closes: closes, Enough: enough, Withhold: withhold, MayCome: mayCome}
	return m.pool.Select(m.log.Head().Marks, selection, m.Now)
}

// holders returns the validators that are known to have a sub-block that we have.
func (m *Mempool) holders(ref chain.Ref) spread.Set { return m.exchange.holders(ref).With(m.Self) }

// shortfalls counts, for each validator, the payments of a partial block that it is not known to have.
// A validator votes only once it has them all, so it is not enough that each sub-block is at some majority.
type shortfalls []int

// add counts a sub-block in, unless fewer than needed validators would then be at most spare payments short.
func (s shortfalls) add(holders spread.Set, payments, spare, needed int) bool {
	after := slices.Clone(s)
	for v := range after {
		if !holders.Has(chain.Validator(v)) {
			after[v] += max(payments, 1)
		}
		if after[v] <= spare {
			needed--
		}
	}
	if needed <= 0 {
		copy(s, after)
	}
	return needed <= 0
}

// partialRoom returns how many payments to put in a partial block, if more are waiting. A validator hears and says nothing
// while it executes one, and the proposer does that before anyone else can start. So a large one would silence all in turn.
func (m *Mempool) partialRoom() int {
	if m.health.Speed() == 0 {
		return chain.ProposedPayments
	}
	return int(m.health.Speed() * longestPartial.Seconds())
}

// AwaitsDueSubBlocks reports whether to keep a block open, because sub-blocks for which it is the last chance are still
// on their way. That delays everyone, so it is only for when all links are full, and not for one lane's thin link.
func (m *Mempool) AwaitsDueSubBlocks(slot chain.Slot) bool {
	if !m.health.Congested() || m.Now >= m.Clock.SteadyAt((slot+1).Start())+longestWait {
		return false
	}
	for last, missing := range m.due(slot) {
		if len(missing) > 0 || m.holders(last).Len() < m.Network.Quorum() {
			return true
		}
	}
	return false
}

// IsCheckingDueSubBlocks reports whether a sub-block for which the slot is the last chance has arrived, and waits for its signature check.
func (m *Mempool) IsCheckingDueSubBlocks(slot chain.Slot) bool {
	for last, missing := range m.due(slot) {
		if slices.ContainsFunc(missing, func(mark chain.Mark) bool { return m.pool.Coming(last.Lane, mark) }) {
			return true
		}
	}
	return false
}

// due yields, for each lane that has sub-blocks whose last chance is this slot, the last of them and those that are not in the pool.
func (m *Mempool) due(slot chain.Slot) iter.Seq2[chain.Ref, []chain.Mark] {
	return func(yield func(chain.Ref, []chain.Mark) bool) {
		for v, included := range m.log.Head().Marks {
			owner := chain.Validator(v)
			last := chain.Ref{Lane: owner, Mark: m.exchange.dueBy(owner, slot)}
			if owner == m.Self {
				last.Mark = m.sent.dueBy(slot)
			}
			if last.Mark.Number > 0 && last.Mark.Compare(included) > 0 && !yield(last, m.pool.Missing(owner, m.pool.Lapsed(owner, included, slot), last.Mark)) {
				return
			}
		}
	}
}
