package lane

import (
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/replica"
)

const (
	// maxPooled bounds the payments held for one lane, whatever its owner sends. Each stays for about three seconds.
	// Every actBytesPerPayment of an act count as one more, since decoded they take much memory.
	maxPooled, actBytesPerPayment = 4 * chain.MaxPartialPayments, 4
	// gapPatience is how long a sub-block waits for a missing one before it, if their owner has gone.
	// Including it sooner would drop the other.
	gapPatience = 200 * time.Millisecond
	// maxMissing bounds the marks that one call of Missing returns.
	maxMissing = 32
)

// A Pool holds the sub-blocks of every lane, for a little longer than they can be included.
//
// It does not track which are in the chain: each partial block's Marks say that.
// So a revocation needs no undoing here, and what it revokes is selected again.
type Pool struct {
	// Coming, if set, reports whether a sub-block has arrived and waits for its signature check.
	Coming func(chain.Validator, chain.Mark) bool

	lanes []pooledLane
	byID  map[chain.Hash]*body
}

type pooledLane struct {
	subs   []pooled // by rising mark
	weight int      // of them all
}

type pooled struct {
	*body
	// These two are copies, so that a search need not visit the sub-blocks.
	Mark     chain.Mark
	LastSlot chain.Slot

	arrived time.Duration
	weight  int // what it counts towards maxPooled
}

// NewPool returns an empty pool.
func NewPool(lanes int) *Pool {
	return &Pool{lanes: make([]pooledLane, lanes), byID: map[chain.Hash]*body{}}
}

// Add keeps a sub-block, if its lane has room. If the owner has signed
// another with the same mark, Add returns that one as well.
func (p *Pool) Add(v Verified, now time.Duration) (conflict *chain.SubBlock) {
	sub, lane := v.sub, &p.lanes[v.sub.Lane]
	b := newBody(v)
	weight := b.payments + b.actBytes/actBytesPerPayment
	if p.byID[sub.ID] != nil || lane.weight+weight > maxPooled {
		return nil
	}
	at := lane.after(sub.Mark)
	if at > 0 && lane.subs[at-1].Mark == sub.Mark {
		conflict = lane.subs[at-1].unpack()
	}
	lane.subs = slices.Insert(lane.subs, at, pooled{b, sub.Mark, sub.LastSlot, now, weight})
	lane.weight += weight
	p.byID[sub.ID] = b
	return conflict
}

// after returns the index of the first sub-block beyond the mark.
func (l *pooledLane) after(mark chain.Mark) int {
	if n := uint64(len(l.subs)); n > 0 { // Marks nearly always rise by one, and a busy lane has thousands.
		if at := n - (l.subs[n-1].Mark.Number - mark.Number); at-1 < n && l.subs[at-1].Mark == mark && (at == n || l.subs[at].Mark != mark) {
			return int(at)
		}
	}
	at, _ := slices.BinarySearchFunc(l.subs, mark, func(sub pooled, mark chain.Mark) int {
		return 2*sub.Mark.Compare(mark) - 1
	})
	return at
}

// Get returns the sub-block that the ref names, or nil. A ref without an id matches by its mark.
func (p *Pool) Get(ref chain.Ref) *chain.SubBlock {
	if ref.ID != (chain.Hash{}) {
		if b := p.byID[ref.ID]; b != nil && b.ref == ref {
			return b.unpack()
		}
	} else if int(ref.Lane) < len(p.lanes) {
		lane := &p.lanes[ref.Lane]
		if at := lane.after(ref.Mark); at > 0 && lane.subs[at-1].Mark == ref.Mark {
			return lane.subs[at-1].unpack()
		}
	}
	return nil
}

// MarkForged keeps a pooled sub-block out of every partial block.
func (p *Pool) MarkForged(sub *chain.SubBlock) {
	if v := p.byID[sub.ID]; v != nil {
		v.forged = true
	}
}

// Forged reports whether a sub-block has been marked so.
func (p *Pool) Forged(sub *chain.SubBlock) bool { return p.bodyOf(sub).forged }

// Prepared returns what was prepared of each sub-block, or the zero value.
func (p *Pool) Prepared(subs []*chain.SubBlock) []replica.Prepared {
	prepared := make([]replica.Prepared, len(subs))
	for i, sub := range subs {
		prepared[i] = p.bodyOf(sub).prepared
	}
	return prepared
}

// ActBytes is sub.ActBytes, without a look at each payment.
func (p *Pool) ActBytes(sub *chain.SubBlock) int { return p.bodyOf(sub).actBytes }

func (p *Pool) bodyOf(sub *chain.SubBlock) *body {
	if b := p.byID[sub.ID]; b != nil {
		return b
	}
	return newBody(Verified{sub: sub})
}

// Pack keeps only the bytes of the sub-blocks up to a locked partial block's marks.
func (p *Pool) Pack(marks []chain.Mark) {
	for i, mark := range marks[:min(len(marks), len(p.lanes))] {
		lane := &p.lanes[i]
		for at := lane.after(mark) - 1; at >= 0 && lane.subs[at].packed == nil; at-- {
			lane.subs[at].pack()
		}
	}
}

// Missing returns the marks, beyond the included one and up to the latest
// that the owner has issued, for which the pool has no sub-block.
func (p *Pool) Missing(owner chain.Validator, included, latest chain.Mark) (missing []chain.Mark) {
	for mark := latest; mark.Number > 0 && mark.Compare(included) > 0 && len(missing) < maxMissing; mark.Number-- {
		if p.Get(chain.Ref{Lane: owner, Mark: mark}) == nil {
			missing = append(missing, mark)
		}
	}
	slices.Reverse(missing)
	return missing
}

// Received returns the mark up to which a lane has arrived without a gap, starting from the included one.
// A sub-block that waits for its signature check has arrived.
// Counting the sub-blocks after a gap would hide how late a lane is whose link drops some of them.
func (p *Pool) Received(owner chain.Validator, included chain.Mark) chain.Mark {
	lane := &p.lanes[owner]
	for subs := lane.subs[lane.after(included):]; ; {
		switch next := (chain.Mark{Epoch: included.Epoch, Number: included.Number + 1}); {
		case len(subs) > 0 && subs[0].Mark.Follows(included):
			included, subs = subs[0].Mark, subs[1:]
		case p.Coming != nil && p.Coming(owner, next):
			included = next
		default:
			return included
		}
	}
}

// Beyond returns a bit for each of the next 64 sub-blocks after a mark, which is set if the pool has it. The lowest bit is for the first.
func (p *Pool) Beyond(owner chain.Validator, mark chain.Mark) (bits uint64) {
	lane := &p.lanes[owner]
	for _, sub := range lane.subs[lane.after(mark):] {
		if sub.Mark.Epoch == mark.Epoch {
			bits |= 1 << (sub.Mark.Number - mark.Number - 1)
		}
	}
	return bits
}

// Lapsed returns a mark up to which a lane's sub-blocks are either included or too old for a block of the slot.
func (p *Pool) Lapsed(owner chain.Validator, included chain.Mark, slot chain.Slot) chain.Mark {
	lane := &p.lanes[owner]
	for _, sub := range lane.subs[lane.after(included):] {
		if sub.LastSlot < slot {
			included = sub.Mark
		}
	}
	return included
}

// FirstOutlasting returns the mark of a lane's first sub-block whose last slot is after this one, if the pool has any.
func (p *Pool) FirstOutlasting(owner chain.Validator, slot chain.Slot) (chain.Mark, bool) {
	for _, sub := range p.lanes[owner].subs {
		if sub.LastSlot > slot {
			return sub.Mark, true
		}
	}
	return chain.Mark{}, false
}

// Latest returns the highest mark that the pool holds for a lane.
func (p *Pool) Latest(owner chain.Validator) chain.Mark {
	if int(owner) >= len(p.lanes) || len(p.lanes[owner].subs) == 0 {
		return chain.Mark{}
	}
	subs := p.lanes[owner].subs
	return subs[len(subs)-1].Mark
}

// Forget drops the sub-blocks whose last slot is before this one.
func (p *Pool) Forget(slot chain.Slot) {
	p.keep(func(sub pooled) bool { return sub.LastSlot >= slot })
}

// Fit gives the pool so many lanes, and drops the sub-blocks that are no longer valid. It may hide their payments from that test.
func (p *Pool) Fit(lanes int, valid func(*chain.SubBlock) bool) {
	p.keep(func(sub pooled) bool { return int(sub.ref.Lane) < lanes && valid(sub.sub) })
	p.lanes = append(p.lanes, make([]pooledLane, lanes)...)[:lanes]
}

func (p *Pool) keep(wanted func(pooled) bool) {
	for i := range p.lanes {
		lane := &p.lanes[i]
		lane.subs = slices.DeleteFunc(lane.subs, func(sub pooled) bool {
			if wanted(sub) {
				return false
			}
			lane.weight -= sub.weight
			delete(p.byID, sub.ref.ID)
			return true
		})
	}
}

// Waiting returns the number of payments beyond the marks that blocks from the first slot to the last could include.
func (p *Pool) Waiting(marks []chain.Mark, first, last chain.Slot) (payments int) {
	for i, mark := range marks {
		lane := &p.lanes[i]
		for _, sub := range lane.subs[lane.after(mark):] {
			if tooEarly(sub, last) {
				break
			}
			if sub.LastSlot >= first {
				payments += sub.payments
			}
		}
	}
	return payments
}

func tooEarly(sub pooled, slot chain.Slot) bool { return sub.LastSlot > slot+1+earlyInclusion }

// Deadline returns the earliest last slot, from first to last, of any
// sub-block beyond the marks. It returns last if there is none.
func (p *Pool) Deadline(marks []chain.Mark, first, last chain.Slot) chain.Slot {
	for i := range p.lanes {
		lane := &p.lanes[i]
		for _, sub := range lane.subs[lane.after(marks[i]):] {
			if sub.LastSlot >= first {
				last = min(last, sub.LastSlot)
			}
		}
	}
	return last
}

// A Selection describes the partial block for which sub-blocks are to be chosen.
type Selection struct {
	Slot   chain.Slot
	Closes bool
	// Enough is how many payments it should hold, if more are waiting.
	Enough int
	// Withhold, if set, keeps a sub-block and those after it out. It is told if this is their last chance.
	Withhold func(sub *chain.SubBlock, lastChance bool) bool
	// MayCome, if set, reports whether an owner's missing sub-blocks are worth waiting for until their last chance.
	MayCome func(owner chain.Validator) bool
}

func (s *Selection) lastChanceOf(sub *chain.SubBlock) bool { return s.Closes && sub.LastSlot <= s.Slot }

// room is what a partial block can still take. Its bytes are bounded because a node that is behind fetches it in one message.
type room struct{ subBlocks, payments, bytes int }

var wholeRoom = room{chain.MaxPartialSubBlocks, chain.ProposedPayments, chain.ProposedPayments * chain.BytesPerPayment}

// take reports whether a sub-block fits, and if so counts it.
func (r *room) take(s sizes) bool {
	fits := r.subBlocks > 0 && s.payments <= r.payments && s.bytes <= r.bytes
	if fits {
		*r = room{r.subBlocks - 1, r.payments - s.payments, r.bytes - s.bytes}
	}
	return fits
}

// Select chooses the sub-blocks beyond the marks for a partial block.
// Lanes take turns, the one that has had least going next. So an equal share is
// each lane's floor, and a busy lane can use all that the others leave.
// Once it has enough payments, it takes only the sub-blocks that would otherwise be dropped.
func (p *Pool) Select(marks []chain.Mark, s Selection, now time.Duration) (chosen []*chain.SubBlock) {
	type queue struct {
		subs  []*chain.SubBlock
		taken int
	}
	var queues []queue
	for i := range p.lanes {
		lane := (i + int(s.Slot)) % len(p.lanes) // no lane is always first to a contested balance
		if subs := p.ready(chain.Validator(lane), marks[lane], &s, now); len(subs) > 0 {
			queues = append(queues, queue{subs: subs})
		}
	}
	for room, total := wholeRoom, 0; len(queues) > 0; {
		least := 0
		for i := range queues {
			if queues[i].taken < queues[least].taken {
				least = i
			}
		}
		q := &queues[least]
		wanted := total < s.Enough || s.lastChanceOf(q.subs[0])
		if size := len(q.subs[0].Payments); wanted && room.take(p.bodyOf(q.subs[0]).sizes) {
			chosen = append(chosen, q.subs[0])
			q.subs, q.taken, total = q.subs[1:], q.taken+size, total+size
		} else {
			q.subs = nil
		}
		if len(q.subs) == 0 {
			queues = slices.Delete(queues, least, least+1)
		}
	}
	return chosen
}

// Reorder returns what Select has chosen, with some sub-blocks that were chosen earlier put first. It keeps all of both,
// so no lane gets less than its turns gave it. It fails if that would skip a sub-block, or be more than a partial block can carry.
func (p *Pool) Reorder(first, chosen []*chain.SubBlock) (all []*chain.SubBlock, ok bool) {
	var marks [chain.MaxValidators]chain.Mark
	isFirst := make(map[*chain.SubBlock]bool, len(first))
	for _, sub := range first {
		marks[sub.Lane], isFirst[sub] = sub.Mark, true
	}
	all = slices.Clip(first)
	for _, sub := range chosen {
		if sub.Mark.Compare(marks[sub.Lane]) > 0 {
			all = append(all, sub)
		} else if !isFirst[sub] {
			return nil, false
		}
	}
	room := wholeRoom
	for _, sub := range all {
		if !room.take(p.bodyOf(sub).sizes) {
			return nil, false
		}
	}
	return all, true
}

// ready returns, in order, the lane's sub-blocks that can follow the mark in the slot.
func (p *Pool) ready(owner chain.Validator, mark chain.Mark, s *Selection, now time.Duration) (ready []*chain.SubBlock) {
	l, actBytes := &p.lanes[owner], 0
	for _, sub := range l.subs[l.after(mark):] {
		if sub.Mark == mark {
			continue // the second of two that a dishonest owner signed
		}
		lastChance := s.lastChanceOf(sub.unpack()) // also for what is missing before it
		if tooEarly(sub, s.Slot) || !sub.Mark.Follows(mark) && !lastChance && (p.mayFill(mark, sub, now) || s.MayCome != nil && s.MayCome(owner)) {
			break
		}
		if mark = sub.Mark; sub.LastSlot < s.Slot {
			continue
		}
		if actBytes += sub.actBytes; actBytes > chain.MaxLaneActBytes {
			break
		}
		if sub.forged {
			break
		}
		if s.Withhold != nil && s.Withhold(sub.unpack(), lastChance) {
			break
		}
		ready = append(ready, sub.unpack())
	}
	return ready
}

// mayFill reports whether the gap between a mark and a sub-block is worth waiting for. Checks run side
// by side, so a busy validator can finish a sub-block long before an earlier one that it also holds.
func (p *Pool) mayFill(mark chain.Mark, sub pooled, now time.Duration) bool {
	first, last := chain.Mark{Epoch: mark.Epoch, Number: mark.Number + 1}, chain.Mark{Epoch: sub.Mark.Epoch, Number: sub.Mark.Number - 1}
	return now-sub.arrived < gapPatience || p.Coming != nil && (p.Coming(sub.ref.Lane, first) || p.Coming(sub.ref.Lane, last))
}
