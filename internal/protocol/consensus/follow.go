package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/attest"
	"kestrel/internal/protocol/raftlog"
)

const (
	// listsInterval is how often we ask for a partial block's full lists, while we need them.
	listsInterval = 100 * time.Millisecond
	// parkLimit is when an append that still cannot be checked is given up.
	parkLimit = time.Second
	// maxSlotLead is how far a block's slot may be ahead of our chain time.
	maxSlotLead = 2
)

// errNotYet means that an append may be good, but cannot be checked yet.
var errNotYet = errors.New("not yet")

// errOtherPast means that an append matches our log by its place, but not by its hash.
// The liar may be an earlier proposer, and not the sender.
var errOtherPast = errors.New("another past")

// parkedPartials yields the partial blocks that wait to join our chain, and who sent each.
func (c *Core) parkedPartials() iter.Seq2[chain.Validator, *chain.Partial] {
	return func(yield func(chain.Validator, *chain.Partial) bool) {
		for i := range c.inbox {
			for _, partial := range c.inbox[i].partials {
				if partial != nil && partial.Seq > c.locked().Seq && !c.holds(partial.Seq, partial.Hash) && !yield(c.inbox[i].from, partial) {
					return
				}
			}
		}
	}
}

// awaitsBodies reports whether the next thing for our log is an append from a live leader that waits for its sub-blocks.
// Then it is we who are late, and neither another proposer nor history would bring them sooner.
func (c *Core) awaitsBodies() bool {
	for from, partial := range c.parkedPartials() {
		return c.roster.peers[from].Live && c.holds(partial.Seq-1, partial.Parent) &&
			slices.ContainsFunc(partial.Refs, func(ref chain.Ref) bool {
				sub := c.pool.Get(ref)
				return sub == nil || c.checks.Verdict(sub) == attest.Checking
			})
	}
	return false
}

func (c *Core) onRaft(from chain.Validator, m *raftMessage) {
	if m.Term < c.log.Term() || !c.plausible(m.Term) {
		return
	}
	if m.Kind == raftlog.KindAppendReply || m.Kind == raftlog.KindVoteReply {
		if m.Term == c.log.Term() {
			c.log.Step(from, m.Message)
		}
		return
	}
	// A proposer streams only so far beyond a majority's logs. If we lag more, it makes no progress with us.
	if m.Kind == raftlog.KindAppend && m.Last().Index <= c.log.Last().Index+2*maxUnlocked {
		c.noteProgress(m.Last())
	}
	if c.hasBase() && c.rejoin.mayJoin(m.Term.Round()) && c.inbox.park(c.now.Steady, from, m) {
		c.exchange.repairAt = 0
	}
}

// drainInbox handles, in the order of the log, the parked messages that need wait no longer.
func (c *Core) drainInbox() {
	waiting := c.inbox[:0]
	for _, p := range c.inbox {
		var err error
		switch {
		case p.Term < c.log.Term() || c.now.Steady-p.since > parkLimit || c.shuns(p.from):
		case len(c.disk.waiting) >= maxUnsynced:
		case p.Kind == raftlog.KindVoteRequest:
			err = c.answerVoteRequest(&p, len(waiting) > 0)
		default:
			err = c.follow(&p, len(waiting) > 0)
		}
		if errors.Is(err, errNotYet) {
			waiting = append(waiting, p)
		} else if err != nil {
			c.Reject(p.from, err)
		}
	}
	clear(c.inbox[len(waiting):])
	c.inbox = waiting
}

// follow checks an append, hands it to Raft, and shows what Raft keeps.
// behind says that an earlier message is still parked.
func (c *Core) follow(p *parked, behind bool) error {
	known := c.knownPrefix(&p.raftMessage)
	// If we are not asking for what comes before it, then only Raft's refusal will make the leader send that.
	if known < 0 && (behind || c.now.Steady-p.since < c.timeout() && c.lacksEntries()) {
		return errNotYet
	}
	if count := c.checkable(p, known); count < len(p.Entries) {
		return c.followFirst(p, count, behind)
	}
	// Raft sees only the entries that we check. A liar could differ from us before one that we hold.
	fresh := p.Skip(max(known, 0))
	if known < 0 || known == len(p.Entries) {
		c.log.Step(p.from, fresh) // Raft only has to say how much we hold
		return nil
	}
	firstNew, parent := p.Place.Index+1+uint64(known), c.head().Seq
	if firstNew <= c.locked().Index {
		return nil // from a leader whom a later certificate has overtaken
	}
	if last := c.log.Last(); last.Term == p.Term && firstNew <= last.Index {
		c.compareHeaders(p.partials)
		return errors.New("a leader rewrites its own log")
	}
	for c.partials[parent-c.locked().Seq].Index >= firstNew {
		parent--
	}
	branch, err := c.checkBranch(p, c.tip(parent), p.partials[known:])
	if errors.Is(err, errOtherPast) {
		c.abandonTail(c.tip(parent).whole.Term, p.Term)
		return nil
	} else if err != nil {
		return err
	}
	fresh.Entries = slices.Clone(fresh.Entries)
	for _, b := range branch { // what we pass on must name the true sub-blocks, whatever we were sent
		fresh.Entries[b.whole.Index-firstNew].Data = encodeEntry(&b.whole.Partial)
	}
	if c.log.Step(p.from, fresh); c.log.Last() != p.Last() {
		return nil
	}
	c.revoke(parent, p.Term)
	for _, b := range branch {
		c.extend(b)
		c.earnBallot(b.whole.Term)
	}
	c.earnBallot(p.Last().Term)
	c.Replica.Show(c.head().Seq)
	c.countVotes()
	return nil
}

// checkable returns how many of an append's entries can be checked before we have locked any of them.
// A later one may sign the state root of a block that an earlier one closes, and we have that root only once the block is final.
func (c *Core) checkable(p *parked, known int) int {
	for i := known + 1; known >= 0 && i < len(p.partials); i++ {
		if partial := p.partials[i]; partial != nil && partial.StateBlock > c.Replica.Tips().Final.Block {
			return i
		}
	}
	return len(p.Entries)
}

// followFirst follows the first entries of an append, and leaves the rest parked.
func (c *Core) followFirst(p *parked, count int, behind bool) error {
	first := *p
	first.Entries, first.partials = p.Entries[:count], p.partials[:count]
	err := c.follow(&first, behind)
	p.askAt = first.askAt
	return cmp.Or(err, errNotYet)
}

// abandonTail gives up all that is not locked, when a later leader builds on
// another partial block than we hold at the same place. Only a liar can bring that
// about, and Raft, which compares places, would never repair it.
func (c *Core) abandonTail(disputed, leader chain.Term) {
	if disputed < leader && c.log.Last() != raftlog.PlaceOf(&c.locked().Header) {
		c.revoke(c.locked().Seq, leader)
		c.restartLog()
	}
}

// knownPrefix returns how many of an append's entries we hold, or -1 if it does not reach our log.
func (c *Core) knownPrefix(m *raftMessage) int {
	for known := len(m.Entries); known > 0; known-- {
		if c.log.Has(raftlog.Place{Term: m.Entries[known-1].Term, Index: m.Place.Index + uint64(known)}) {
			c.compareHeaders(m.partials[:known])
			return known
		}
	}
	if c.log.Has(m.Place) {
		return 0
	}
	return -1
}

// checkBranch checks and executes the partial blocks on a parent, changing nothing.
func (c *Core) checkBranch(p *parked, parent built, partials []*chain.Partial) (branch []built, err error) {
	partials = slices.DeleteFunc(slices.Clone(partials), func(p *chain.Partial) bool { return p == nil })
	if len(partials) > 0 && partials[0].Parent != parent.whole.Hash {
		return nil, errOtherPast
	}
	bodies, ok := c.gatherBodies(p, parent.whole.Marks, partials)
	if !ok {
		return nil, errNotYet
	}
	previous := &parent.whole.Header
	for _, partial := range partials { // first, or an append that waits would be executed again and again
		if err := c.checkTimeAndRoot(&partial.Header, previous); err != nil {
			return nil, err
		}
		previous = &partial.Header
	}
	for i, partial := range partials {
		if parent, err = c.rebuild(parent, partial, bodies[i]); err != nil {
			return nil, err
		}
		branch = append(branch, parent)
	}
	return branch, nil
}

// gatherBodies returns each partial block's sub-blocks, if all have arrived and may be shown.
//
// An append names them only by lane and mark. If those that we hold under these names do not give the signed hash, then
// an owner has signed two with one mark, or the sender lies. We then ask it for the full lists, which have the ids.
func (c *Core) gatherBodies(p *parked, marks []chain.Mark, partials []*chain.Partial) (bodies [][]*chain.SubBlock, ok bool) {
	if marks == nil {
		return nil, false
	}
	for _, partial := range partials {
		if slices.ContainsFunc(partial.Refs, func(ref chain.Ref) bool { return c.pool.Get(ref) == nil }) {
			return nil, false
		}
		subs, found := make([]*chain.SubBlock, len(partial.Refs)), chain.Partial{Marks: slices.Clone(marks)}
		for i, ref := range partial.Refs {
			subs[i] = c.pool.Get(ref)
			found.Refs, found.Marks[ref.Lane] = append(found.Refs, subs[i].Ref()), ref.Mark
		}
		if partial.Marks == nil && found.ContentsHash() != partial.Contents {
			if c.now.Steady >= p.askAt {
				p.askAt = c.now.Steady + listsInterval
				c.Host.Send(p.from, Urgent, (&wantLists{seq: partial.Seq}).encode())
			}
			return nil, false
		}
		if !c.mayShow(&partial.Header, subs) {
			return nil, false
		}
		bodies, marks = append(bodies, subs), found.Marks
	}
	return bodies, true
}

func (c *Core) onWantLists(from chain.Validator, want *wantLists) {
	asker := &c.roster.peers[from]
	if want.seq >= c.locked().Seq && want.seq <= c.head().Seq && !asker.Overdrawn(c.now.Steady) {
		if partial := c.partials[want.seq-c.locked().Seq]; partial.Marks != nil && partial.Seq > c.Network.Base.Seq {
			c.Host.Send(from, Reliable, asker.Charge(c.now.Steady, (&lists{Partial: *partial}).encode()))
		}
	}
}

// onLists completes the parked partial blocks that have this hash. Decoding has checked the lists against it.
func (c *Core) onLists(full *lists) {
	if c.inbox.complete(&full.Partial) {
		c.exchange.repairAt = 0
	}
}

func (c *Core) onWantEntries(from chain.Validator, want *wantEntries) {
	if asker := &c.roster.peers[from]; c.now.Steady >= asker.resentUntil {
		asker.resentUntil = c.now.Steady + reorderTime + max(c.roster.SendQueue, asker.SendQueue)
		c.log.Resend(from, want.last, want.locked)
	}
}

// checkTimeAndRoot checks the two claims of a header that its sub-blocks do not decide.
func (c *Core) checkTimeAndRoot(h, parent *chain.Header) error {
	if h.Slot > chain.SlotAt(c.chainTime())+maxSlotLead {
		return errNotYet // a slot from the future would expire everyone's purchases
	}
	if h.StateBlock != parent.StateBlock+1 {
		return nil
	}
	if !c.Replica.RootReady(h.StateBlock) {
		return errNotYet // computing it here would silence us meanwhile
	}
	if root, _ := c.Replica.StateRoot(h.StateBlock); root != h.StateRoot {
		return fmt.Errorf("partial block %d has a false state root for block %d", h.Seq, h.StateBlock)
	}
	return nil
}
