package chainlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/protocol/wire"
)

// listsInterval is how often we ask for a partial block's full lists, while we need them.
const listsInterval = 100 * time.Millisecond

// ErrNotYet means that a message may be good, but cannot be handled yet.
var ErrNotYet = errors.New("not yet")

// errOtherPast means that an append matches our log by its place, but not by its hash.
// The liar may be an earlier proposer, and not the sender.
var errOtherPast = errors.New("another past")

// Follow checks an append, hands it to Raft, and shows what Raft keeps. Any error but ErrNotYet is the sender's lie.
// If there is a gap between our log and the append, gapMayFill says whether to wait. Otherwise Raft refuses it.
func (f *Follower) Follow(p *Pending, gapMayFill func() bool) error {
	known := f.knownPrefix(&p.RaftMessage)
	if known < 0 && gapMayFill() {
		return ErrNotYet
	}
	return f.follow(p, known)
}

// follow takes an append whose knownPrefix is given.
func (f *Follower) follow(p *Pending, known int) error {
	l := f.log
	if known >= 0 && known < len(p.Entries) && l.Counts.Work >= f.mostWork {
		f.deferred = true
		return ErrNotYet
	}
	if count := f.checkable(p, known); count < len(p.Entries) {
		return f.followFirst(p, known, count)
	}
	// Raft sees only the entries that we check. A liar could differ from us before one that we hold.
	fresh := p.Skip(max(known, 0))
	if known < 0 || known == len(p.Entries) {
		l.Raft.Step(p.From, fresh) // Raft only has to say how much we hold
		return nil
	}
	firstNew, parent := p.Place.Index+1+uint64(known), l.Head().Seq
	if firstNew <= l.Locked().Index {
		return nil // from a leader whom a later certificate has overtaken
	}
	if last := l.Raft.Last(); last.Term == p.Term && firstNew <= last.Index {
		l.compareHeaders(p.partials...)
		return errors.New("a leader rewrites its own log")
	}
	for l.at(parent).Index >= firstNew {
		parent--
	}
	branch, err := f.checkBranch(p, l.tip(parent), p.partials[known:])
	if errors.Is(err, errOtherPast) {
		f.abandonTail(l.at(parent).Term, p.Term)
		return nil
	} else if err != nil {
		return err
	}
	fresh.Entries = slices.Clone(fresh.Entries)
	for _, b := range branch { // what we pass on must name the true sub-blocks, whatever we were sent
		fresh.Entries[b.whole.Index-firstNew].Data = EncodeEntry(&b.whole.Partial)
	}
	if l.Raft.Step(p.From, fresh); l.Raft.Last() != p.Last() {
		return nil
	}
	l.revoke(parent, p.Term)
	for _, b := range branch {
		l.extend(b)
		l.EarnBallot(b.whole.Term)
	}
	l.EarnBallot(p.Last().Term)
	l.Replica.Show(l.Head().Seq)
	for _, partial := range l.partials[1:] { // majorities may have formed before we had these
		l.certify(chain.Ballot{Term: l.Raft.Term(), Seq: partial.Seq, Hash: partial.Hash})
	}
	return nil
}

// checkable returns how many of an append's entries can be checked in this step, and before we have locked any of them.
// A later one may sign the state root of a block that an earlier one closes, and we have that root only once the block is final.
func (f *Follower) checkable(p *Pending, known int) int {
	work := f.log.Counts.Work
	for i := known + 1; known >= 0 && i < len(p.partials); i++ {
		if previous := p.partials[i-1]; previous != nil {
			work += uint64(previous.Count)
		}
		if partial := p.partials[i]; partial != nil && (partial.StateBlock > f.log.Replica.Tips().Final.Block || work >= f.mostWork) {
			return i
		}
	}
	return len(p.Entries)
}

// followFirst follows the first entries of an append, and leaves the rest pending.
func (f *Follower) followFirst(p *Pending, known, count int) error {
	first := *p
	first.Entries, first.partials = p.Entries[:count], p.partials[:count]
	err := f.follow(&first, known)
	p.askAt, f.deferred = first.askAt, f.deferred || err == nil && f.log.Counts.Work >= f.mostWork
	return cmp.Or(err, ErrNotYet)
}

// abandonTail gives up all that is not locked, when a later leader builds on
// another partial block than we hold at the same place. Only a liar can bring that
// about, and Raft, which compares places, would never repair it.
func (f *Follower) abandonTail(disputed, leader chain.Term) {
	if l := f.log; disputed < leader && l.Raft.Last() != raftlog.PlaceOf(&l.Locked().Header) {
		l.revoke(l.Locked().Seq, leader)
		l.reset()
	}
}

// knownPrefix returns how many of an append's entries we hold, or -1 if it does not reach our log.
func (f *Follower) knownPrefix(m *RaftMessage) int {
	for known := len(m.Entries); known > 0; known-- {
		if f.log.Raft.Has(raftlog.Place{Term: m.Entries[known-1].Term, Index: m.Place.Index + uint64(known)}) {
			f.log.compareHeaders(m.partials[:known]...)
			return known
		}
	}
	if f.log.Raft.Has(m.Place) {
		return 0
	}
	return -1
}

// checkBranch checks and executes the partial blocks on a parent, changing nothing.
func (f *Follower) checkBranch(p *Pending, parent built, partials []*chain.Partial) (branch []built, err error) {
	partials = slices.DeleteFunc(slices.Clone(partials), func(p *chain.Partial) bool { return p == nil })
	if len(partials) > 0 && partials[0].Parent != parent.whole.Hash {
		return nil, errOtherPast
	}
	bodies, ok := f.gatherBodies(p, parent.whole.Marks, partials)
	if !ok {
		return nil, ErrNotYet
	}
	previous := &parent.whole.Header
	for _, partial := range partials { // first, or an append that waits would be executed again and again
		if err := f.checkTimeAndRoot(&partial.Header, previous); err != nil {
			return nil, err
		}
		previous = &partial.Header
	}
	for i, partial := range partials {
		if parent, err = f.rebuild(parent, partial, bodies[i]); err != nil {
			return nil, err
		}
		branch = append(branch, parent)
	}
	return branch, nil
}

// rebuild checks another proposer's partial block by building it again.
func (f *Follower) rebuild(parent built, signed *chain.Partial, subs []*chain.SubBlock) (built, error) {
	if err := signed.Follows(&parent.whole.Header); err != nil {
		return built{}, err
	}
	if parent.executed.EndsEpoch() && signed.Term.Epoch() == parent.whole.Term.Epoch() {
		return built{}, fmt.Errorf("partial block %d is after the end of its epoch", signed.Seq)
	}
	if zeroed := f.log.withZeroMarks(parent); signed.IsBlank(f.log.Network.Size()) && !slices.Equal(parent.whole.Marks, zeroed.whole.Marks) {
		if f.log.Slot() <= parent.whole.Slot+blankAfter {
			return built{}, ErrNotYet
		}
		parent = zeroed
	}
	b, err := f.log.build(parent, signed.Header, subs)
	if err == nil && (b.whole.Header != signed.Header || !f.log.Network.Has(signed.Next)) {
		err = fmt.Errorf("partial block %d is not what its sub-blocks give", signed.Seq)
	}
	return b, err
}

// gatherBodies returns each partial block's sub-blocks, if all have arrived.
//
// An append names them only by lane and mark. If those that we hold under these names do not give the signed hash, then
// an owner has signed two with one mark, or the sender lies. We then ask it for the full lists, which have the ids.
// We ask for the parent's, if we have locked that without its marks.
func (f *Follower) gatherBodies(p *Pending, marks []chain.Mark, partials []*chain.Partial) (bodies [][]*chain.SubBlock, ok bool) {
	for _, partial := range partials {
		if lanes := f.log.Network.Size(); partial.IsBlank(lanes) {
			marks = make([]chain.Mark, lanes)
		} else if marks == nil {
			f.askForLists(p, partial.Seq-1)
			return nil, false
		}
		if f.lacksBodies(partial) {
			return nil, false
		}
		subs, found := make([]*chain.SubBlock, len(partial.Refs)), chain.Partial{Marks: slices.Clone(marks)}
		for i, ref := range partial.Refs {
			subs[i] = f.log.Pool.Get(ref)
			found.Refs, found.Marks[ref.Lane] = append(found.Refs, subs[i].Ref()), ref.Mark
		}
		if partial.Marks == nil && !partial.HasLists(&found) {
			f.askForLists(p, partial.Seq)
			return nil, false
		}
		bodies, marks = append(bodies, subs), found.Marks
	}
	return bodies, true
}

func (f *Follower) askForLists(p *Pending, seq uint64) {
	if f.log.Now >= p.askAt {
		p.askAt = f.log.Now + listsInterval
		f.log.Send(p.From, wire.Urgent, (&WantLists{Seq: seq}).Encode())
	}
}

func (f *Follower) lacksBodies(partial *chain.Partial) bool {
	return slices.ContainsFunc(partial.Refs, func(ref chain.Ref) bool { return f.log.Pool.Get(ref) == nil })
}

// checkTimeAndRoot checks the two claims of a header that its sub-blocks do not decide.
func (f *Follower) checkTimeAndRoot(h, parent *chain.Header) error {
	if h.Slot > f.log.Slot()+MaxSlotLead {
		return ErrNotYet // a slot from the future would expire everyone's purchases
	}
	if h.StateBlock != parent.StateBlock+1 {
		return nil
	}
	if !f.log.Replica.RootReady(h.StateBlock) {
		return ErrNotYet // computing it here would silence us meanwhile
	}
	if root, _ := f.log.Replica.StateRoot(h.StateBlock); root != h.StateRoot {
		return fmt.Errorf("partial block %d has a false state root for block %d", h.Seq, h.StateBlock)
	}
	return nil
}
