package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/raftlog"
)

const (
	// orderPatience is how long a message waits for an earlier entry that is probably on its way.
	orderPatience = 50 * time.Millisecond
	// fetchInterval is how long an append waits for a body before we ask its sender, and again.
	fetchInterval = 30 * time.Millisecond
	// parkLimit is when an append that still cannot be checked is given up.
	parkLimit = time.Second
	// maxParked bounds the messages that wait from one sender.
	maxParked = 16
	// maxSlotLead is how far a block's slot may be ahead of our chain time.
	maxSlotLead = 2
	// maxRoundLead is how far a peer's round may be ahead of the majority's. No honest
	// one leads by more than a round, but our news of the majority may be late.
	maxRoundLead = 8
)

// errNotYet means that an append may be good, but cannot be checked yet.
var errNotYet = errors.New("not yet")

// A parked message is an append or a canvass that waits its turn. Raft sees an
// entry only once we hold its bodies and have checked and executed all of it.
type parked struct {
	*raftMessage
	from           chain.Validator
	since, askedAt time.Duration
}

func (c *Core) onRaft(from chain.Validator, m *raftMessage) {
	if m.Term < c.log.Term() || !c.plausible(m.Term) {
		return
	}
	if m.Kind == raftlog.KindAppendReply || m.Kind == raftlog.KindCanvassReply {
		if m.Term == c.log.Term() {
			c.log.Step(from, m.Message)
		}
		return
	}
	if m.Kind == raftlog.KindAppend {
		c.noteProgress(m.Last())
	}
	waiting := 0
	for _, p := range c.inbox {
		if p.from == from {
			waiting++
		}
	}
	if waiting < maxParked && c.mayJoin(m.Term.Round()) {
		c.inbox = append(c.inbox, parked{m, from, c.now.Steady, c.now.Steady})
		slices.SortStableFunc(c.inbox, func(a, b parked) int {
			return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Place.Index, b.Place.Index))
		})
	}
}

// plausible keeps one dishonest validator from using up the terms.
func (c *Core) plausible(term chain.Term) bool {
	return term.Round() <= max(c.log.Term().Round(), c.roster.round)+maxRoundLead
}

// drainInbox handles, in the order of the log, the parked messages that need wait no longer.
func (c *Core) drainInbox() {
	waiting := c.inbox[:0]
	for _, p := range c.inbox {
		var err error
		switch {
		case p.Term < c.log.Term() || c.now.Steady-p.since > parkLimit:
		case len(c.disk.waiting) >= maxUnsynced:
		case p.Kind == raftlog.KindCanvass:
			err = c.answerCanvass(&p, len(waiting) > 0)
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
	known := c.knownPrefix(p.raftMessage)
	if known < 0 && (behind || c.now.Steady-p.since < orderPatience) {
		return errNotYet
	}
	if known < 0 || known == len(p.Entries) {
		c.log.Step(p.from, p.Message) // Raft only has to say how much we hold
		return nil
	}
	firstNew, parent := p.Place.Index+1+uint64(known), c.head().Seq
	if firstNew <= c.locked().Index {
		return nil // from a leader whom a later certificate has overtaken
	}
	for c.partials[parent-c.locked().Seq].Index >= firstNew {
		parent--
	}
	branch, err := c.checkBranch(p, c.tip(parent), p.partials[known:])
	if err != nil {
		return err
	}
	if c.log.Step(p.from, p.Message); c.log.Last() != p.Last() {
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
	bodies, ok := c.gatherBodies(p, partials)
	if !ok || parent.whole.Marks == nil {
		return nil, errNotYet
	}
	for i, partial := range partials {
		if err := c.checkTimeAndRoot(&partial.Header, &parent.whole.Header); err != nil {
			return nil, err
		}
		if parent, err = c.rebuild(parent, partial, bodies[i]); err != nil {
			return nil, err
		}
		branch = append(branch, parent)
	}
	return branch, nil
}

// gatherBodies returns each partial block's sub-blocks. An owner can die in
// mid-broadcast, so any that stay missing are fetched from whoever named them.
func (c *Core) gatherBodies(p *parked, partials []*chain.Partial) (bodies [][]*chain.SubBlock, ok bool) {
	var want wantBodies
	ok, ask := true, c.now.Steady-p.askedAt >= fetchInterval
	for _, partial := range partials {
		subs := make([]*chain.SubBlock, len(partial.Refs))
		for i, ref := range partial.Refs {
			if subs[i] = c.pool.Get(ref); subs[i] != nil {
				continue
			}
			if !ask {
				return nil, false
			}
			if ok = false; !c.Host.Verifying(ref.Lane, ref.Mark) && len(want.refs) < chain.MaxPartialSubBlocks {
				want.refs = append(want.refs, ref)
			}
		}
		bodies = append(bodies, subs)
	}
	if ask {
		p.askedAt = c.now.Steady
	}
	if len(want.refs) > 0 {
		c.Host.Send(p.from, want.encode())
		p.askedAt += 2 * fetchInterval // the answer takes a round trip
	}
	return bodies, ok
}

// checkTimeAndRoot checks the two claims of a header that its sub-blocks do not decide.
func (c *Core) checkTimeAndRoot(h, parent *chain.Header) error {
	if h.Slot > chain.SlotAt(c.chainTime())+maxSlotLead {
		return errNotYet // a slot from the future would expire everyone's purchases
	}
	if h.StateBlock != parent.StateBlock+1 {
		return nil
	}
	root, ok := c.Replica.StateRoot(h.StateBlock)
	if !ok {
		return errNotYet
	}
	if root != h.StateRoot {
		return fmt.Errorf("partial block %d has a false state root for block %d", h.Seq, h.StateBlock)
	}
	return nil
}
