package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/raftlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

const (
	// lagPatience is how long a voter waits for Raft to bring what a peer has locked.
	lagPatience = 350 * time.Millisecond
	// answerPatience is how long a request waits before another peer is asked. It grows to
	// longestPatience while we stay behind, because the slow link may be our own.
	answerPatience, longestPatience = time.Second, 30 * time.Second
	// retryInterval is the least time before a peer that has failed us is asked again.
	retryInterval = 100 * time.Millisecond
	// drySpell is how long we wait for a source that has no more than we have. It may be catching up itself.
	drySpell = 300 * time.Millisecond
	// leastPace is how many times faster than the chain a source must bring us on.
	leastPace = 2
	// maxUncertified bounds the partial blocks held while waiting for their certificate.
	maxUncertified  = 2 * maxHistoryRun
	maxSnapshotSize = 1 << 31
	// complaintInterval is the least time between two log lines about snapshots that we cannot load.
	complaintInterval = 10 * time.Second
)

// catchUp fetches what is already locked. It trusts no peer: history counts
// only with a certificate, and a snapshot only with a certified state root
// and a proof that it descends from our own last lock.
type catchUp struct {
	// goal is a seq that a peer had locked at goalAt.
	goal   uint64
	goalAt time.Duration
	// hurryUntil is a little after we were last far behind. Raft can take over only from
	// close behind the head, and waiting for it each time would keep us from getting there.
	hurryUntil time.Duration
	// levelAt is when we last locked by votes, or heard of nobody ahead.
	levelAt time.Duration

	pursuit pursuit

	// While asking, we expect the source to send the partial blocks from next on.
	asking   bool
	next     uint64
	source   chain.Validator
	askedAt  time.Duration
	failedAt map[chain.Validator]time.Duration
	// rewound says that we have told the source to go back to next.
	rewound bool
	// We have had this source since a time at which we had locked the seq from.
	since time.Duration
	from  uint64

	// answers wait their turn. A whole window in one step would keep us silent until our peers took us for dead.
	answers                   []*history
	uncertified               []*chain.Whole
	snapshotSeq, snapshotSize uint64
	snapshot                  []byte
	// complainAt is when we may next log that we refused a snapshot.
	complainAt time.Duration
}

// fetchHistory asks a peer for history if we have been behind for too long.
func (c *Core) fetchHistory() {
	u := &c.catchUp
	var furthest uint64
	for _, p := range c.roster.living() {
		furthest = max(furthest, p.locked)
	}
	if furthest <= c.locked().Seq {
		u.levelAt = c.now.Steady
	}
	if u.pursuit.rests(c.now.Steady, c.locked().Seq, furthest, u.snapshot != nil) {
		if u.asking {
			c.giveUpSource() // the fault may be its own, so the next try goes elsewhere
		}
		return
	}
	if u.asking {
		c.watchSource()
		return
	}
	farBehind := furthest > c.head().Seq+2*maxUnlocked
	if farBehind || u.goal <= c.locked().Seq || c.now.Steady-u.goalAt > answerPatience {
		u.goal, u.goalAt = furthest, c.now.Steady
	}
	raftMay := c.rejoin.done() && !farBehind && c.now.Steady >= u.hurryUntil
	if u.goal <= c.locked().Seq || raftMay && (c.now.Steady-u.goalAt < lagPatience+c.leeway() || c.awaitsBodies()) {
		return
	}
	if source, ok := c.nearestSource(); ok {
		u.source, u.since, u.from = source, c.now.Steady, c.locked().Seq
		c.ask(wantHistory{seq: u.from + 1})
	}
}

// watchSource stays with a source while it serves us well: each new one begins with a cold connection.
func (c *Core) watchSource() {
	u := &c.catchUp
	source, waited, spell := &c.roster.peers[u.source], c.now.Steady-u.askedAt, c.now.Steady-u.since
	gained := time.Duration(c.locked().Seq-u.from) * chain.PartialInterval
	patience := min(max(u.since-u.levelAt, answerPatience), longestPatience)
	switch {
	// Its answers can fill our link so that its statuses are lost. Asking another would only fill it more.
	case waited > patience || !source.live && (c.now.Steady-source.heardAt > echoLimit || !c.roster.congested()):
		c.giveUpSource()
	case u.snapshot == nil && spell > 2*patience && gained < leastPace*spell:
		c.giveUpSource()
	case waited > drySpell && source.locked <= c.locked().Seq:
		c.endRequest()
	}
}

// nearestSource returns the nearest peer that is ahead of us. One that has failed us lately, or since we
// fell behind, comes last. But it may be the only one, and the chain may be waiting for us.
func (c *Core) nearestSource() (source chain.Validator, ok bool) {
	nearest := never
	for v, p := range c.roster.living() {
		failedAt, failed := c.catchUp.failedAt[v]
		since, distance := c.now.Steady-failedAt, p.quickest().roundTrip+p.load.Backlog
		if p.locked < c.locked().Seq+chain.PartialsPerBlock {
			distance += chain.PartialInterval // it has little to give, and is probably behind too
		}
		if failed && (since < 2*answerPatience || failedAt > c.catchUp.levelAt) {
			distance = unreachable - since
		}
		if p.locked > c.locked().Seq && distance < nearest && (!failed || since > retryInterval) {
			source, nearest, ok = v, distance, true
		}
	}
	return source, ok
}

func (c *Core) ask(want wantHistory) {
	c.catchUp.asking, c.catchUp.next, c.catchUp.askedAt = true, want.seq, c.now.Steady
	c.catchUp.rewound, want.locked = false, c.locked().Seq
	c.Host.Send(c.catchUp.source, Reliable, want.encode())
}

func (c *Core) giveUpSource() {
	if c.catchUp.failedAt == nil {
		c.catchUp.failedAt = map[chain.Validator]time.Duration{}
	}
	c.catchUp.failedAt[c.catchUp.source] = c.now.Steady
	c.endRequest()
}

func (c *Core) endRequest() {
	if c.catchUp.asking {
		c.Host.Send(c.catchUp.source, Reliable, new(wantHistory).encode())
	}
	c.catchUp.asking, c.catchUp.answers, c.catchUp.uncertified, c.catchUp.snapshot = false, nil, nil, nil
}

func (c *Core) onHistory(from chain.Validator, h *history) {
	if u := &c.catchUp; u.asking && from == u.source && len(u.answers) <= windowAnswers {
		u.answers = append(u.answers, h)
	}
}

// takeAnswer handles the oldest answer that waits, and returns when to call again.
func (c *Core) takeAnswer() (wake time.Duration) {
	u := &c.catchUp
	if len(u.answers) == 0 {
		return never
	}
	h := u.answers[0]
	u.answers = slices.Delete(u.answers, 0, 1)
	c.readAnswer(h)
	return c.now.Steady
}

func (c *Core) readAnswer(h *history) {
	u := &c.catchUp
	if len(h.wholes) > 0 && (h.wholes[0].Seq != u.next || u.snapshot != nil) {
		if h.wholes[0].Seq > u.next && u.snapshot == nil && !u.rewound {
			// An answer was lost or overtaken, and the feed runs on without it. This does not renew our patience.
			u.rewound = true
			c.Host.Send(u.source, Reliable, (&wantHistory{seq: u.next, locked: c.locked().Seq}).encode())
		}
		return // an answer to another question would let its sender stay our source for ever
	}
	for i := range h.wholes {
		u.uncertified = append(u.uncertified, &h.wholes[i])
	}
	switch {
	case len(h.wholes) == 0 || len(u.uncertified) > maxUncertified:
		c.giveUpSource()
	case h.certificate == nil:
		c.ask(wantHistory{seq: h.wholes[len(h.wholes)-1].Seq + 1, onward: true})
	default:
		c.takeHistory(h.certificate)
	}
}

// takeHistory applies the run that a certificate has completed. If there is more, it keeps the feed going.
func (c *Core) takeHistory(certificate *chain.Certificate) {
	u, run, head := &c.catchUp, c.catchUp.uncertified, c.head().Seq
	more := certificate.Seq > head && max(c.roster.peers[u.source].locked, u.goal) > certificate.Seq
	if u.uncertified = nil; more {
		c.ask(wantHistory{seq: certificate.Seq + 1, onward: true})
	} else {
		c.endRequest()
	}
	if c.applyHistory(run, certificate) != nil {
		c.giveUpSource()
	} else if more || certificate.Seq > head+maxUnlocked/2 {
		u.hurryUntil = c.now.Steady + answerPatience
	}
}

// applyHistory makes a run of partial blocks, the last of them certified, our locked chain.
func (c *Core) applyHistory(run []*chain.Whole, certificate *chain.Certificate) error {
	anchor := chain.Anchor{Certificate: certificate}
	for _, whole := range run {
		anchor.Headers = append(anchor.Headers, whole.Header)
	}
	if err := c.Replica.Forks().CheckAnchor(anchor); err != nil {
		return err
	}
	for len(run) > 0 && (run[0].Seq <= c.locked().Seq || c.holds(run[0].Seq, run[0].Hash)) {
		run = run[1:]
	}
	if len(run) == 0 {
		if certificate.Seq > c.locked().Seq && c.holds(certificate.Seq, certificate.Hash) {
			c.lock(certificate)
		}
		return nil
	}
	if !c.holds(run[0].Seq-1, run[0].Parent) {
		return errors.New("the history does not join our chain")
	}
	branch, parent := make([]built, len(run)), c.tip(run[0].Seq-1)
	for i, whole := range run {
		if err := whole.Follows(&parent.whole.Header); err != nil {
			return err
		}
		branch[i] = built{whole: whole}
		parent = branch[i]
	}
	c.compareHeaders([]*chain.Partial{&run[0].Partial})
	c.revoke(run[0].Seq-1, certificate.Term)
	for _, b := range branch {
		b.executed = c.Replica.Execute(c.Replica.Head(), b.whole.Slot, b.whole.Unexecuted())
		if own := &b.executed.Header; own.Receipts != b.whole.Receipts || own.Ancestors != b.whole.Ancestors {
			panic(fmt.Sprintf("consensus: our chain disagrees with certified partial block %d", b.whole.Seq))
		}
		b.executed.Header = b.whole.Header
		c.extend(b)
	}
	c.counts.Fetched += uint64(len(run))
	c.gossip.news = true // others may be waiting to fetch the same from us
	c.restartLog()
	c.lock(certificate)
	return nil
}

// restartLog replaces the log with one that ends at the head, which is certified.
// Nothing that it drops was committed, or ever can be.
func (c *Core) restartLog() {
	c.log = raftlog.New(c.Network.Size(), c.Self, c.log.Term(), raftlog.PlaceOf(&c.head().Header), nil)
	c.noteProgress(c.log.Last())
	c.disk.dirty = true
}

func (c *Core) onSnapshotChunk(from chain.Validator, chunk *snapshotChunk) {
	u := &c.catchUp
	if !u.asking || from != u.source || chunk.offset != uint64(len(u.snapshot)) || chunk.offset > 0 && chunk.seq != u.snapshotSeq {
		return
	}
	if chunk.offset == 0 {
		u.snapshotSeq, u.snapshotSize = chunk.seq, chunk.size
	}
	u.snapshot = append(u.snapshot, chunk.data...)
	var err error
	switch at, ok := replica.SnapshotPosition(u.snapshot); {
	case ok && c.holds(at.Seq, at.Hash):
		// Loading it would drop the rest of our tail, which our votes may have helped to commit.
		// We need only the history after it, and a source never prunes that.
		u.snapshot, u.uncertified = nil, nil
		c.ask(wantHistory{seq: at.Seq + 1})
		return
	case chunk.proof == nil && c.locked().Seq > 0:
		err = replica.ErrUnprovenSnapshot
	case uint64(len(u.snapshot)) >= u.snapshotSize:
		err = c.restore(u.snapshot, chunk.proof)
	case len(chunk.data) < chunkSize:
		err = fmt.Errorf("%w: it comes in crumbs", replica.ErrFalseSnapshot)
	default:
		c.ask(wantHistory{seq: u.snapshotSeq, offset: uint64(len(u.snapshot))})
		return
	}
	if errors.Is(err, replica.ErrFalseSnapshot) { // an old one is no lie: we may have moved on
		c.Reject(from, err)
	}
	if (errors.Is(err, replica.ErrUnprovenSnapshot) || errors.Is(err, replica.ErrFork)) && c.now.Steady >= u.complainAt {
		u.complainAt = c.now.Steady + complaintInterval
		c.Log.Warn("not loading a snapshot", "error", err, "peer", from, "snapshot", chunk.seq, "locked", c.locked().Seq)
	}
	if err != nil {
		c.giveUpSource()
	}
	c.endRequest()
}

// restore jumps to a snapshot whose partial block we do not hold. So each
// entry of our tail is either covered by the snapshot, or can never be committed.
func (c *Core) restore(snapshot []byte, proof *chain.Ancestor) error {
	locked, head := c.locked().Seq, c.head().Seq
	if err := c.Replica.Restore(snapshot, proof); err != nil {
		return err
	}
	for seq := locked + 1; seq <= head; seq++ {
		c.Store.Delete(store.Wholes, seq)
	}
	c.partials = []*chain.Partial{{Header: c.Replica.Locked().Header}}
	c.restartLog()
	c.counts.Restored++
	c.Log.Info("loaded a snapshot", "block", c.locked().Block)
	return nil
}
